package ledger

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/central"
	"crest/internal/ranking"
	"crest/internal/step"
)

// Reach is how far a ledger has come: the little that must be remembered apart
// from it, so that its promises outlast its loss. No part of it ever falls.
type Reach struct {
	// Facts counts the changes ever made, lost ones included.
	Facts uint64 `json:"facts"`
	ranking.Incarnation
	Revocations []Revocation `json:"revocations,omitempty"`
}

// Join returns the least Reach that covers both.
func (r Reach) Join(other Reach) Reach {
	r.Facts, r.Epoch = max(r.Facts, other.Facts), max(r.Epoch, other.Epoch)
	r.LastID, r.LastChange = max(r.LastID, other.LastID), max(r.LastChange, other.LastChange)
	for _, revocation := range other.Revocations {
		if !slices.ContainsFunc(r.Revocations, func(known Revocation) bool { return known.Cloudlet == revocation.Cloudlet }) {
			r.Revocations = append(slices.Clip(r.Revocations), revocation)
		}
	}
	return r
}

// Covers reports whether r has come at least as far as other, in every respect.
func (r Reach) Covers(other Reach) bool {
	both := r.Join(other)
	return both.Facts == r.Facts && both.Incarnation == r.Incarnation && len(both.Revocations) == len(r.Revocations)
}

// Reach returns how far the ledger has come. It waits for a change under way,
// so it covers whatever the witness was told before.
func (l *Ledger) Reach() Reach {
	l.applying.Lock()
	defer l.applying.Unlock()
	return l.mem.reach()
}

// Witness has note told of the Reach now, and after each change before that is
// visible. If note fails, so does the change, as if the disk had.
func (l *Ledger) Witness(note func(Reach) error) error {
	l.witness = note
	return note(l.Reach())
}

func (m *memory) reach() Reach {
	return Reach{m.facts + m.lostFacts, countersOf(m.state), m.revocations}
}

func countersOf(state *step.State) ranking.Incarnation {
	if state == nil || state.Catalog == nil {
		return ranking.Incarnation{}
	}
	return ranking.Incarnation{Epoch: state.Epoch, LastID: uint64(state.Catalog.LastID), LastChange: state.LastChange}
}

func (m *memory) reachAfter(e effect) Reach {
	next := Reach{Facts: m.facts + m.lostFacts + 1, Incarnation: countersOf(e.state)}
	switch f := e.fact; {
	case f.Revoked != nil:
		next.Revocations = []Revocation{*f.Revoked}
	case f.Reborn != nil:
		next = f.Reborn.Reach
	}
	return m.reach().Join(next)
}

// rebirth begins an incarnation. As a fact, it holds the Reach that results.
type rebirth struct {
	Reach
	At time.Time `json:"at"`
}

// Reincarnate begins a new incarnation of a ledger that is known to have
// reached further than it now does. No later step has an epoch, a new event ID
// or an announcement number that the lost ones may have had.
func (l *Ledger) Reincarnate(reached Reach, at time.Time) error {
	_, err := l.submit(command{Reincarnate: &rebirth{reached, at.UTC()}})
	return err
}

// LostThrough returns the highest epoch that an earlier incarnation may have
// published, or 0.
func (l *Ledger) LostThrough() int64 { return l.view().past.Epoch }

func (m *memory) decideRebirth(c *rebirth) effect {
	f := &rebirth{m.reach().Join(c.Reach), c.At}
	f.Facts += 2 // this one, and one at least that was lost
	return effect{fact: fact{Reborn: f}, state: central.Reincarnate(cmp.Or(m.state, step.Start()), f.Incarnation)}
}

func (m *memory) absorbRebirth(f *rebirth) {
	m.past, m.lostFacts, m.revocations, m.reborn = f.Incarnation, f.Facts-m.facts, f.Revocations, true
}

func (m *memory) lastChange() uint64 {
	if n := len(m.changes); n > 0 {
		return max(m.changes[n-1].Seq, m.past.LastChange)
	}
	return m.past.LastChange
}
