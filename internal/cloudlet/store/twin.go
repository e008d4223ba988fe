package store

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/cloudlet/clock"
)

// TwinPatience is how long a receipt or a cut waits for the log's copy.
const TwinPatience = time.Second

// twin is what a mirrored log knows of its copy. Receipts and cuts wait for a
// copy that is in step. One that keeps them waiting too long is not waited for
// again until it has caught up.
type twin struct {
	mu sync.Mutex
	// moved is nil unless the copy is in step, and is closed when that ends or commit rises.
	moved  chan struct{}
	commit uint64

	// cut is a moment up to which the copy has had every cut.
	cut atomic.Int64

	// missedPhotos counts those that the copy was not sent along with their reports.
	missedPhotos atomic.Uint64
	photoAsks    chan PhotoAsk
}

// PhotoAsk asks for photos to be sent to the copy. Sent, which has room, takes whether it has them all.
type PhotoAsk struct {
	Photos []Digest
	Sent   chan<- bool
}

// PhotoAsks gives the photos that receipts are waiting for.
func (s *Store) PhotoAsks() <-chan PhotoAsk { return s.twin.photoAsks }

// TwinMissedPhoto notes that the copy is about to get a report without one of its photos.
func (s *Store) TwinMissedPhoto() { s.twin.missedPhotos.Add(1) }

// awaitTwinPhotos has photos sent to the copy, and reports whether it has them.
func (s *Store) awaitTwinPhotos(photos []Digest) bool {
	if len(photos) == 0 {
		return true
	}
	sent, timeout := make(chan bool, 1), time.After(TwinPatience)
	for asks := s.twin.photoAsks; ; {
		select {
		case asks <- PhotoAsk{photos, sent}:
			asks = nil
		case all := <-sent:
			return all
		case <-timeout:
			return false
		}
	}
}

func (t *twin) get() (commit uint64, moved <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.commit, t.moved
}

func (t *twin) set(commit uint64, moved chan struct{}) (wasInStep bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if wasInStep = t.moved != nil; wasInStep {
		close(t.moved)
	}
	t.commit, t.moved = commit, moved
	return wasInStep
}

// Mirrored reports whether the store was opened with OpenMirrored.
func (s *Store) Mirrored() bool { return s.role == mirrored }

// TwinHolds notes that the copy is in step, and has made a commit durable. It
// reports whether the copy was in step already.
func (s *Store) TwinHolds(commit uint64) (wasInStep bool) {
	if wasInStep = s.twin.set(commit, make(chan struct{})); !wasInStep {
		slog.Info("the mirror is in step", "saved", s.Head())
	}
	return wasInStep
}

// TwinLost notes that the copy is not worth waiting for.
func (s *Store) TwinLost() {
	if s.twin.set(0, nil) {
		slog.Warn("the mirror is not in step, so new reports are on this disk only; check the mirror")
	}
}

// TwinInStep reports whether receipts wait for the copy.
func (s *Store) TwinInStep() bool {
	_, moved := s.twin.get()
	return moved != nil
}

// awaitTwinCut is awaitTwin for a final cut. The rounds ask for each many times,
// and only the first need wait.
func (s *Store) awaitTwinCut(cut clock.Stamp) {
	if int64(cut) > s.twin.cut.Load() && s.awaitTwin() {
		s.twin.cut.Store(int64(cut))
	}
}

// awaitTwin reports whether the copy holds all that is durable here now.
func (s *Store) awaitTwin() bool {
	if s.role != mirrored {
		return false
	}
	wanted := s.current.Load().Commit
	for timeout := time.After(TwinPatience); ; {
		commit, moved := s.twin.get()
		if moved == nil || commit >= wanted {
			return moved != nil
		}
		select {
		case <-moved:
		case <-timeout:
			s.TwinLost()
			return false
		}
	}
}
