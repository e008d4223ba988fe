package photoserver

import (
	"context"
	"errors"
	"io"

	"crest/internal/cloudlet/store"
	"crest/internal/photo"
)

func (a *Server) sendLeaf(ctx context.Context, to io.Writer, asked photo.Album) error {
	saved, err := a.saved(asked.Seq)
	if carried := err == nil && !asked.Origin.IsZero() && !asked.Names(&saved.Report); carried { // the seq is another cloudlet's
		saved, err = a.reports.FindOrigin(asked.Origin)
	}
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return err
	} else if !asked.Names(&saved.Report) {
		return photo.WriteLeaf(to, photo.Leaf{})
	}
	if saved, err = a.withPresentPhotos(saved); err != nil {
		return err
	}
	leaf := photo.Leaf{Known: true, Photos: saved.Photos}
	preview, err := a.previews.get(ctx, photo.Source{Seq: saved.Seq, Index: asked.Index, Target: asked.Target})
	if err != nil {
		return err
	} else if preview != nil {
		leaf.Preview = preview.Data
	}
	return photo.WriteLeaf(to, leaf)
}

// withPresentPhotos returns the last version of a report that only added or removed photos, or else the report.
func (a *Server) withPresentPhotos(saved store.Saved) (store.Saved, error) {
	versions, err := a.reports.Versions(saved)
	for _, v := range versions {
		sameWords := v.Report.Typed() == saved.Report.Typed() && !v.Report.Standing().Withdraws
		if v.Seq > saved.Seq && sameWords && (v.Report.PhotosOnly || v.Photos > 0) {
			saved = v
		}
	}
	return saved, err
}
