package alarm

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// source is the reports that an Alarm reads.
type source interface {
	Position() (store.Position, <-chan struct{})
	Head() uint64
	Hash(seq uint64) (uint64, error)
	Scan(after, through uint64, fn func(store.Saved) error) error
	Get(seq uint64) (store.Saved, error)
}

// heldReports are those that a store holds for its mirror, with their places in place of seqs.
type heldReports struct {
	log *store.Store

	mu    sync.Mutex
	head  uint64
	moved chan struct{}
	// places has each one's, by its reporter and ID.
	places map[[2]string]uint64
}

// NewHeld returns the alarm of the reports that a log holds for its mirror, once one of them is a call, or nil if ctx ends first.
// They travel without seqs and move no cursor. So they come again on each link, and from the log, and the hubs know them by their keys.
func NewHeld(ctx context.Context, o Options) *Alarm {
	a := New(o)
	a.held = &heldReports{log: o.Log, moved: make(chan struct{}), places: map[[2]string]uint64{}}
	a.reports = a.held
	for called := false; !called; {
		if !sleep.For(ctx, poll) {
			return nil
		}
		r := a.reader()
		a.held.look(func(saved store.Saved) { called = called || r.read(saved).Danger })
	}
	return a
}

// WatchHeld looks for more held reports until ctx ends.
func (a *Alarm) WatchHeld(ctx context.Context) {
	for sleep.For(ctx, poll) {
		a.held.look(func(store.Saved) {})
	}
}

// look takes note of the reports that have come since the last look.
func (h *heldReports) look(each func(store.Saved)) {
	err := h.log.ScanHeld(h.Head(), func(place uint64, saved store.Saved) error {
		each(saved)
		h.mu.Lock()
		defer h.mu.Unlock()
		close(h.moved)
		h.head, h.moved, h.places[[2]string{saved.Report.Reporter, saved.Identity()}] = place, make(chan struct{}), place
		return nil
	})
	if err != nil {
		slog.Error("cannot look for calls among the held reports", "error", err)
	}
}

func (h *heldReports) Position() (store.Position, <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return store.Position{Head: h.head}, h.moved
}

func (h *heldReports) Head() uint64 {
	position, _ := h.Position()
	return position.Head
}

func (h *heldReports) Hash(uint64) (uint64, error) { return 0, store.ErrNotFound }

var errPassed = errors.New("the scan has passed its end")

func (h *heldReports) Scan(after, through uint64, fn func(store.Saved) error) error {
	err := h.log.ScanHeld(after, func(place uint64, saved store.Saved) error {
		if place > through {
			return errPassed
		}
		h.mu.Lock()
		corrected := h.places[[2]string{saved.Report.Reporter, saved.Report.CorrectsID}]
		h.mu.Unlock()
		saved.Seq, saved.Report.Corrects, saved.Received = place, 0, time.Time{}
		if corrected < place {
			saved.Report.Corrects = corrected
		}
		return fn(saved)
	})
	if errors.Is(err, errPassed) {
		return nil
	}
	return err
}

func (h *heldReports) Get(place uint64) (found store.Saved, err error) {
	err = h.Scan(place-1, place, func(saved store.Saved) error { found = saved; return nil })
	if err == nil && found.Seq == 0 {
		err = store.ErrNotFound
	}
	return found, err
}

// withoutSeqs makes a batch of held reports leave the hub's cursor as it is.
func withoutSeqs(b *call.Batch, cursor *call.Cursor) {
	b.Through, b.Top, b.Done, b.Parted = cursor.Marks[0], cursor.Top, nil, false
	for i := range b.Calls {
		b.Calls[i].Seq = 0
	}
}
