package album

import (
	"context"
	"errors"
	"log/slog"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/photo"
)

// cachedPreviews take about 3 MB.
const cachedPreviews = 256

// darkroom makes previews one at a time, which bounds their memory and leaves
// a core for reports and rankings.
type darkroom struct {
	reports reports
	busy    chan struct{}
	// cache holds nil for a photo that cannot be decoded.
	cache *lru.Cache[photo.Source, *photo.Preview]
}

func newDarkroom(r reports) *darkroom {
	cache, _ := lru.New[photo.Source, *photo.Preview](cachedPreviews) // fails only for a size below 1
	return &darkroom{r, make(chan struct{}, 1), cache}
}

// ready tells whether get would return at once.
func (d *darkroom) ready(source photo.Source) bool { return d.cache.Contains(source) }

// get gives a photo's preview, or nil if there is none to be had.
func (d *darkroom) get(ctx context.Context, source photo.Source) *photo.Preview {
	if p, ok := d.cache.Get(source); ok {
		return p
	}
	select {
	case d.busy <- struct{}{}:
		defer func() { <-d.busy }()
	case <-ctx.Done():
		return nil
	}
	if p, ok := d.cache.Get(source); ok { // made during the wait
		return p
	}
	p, err := d.develop(ctx, source)
	if err != nil && ctx.Err() == nil {
		slog.Warn("skipped a photo; the original stays saved", "seq", source.Seq, "photo", source.Index, "error", err)
	}
	if err == nil || errors.Is(err, photo.ErrNotAnImage) {
		d.cache.Add(source, p)
	}
	return p
}

func (d *darkroom) develop(ctx context.Context, source photo.Source) (*photo.Preview, error) {
	original, err := d.reports.Photo(source.Seq, source.Index)
	if err != nil {
		return nil, err
	}
	return photo.Make(ctx, original, source.Target)
}
