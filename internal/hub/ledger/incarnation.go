package ledger

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// Reach is how far a ledger has come: the little that must be remembered apart
// from it, so that its promises outlast its loss. No part of it ever falls.
type Reach struct {
	// Facts counts the changes ever made, lost ones included.
	Facts uint64 `json:"facts"`
	ranking.Incarnation
	// Born is when the cluster's history began, in Unix milliseconds, or 0. Here an earlier one reaches further.
	Born int64 `json:"born,omitempty"`
	// Guessed is when the counters were last bounded by the time, because no witness knew them, or 0.
	Guessed int64 `json:"guessed,omitempty"`

	Revocations   []Revocation   `json:"revocations,omitempty"`
	RevokedTokens []access.Token `json:"revoked_tokens,omitempty"`
	// Enrolled lists the cloudlets that were enrolled while the hubs ran. Were
	// one forgotten, rankings without it would pass as complete.
	Enrolled []string `json:"enrolled,omitempty"`
	// Hidings lists each time that a photo was hidden, but not when it was shown again.
	Hidings []Hiding `json:"hidings,omitempty"`
}

// Join returns the least Reach that covers both.
func (r Reach) Join(other Reach) Reach {
	r.Facts, r.Epoch = max(r.Facts, other.Facts), max(r.Epoch, other.Epoch)
	r.LastID, r.LastChange = max(r.LastID, other.LastID), max(r.LastChange, other.LastChange)
	r.Born, r.Guessed = min(cmp.Or(r.Born, other.Born), cmp.Or(other.Born, r.Born)), max(r.Guessed, other.Guessed)
	r.Revocations = union(r.Revocations, other.Revocations, func(r Revocation) string { return r.Cloudlet + " " + r.PublicKey })
	r.RevokedTokens = union(r.RevokedTokens, other.RevokedTokens, func(t access.Token) string { return t.Hash })
	r.Enrolled = union(r.Enrolled, other.Enrolled, func(id string) string { return id })
	r.Hidings = union(r.Hidings, other.Hidings, Hiding.key)
	return r
}

// union returns list, followed by what more has beside it.
func union[T any](list, more []T, key func(T) string) []T {
	known := make(map[string]bool, len(list))
	for _, item := range list {
		known[key(item)] = true
	}
	list = slices.Clip(list)
	for _, item := range more {
		if !known[key(item)] {
			list, known[key(item)] = append(list, item), true
		}
	}
	return list
}

// Covers reports whether r has come at least as far as other, in every respect.
func (r Reach) Covers(other Reach) bool {
	both := r.Join(other)
	return both.Facts == r.Facts && both.Incarnation == r.Incarnation && both.Born == r.Born && both.Guessed == r.Guessed &&
		len(both.Revocations) == len(r.Revocations) &&
		len(both.RevokedTokens) == len(r.RevokedTokens) && len(both.Enrolled) == len(r.Enrolled) && len(both.Hidings) == len(r.Hidings)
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
	r := Reach{Facts: m.facts + m.lostFacts, Incarnation: countersOf(m.state), Revocations: m.revocations}
	r.Born, r.Guessed = m.cluster.born, m.cluster.guessed
	for _, t := range m.tokens {
		if t.Revoked != nil {
			r.RevokedTokens = append(r.RevokedTokens, t)
		}
	}
	for _, member := range m.fleet() {
		if member.Enrolment != nil {
			r.Enrolled = append(r.Enrolled, member.ID)
		}
	}
	for _, h := range m.hidings {
		if h.Hidden {
			r.Hidings = append(r.Hidings, h)
		}
	}
	return r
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
	case f.Token != nil && f.Token.Revoked != nil:
		next.RevokedTokens = []access.Token{*f.Token}
	case f.Member != nil && f.Member.Enrolment != nil:
		next.Enrolled = []string{f.Member.ID}
	case f.Hiding != nil && f.Hiding.Hidden:
		next.Hidings = []Hiding{*f.Hiding}
	case f.Cluster != nil:
		next.Born = m.cluster.with(f.Cluster).born
	case f.Reborn != nil:
		next = f.Reborn.Reach
	}
	return m.reach().Join(next)
}

