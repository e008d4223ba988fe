package carrier

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store"
	"crest/internal/photo"
)

// WithPreviews is a log in which a preview stands in for each photo that it lacks. Only previews come down a link with a bundle's reports.
type WithPreviews struct{ *store.Store }

// Photo returns a report's nth photo, or else its preview.
func (l WithPreviews) Photo(seq uint64, n int) ([]byte, error) {
	data, err := l.Store.Photo(seq, n)
	if digests, _ := l.Digests(seq); err != nil && n >= 0 && n < len(digests) {
		if preview, lacking := os.ReadFile(l.path(digests[n])); lacking == nil {
			return preview, nil
		}
	}
	return data, err
}

func (l WithPreviews) path(of store.Digest) string {
	return filepath.Join(l.Dir(), "carried-previews", fmt.Sprintf("%x.jpg", of[:]))
}

// Drop deletes the previews of some photos.
func (l WithPreviews) Drop(photos []store.Digest) (err error) {
	for _, digest := range photos {
		err = errors.Join(err, os.RemoveAll(l.path(digest)))
	}
	return err
}

// keep makes a line's previews durable.
func (l WithPreviews) keep(line *Line) error {
	for n, digest := range line.Digests {
		preview := line.Previews[n]
		if preview == nil {
			continue
		}
		_, err := photo.Parse(preview)
		if err == nil {
			err = durable.MakeDir(filepath.Dir(l.path(digest)))
		}
		if err == nil {
			err = durable.WriteFile(l.path(digest), preview)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
