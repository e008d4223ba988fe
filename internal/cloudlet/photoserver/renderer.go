package photoserver

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/cloudlet/store"
	"crest/internal/photo"
)

// cachedPreviews take about 800 KB.
const cachedPreviews = 64

var errGone = errors.New("the cloudlet no longer has the photo")

// absent reports whether a read has proved that there is no such photo.
func absent(err error) bool { return errors.Is(err, store.ErrNotFound) || store.PhotoLost(err) }

// renderer makes previews one at a time, which bounds their memory and leaves
// a core for reports and rankings.
type renderer struct {
	reports reports
	busy    chan struct{}
	// cache holds nil for a photo that cannot be decoded.
	cache *lru.Cache[photo.Source, *photo.Preview]
	// enlarged is the last full-size photo, which the hub fetches in many slices.
	enlarged atomic.Pointer[enlargement]
	// interrupt ends the making of one, for the sake of a preview.
	interrupt atomic.Pointer[context.CancelFunc]
}

type enlargement struct {
	photo.Sheet
	of     photo.Shot
	target int
	data   []byte
}

func (e *enlargement) serves(s photo.Slice) bool {
	return e != nil && e.of == s.Shot && e.target == s.FullTarget
}

func newRenderer(r reports) *renderer {
	cache, _ := lru.New[photo.Source, *photo.Preview](cachedPreviews) // fails only for a size below 1
	return &renderer{reports: r, busy: make(chan struct{}, 1), cache: cache}
}

func (r *renderer) enter(ctx context.Context) bool {
	select {
	case r.busy <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (r *renderer) leave() { <-r.busy }

// get gives a photo's preview, or nil if there is none to be had. An error may pass.
func (r *renderer) get(ctx context.Context, source photo.Source) (*photo.Preview, error) {
	if p, ok := r.cache.Get(source); ok {
		return p, nil
	}
	if interrupt := r.interrupt.Load(); interrupt != nil {
		(*interrupt)()
	}
	if !r.enter(ctx) {
		return nil, ctx.Err()
	}
	defer r.leave()
	if p, ok := r.cache.Get(source); ok { // made during the wait
		return p, nil
	}
	p, err := r.render(ctx, source)
	if err != nil && ctx.Err() == nil {
		slog.Warn("skipped a photo; the original stays saved", "seq", source.Seq, "photo", source.Index, "error", err)
	}
	if err == nil || errors.Is(err, photo.ErrNotAnImage) || errors.Is(err, photo.ErrTooLarge) {
		r.cache.Add(source, p)
		return p, nil
	}
	if absent(err) {
		return nil, nil
	}
	return nil, err
}

func (r *renderer) render(ctx context.Context, source photo.Source) (*photo.Preview, error) {
	original, err := r.reports.Photo(source.Seq, source.Index)
	if err != nil {
		return nil, err
	}
	return photo.Make(ctx, original, source.Target)
}

// enlarge gives the full-size photo that a slice is of. If a preview interrupts
// it, the error is context.Canceled, and the hub asks again.
func (r *renderer) enlarge(ctx context.Context, s photo.Slice) (*enlargement, error) {
	if e := r.enlarged.Load(); e.serves(s) {
		return e, nil
	}
	preview, err := r.get(ctx, s.Source)
	if err != nil {
		return nil, err
	}
	if ctx.Err() != nil || !r.enter(ctx) {
		return nil, ctx.Err()
	}
	defer r.leave()
	if e := r.enlarged.Load(); e.serves(s) { // made during the wait
		return e, nil
	}
	if preview == nil || preview.Among([]photo.Shot{s.Shot}) == photo.Different {
		return nil, errGone
	}
	original, err := r.reports.Photo(s.Seq, s.Index)
	if absent(err) {
		return nil, errGone
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.interrupt.Store(&cancel)
	data, err := photo.MakeFull(ctx, original, s.FullTarget)
	if err != nil {
		return nil, err
	}
	e := &enlargement{photo.Sheet{Sum: photo.Sum(data), Size: len(data)}, s.Shot, s.FullTarget, data}
	r.enlarged.Store(e)
	return e, nil
}
