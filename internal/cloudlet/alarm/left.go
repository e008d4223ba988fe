package alarm

import (
	"maps"
	"slices"
	"sync"
)

// A link asks the hubs what they have committed only every few kilobytes. But it asks at once for a call whose sender wants to know.

// seqSet has a bit for each seq.
type seqSet map[uint64]uint64

func (s seqSet) has(seq uint64) bool { return s[seq/64]>>(seq%64)&1 == 1 }

func (s seqSet) add(seq uint64) { s[seq/64] |= 1 << (seq % 64) }

// departures outlast a link.
type departures struct {
	mu sync.Mutex
	// left has the reports of the batches that are confirmed, and watched the others that have been asked about.
	left    seqSet
	watched map[uint64]bool
}

// HasLeft reports whether the hubs have confirmed a call, by its seq. A cursor that has passed it is no proof, since
// other rules may have read it as none. So one that this link has not queued is read again, which does no harm.
func (a *Alarm) HasLeft(seq uint64) bool {
	if a.needsNoSending(seq) {
		return true
	}
	if left := a.departures.watch(seq); left || seq == 0 {
		return left
	}
	if s := a.session.Load(); s != nil {
		a.chase(s, seq)
	}
	return a.departures.watch(seq)
}

func (a *Alarm) chase(s *session, seqs ...uint64) {
	s.mu.Lock()
	seqs = slices.DeleteFunc(seqs, func(seq uint64) bool {
		done := s.hubsHave(seq)
		if done {
			a.departures.confirm([]uint64{seq})
		}
		return done || s.queued.has(seq) || seq > s.scanned
	})
	s.mu.Unlock()
	s.readAgain(seqs...)
	signal(s.found)
}

// watch reports whether a call has left, and notes the question if not.
func (d *departures) watch(seq uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.watched) >= remembered {
		clear(d.watched) // their senders ask again
	}
	if !d.left.has(seq) && seq != 0 {
		d.watched[seq] = true
	}
	return d.left.has(seq)
}

func (d *departures) hasLeft(seq uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.left.has(seq)
}

func (d *departures) awaited() []uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Collect(maps.Keys(d.watched))
}

func (d *departures) isAwaited(seqs []uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.watched) > 0 && slices.ContainsFunc(seqs, func(seq uint64) bool { return d.watched[seq] })
}

func (d *departures) confirm(seqs []uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, seq := range seqs {
		d.left.add(seq)
		delete(d.watched, seq)
	}
}

// mustAsk reports whether a sender waits for a frame that will not be confirmed unless another asks. It needs the session's lock.
func (a *Alarm) mustAsk(s *session) bool {
	for _, sent := range slices.Backward(s.unconfirmed) {
		if sent.asks || a.departures.isAwaited(sent.seqs) {
			return !sent.asks
		}
	}
	return false
}
