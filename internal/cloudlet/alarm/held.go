package alarm

import (
	"cmp"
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

// heldReports are a store's log and then what it holds for its mirror, numbered on from the log by their places.
type heldReports struct {
	log *store.Store
	// logged is the log's head, which stays while reports are held.
	logged uint64
	// worded is closed once a held report is a call, or may follow one.
	worded chan struct{}
	word   sync.Once

	mu    sync.Mutex
	head  uint64
	moved chan struct{}
	// places has each held one's number, by its reporter and ID.
	places map[[2]string]uint64
	// seen has the latest time at which each can have been saved, by its number.
	seen map[uint64]time.Time
	// firstSent has the number of each reporter's first that has travelled.
	firstSent map[string]uint64
	// deniers are the reporters who have said that it is no drill.
	deniers map[string]bool
}

// NewHeld returns the alarm of a log that holds reports for its mirror, once it may have something to send, or nil if ctx ends first.
// Held reports travel without seqs, and no call moves the cursor, since the log may be replaced. So they come again on each link,
// and from the log, and the hubs know them by their keys.
func NewHeld(ctx context.Context, o Options) *Alarm {
	a, logged := New(o), o.Log.Head()
	a.held = &heldReports{
		log: o.Log, logged: logged, head: logged, worded: make(chan struct{}), moved: make(chan struct{}),
		places: map[[2]string]uint64{}, seen: map[uint64]time.Time{}, firstSent: map[string]uint64{}, deniers: map[string]bool{},
	}
	a.reports = a.held
	for sleep.For(ctx, poll) {
		if a.lookAtHeld(); logged > 0 || a.holdsWords() {
			return a
		}
	}
	return nil
}

// WatchHeld looks for more held reports until ctx ends.
func (a *Alarm) WatchHeld(ctx context.Context) {
	for sleep.For(ctx, poll) {
		a.lookAtHeld()
	}
}

// HeldWords is closed once a held report is a call, or may follow one.
func (a *Alarm) HeldWords() <-chan struct{} { return a.held.worded }

func (a *Alarm) holdsWords() bool {
	select {
	case <-a.held.worded:
		return true
	default:
		return false
	}
}

// AwaitIdle reports whether the hubs come to have all of the log's calls while no word is held, before ctx ends.
func (a *Alarm) AwaitIdle(ctx context.Context) bool {
	for sleep.For(ctx, poll) && !a.holdsWords() {
		s := a.session.Load()
		if s == nil {
			continue
		}
		s.mu.Lock()
		idle := s.scanned >= a.held.logged && len(s.queue.open)+len(s.unsure) == 0 && !s.awaitsCommit()
		s.mu.Unlock()
		if idle {
			return true
		}
	}
	return false
}

// lookAtHeld takes note of the reports that have come since the last look.
func (a *Alarm) lookAtHeld() {
	h, r := a.held, a.reader()
	err := h.log.ScanHeld(h.Head()-h.logged, func(place uint64, saved store.Saved) error {
		if call.SenderKey(saved.Report.Reporter) != 0 || r.read(saved).Danger {
			h.word.Do(func() { close(h.worded) })
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		close(h.moved)
		h.head, h.moved = h.logged+place, make(chan struct{})
		h.places[[2]string{saved.Report.Reporter, saved.Identity()}] = h.head
		if saved.Report.SaysNoDrill() {
			h.deniers[saved.Report.Reporter] = true
		}
		h.seen[h.head] = time.Now().Add(-saved.Waited)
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

func (h *heldReports) Hash(seq uint64) (uint64, error) {
	if seq > h.logged {
		return 0, store.ErrNotFound
	}
	return h.log.Hash(seq)
}

// unknownID keeps a held report a correction if it names a seq, which may be another report's once the log is back.
const unknownID = "\x00unknown"

var errPassed = errors.New("the scan has passed its end")

// Scan passes over what it cannot read of the log, which may be what is being repaired. No cursor moves, so that is read again afterwards.
func (h *heldReports) Scan(after, through uint64, fn func(store.Saved) error) error {
	var stopped error
	if after < h.logged {
		_ = h.log.Scan(after, min(through, h.logged), func(saved store.Saved) error { stopped = fn(saved); return stopped })
	}
	if stopped != nil || through <= h.logged {
		return stopped
	}
	err := h.log.ScanHeld(max(after, h.logged)-h.logged, func(place uint64, saved store.Saved) error {
		if saved.Seq = h.logged + place; saved.Seq > through {
			return errPassed
		}
		if saved.Report.IsCorrection() {
			saved.Report.CorrectsID = cmp.Or(saved.Report.CorrectsID, unknownID)
		}
		saved.Report.Corrects, saved.Received = h.correctedBy(&saved), time.Time{}
		return fn(saved)
	})
	if errors.Is(err, errPassed) {
		return nil
	}
	return err
}

// correctedBy returns the number of the earlier report that a held one corrects, or 0.
func (h *heldReports) correctedBy(saved *store.Saved) uint64 {
	if saved.Report.CorrectsID == "" {
		return 0
	}
	h.mu.Lock()
	corrected := h.places[[2]string{saved.Report.Reporter, saved.Report.CorrectsID}]
	h.mu.Unlock()
	if corrected != 0 && corrected < saved.Seq {
		return corrected
	}
	logged, _ := h.log.Find(saved.Report.Reporter, saved.Report.CorrectsID) // without it, this is a later word
	return logged.Seq
}

func (h *heldReports) Get(place uint64) (found store.Saved, err error) {
	err = h.Scan(place-1, place, func(saved store.Saved) error { found = saved; return nil })
	if err == nil && found.Seq == 0 {
		err = store.ErrNotFound
	}
	return found, err
}

// withoutSeqs takes the numbers off a batch's held reports, says how long each sender's first has waited, and makes it leave the hub's cursor as it is.
func (h *heldReports) withoutSeqs(b *call.Batch, cursor *call.Cursor) {
	b.Through, b.Top, b.Done, b.Parted = cursor.Marks[0], cursor.Top, nil, false
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	for i := range b.Calls {
		c := &b.Calls[i]
		if c.Seq <= h.logged {
			continue
		}
		// A wait leaves out the time on the link, which varies. So it would not keep one sender's messages in order.
		// But without one, an actor's message that comes again after the drill would pass for real.
		c.HeldInADrill = h.log.WasHeldInADrill(c.Seq-h.logged) && !h.deniers[c.Reporter]
		if h.firstSent[c.Reporter] = cmp.Or(h.firstSent[c.Reporter], c.Seq); h.firstSent[c.Reporter] == c.Seq || c.Sender() == "" || c.HeldInADrill {
			c.Waited = now.Sub(cmp.Or(h.seen[c.Seq], now))
		}
		c.Seq = 0
	}
}