// reincarnation begins an incarnation. As a fact, it holds the Reach that results.
type reincarnation struct {
	Reach
	At time.Time `json:"at"`
	// Lost means that no operator has accepted the loss.
	Lost bool `json:"lost,omitempty"`
}

// Reincarnate begins a new incarnation of a ledger that is known to have
// reached further than it now does. No later step has a revision, a new event ID
// or an announcement number that the lost ones may have had.
func (l *Ledger) Reincarnate(reached Reach, at time.Time) error {
	_, err := l.submit(command{Reincarnate: &reincarnation{Reach: reached, At: at.UTC()}})
	return err
}

// DeclareLost is Reincarnate for a ledger that is then Lost. It serves to tell every hub's witness.
func (l *Ledger) DeclareLost(reached Reach, at time.Time) error {
	_, err := l.submit(command{Reincarnate: &reincarnation{Reach: reached, At: at.UTC(), Lost: true}})
	return err
}

// LeastRevision returns the lowest number that a new revision of an epoch may have.
func (l *Ledger) LeastRevision(epoch int64) int { return l.view().leastRevision(epoch) }

// leastRevision passes over every number that an earlier incarnation may have given,
// which is fewer than one for each millisecond since the epoch began.
func (m memory) leastRevision(epoch int64) int {
	if m.lostFacts == 0 || epoch > m.past.Epoch {
		return 1
	}
	const least = 1000
	return max(int(m.rebornAt.Sub(m.headRules().Settings.End(epoch-1)).Milliseconds()), least)
}

func (m *memory) decideReincarnation(c *reincarnation) effect {
	f := &reincarnation{m.reach().Join(c.Reach), c.At, c.Lost}
	f.Facts += 2 // this one, and one at least that was lost
	return effect{fact: fact{Reborn: f}, state: step.Reincarnate(cmp.Or(m.state, step.Start()), m.withKept(f.Incarnation))}
}

// withKept adds how far the surviving record reaches, for the announcement.
func (m *memory) withKept(past ranking.Incarnation) ranking.Incarnation {
	if m.latestStep > 0 {
		past.KeptEpoch = m.published[m.latestStep-1].Epoch
	}
	if n := len(m.changes); n > 0 {
		past.KeptChange = m.changes[n-1].Seq
	}
	return past
}

func (m *memory) absorbReincarnation(f *reincarnation) {
	m.past, m.lostFacts, m.revocations, m.reborn = m.withKept(f.Incarnation), f.Facts-m.facts, f.Revocations, true
	m.rebornAt = f.At
	m.cluster.born, m.cluster.guessed, m.cluster.lost = f.Born, f.Guessed, m.cluster.lost || f.Lost
	for _, t := range f.RevokedTokens {
		if known, ok := m.token(t.Hash); ok { // the cloudlets remember no names
			t.Holder, t.Created = known.Holder, known.Created
		}
		m.absorbToken(t)
	}
	for _, lost := range union(m.hidings, f.Hidings, Hiding.key)[len(m.hidings):] {
		m.absorbHiding(lost)
	}
	// A cloudlet whose enrolment was lost is missing until it is enrolled again or
	// retired. If it was a founder, its first key may have been stolen since.
	for _, id := range f.Enrolled {
		if member, known := find(m.fleet(), id); member.Enrolment == nil {
			member.ID, member.PublicKey, member.Enrolment, member.Revoked = id, "", &access.Act{At: f.At}, false
			if !known {
				member.Terms = []Term{{From: f.Epoch + 1}}
			}
			m.members = append(m.members, member)
		}
	}
}

func (m *memory) lastChange() uint64 {
	if n := len(m.changes); n > 0 {
		return max(m.changes[n-1].Seq, m.past.LastChange)
	}
	return m.past.LastChange
}
