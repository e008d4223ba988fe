package ledger

import (
	"cmp"
	"slices"

	"crest/internal/hub/access"
	"crest/internal/model/geo"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/photo"
	"crest/internal/step"
)

// Reach is how far a ledger has come: the little that must be remembered apart
// from it, so that its promises outlast its loss. No part of it ever falls.
type Reach struct {
	// Facts counts the changes ever made, lost ones included.
	Facts uint64 `json:"facts"`
	// Decisions counts those of them that people made.
	Decisions uint64 `json:"decisions,omitempty"`
	ranking.Incarnation
	// Born is when the cluster's history began, in Unix milliseconds, or 0. Here an earlier one reaches further.
	Born int64 `json:"born,omitempty"`
	// Guessed is when the counters were last bounded by the time, because no witness knew them, or 0.
	Guessed int64 `json:"guessed,omitempty"`

	Revocations   []Revocation   `json:"revocations,omitempty"`
	RevokedTokens []access.Token `json:"revoked_tokens,omitempty"`
	// Members holds each cloudlet that was enrolled or retired while the hubs ran, as it is now, by rising ID.
	// Were one forgotten, rankings without it would pass as complete, or its old key would work again.
	Members []KnownMember `json:"members,omitempty"`
	// Enrolled names those that were enrolled, which is all that earlier releases kept of them.
	Enrolled []string `json:"enrolled,omitempty"`
	// Hidings lists each time that a photo was hidden, but not when it was shown again.
	// HiddenShots has their looks, by which each is known when it is fetched again at another size.
	Hidings     []Hiding     `json:"hidings,omitempty"`
	HiddenShots []photo.Shot `json:"hidden_shots,omitempty"`
	// Operations keeps a restore from bringing back a drill, or what was purged.
	Operations operation.List `json:"operations,omitempty"`
}

// KnownMember is a Member as it is remembered. The cloudlets remember only its ID, its site and its terms.
type KnownMember struct {
	Member
	Location *geo.Point `json:"site,omitempty"`
	// Version is the Member's Changed.
	Version int64 `json:"version"`
}

// Compare orders what is known of one cloudlet, from the oldest to the newest and fullest.
func (k KnownMember) Compare(other KnownMember) int {
	return cmp.Or(cmp.Compare(k.Version, other.Version), cmp.Compare(len(k.PublicKey), len(other.PublicKey)))
}

func knownAs(m Member) KnownMember {
	k := KnownMember{m, m.Site, m.Changed}
	k.Site, k.Changed, k.Revoked = nil, 0, false
	return k
}

// Join returns the least Reach that covers both.
func (r Reach) Join(other Reach) Reach {
	r.Facts, r.Epoch = max(r.Facts, other.Facts), max(r.Epoch, other.Epoch)
	r.Decisions = max(r.Decisions, other.Decisions)
	r.LastID, r.LastChange = max(r.LastID, other.LastID), max(r.LastChange, other.LastChange)
	r.Born, r.Guessed = min(cmp.Or(r.Born, other.Born), cmp.Or(other.Born, r.Born)), max(r.Guessed, other.Guessed)
	r.Revocations = union(r.Revocations, other.Revocations, func(r Revocation) string { return r.Cloudlet + " " + r.PublicKey })
	r.RevokedTokens = union(r.RevokedTokens, other.RevokedTokens, func(t access.Token) string { return t.Hash })
	r.Members = newest(r.Members, other.Members)
	r.Enrolled = union(r.Enrolled, other.Enrolled, func(id string) string { return id })
	r.Hidings = union(r.Hidings, other.Hidings, Hiding.key)
	r.HiddenShots = union(r.HiddenShots, other.HiddenShots, shotKey)
	r.Operations = r.Operations.Join(other.Operations)
	return r
}

// union returns list, followed by what more has beside it.
func union[T any](list, more []T, key func(T) string) []T {
	if len(more) == 0 {
		return list
	}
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

// newest returns the newest that either list has of each cloudlet.
func newest(list, more []KnownMember) []KnownMember {
	if len(more) == 0 || SameMembers(list, more) {
		return list
	}
	all := slices.Concat(list, more)
	slices.SortStableFunc(all, func(a, b KnownMember) int { return cmp.Or(cmp.Compare(a.ID, b.ID), b.Compare(a)) })
	return slices.CompactFunc(all, func(a, b KnownMember) bool { return a.ID == b.ID })
}

// SameMembers reports whether two lists know as much of the same cloudlets.
func SameMembers(a, b []KnownMember) bool {
	return slices.EqualFunc(a, b, func(a, b KnownMember) bool { return a.ID == b.ID && a.Compare(b) == 0 })
}

// Covers reports whether r has come at least as far as other, in every respect.
func (r Reach) Covers(other Reach) bool {
	both := r.Join(other)
	sameCounters := both.Facts == r.Facts && both.Decisions == r.Decisions && both.Incarnation == r.Incarnation
	sameTimes := both.Born == r.Born && both.Guessed == r.Guessed
	return sameCounters && sameTimes && both.listed() == r.listed() && SameMembers(both.Members, r.Members) && r.Operations.Covers(other.Operations)
}

// listed counts the entries of the lists that only grow.
func (r Reach) listed() int {
	return len(r.Revocations) + len(r.RevokedTokens) + len(r.Enrolled) + len(r.Hidings) + len(r.HiddenShots)
}

// Reach returns how far the ledger has come. It waits for a change under way,
// so it covers whatever the witness was told before.
func (l *Ledger) Reach() Reach {
	l.applying.Lock()
	defer l.applying.Unlock()
	return l.mem.reach()
}

// Facts returns that part of the Reach, without waiting.
func (l *Ledger) Facts() uint64 {
	m := l.view()
	return m.facts + m.lostFacts
}

// Witness has note told of the Reach now, and after each change before that is
// visible. If note fails, so does the change, as if the disk had.
func (l *Ledger) Witness(note func(Reach) error) error {
	l.witness = note
	return note(l.Reach())
}

func (m *memory) reach() Reach {
	r := Reach{Facts: m.facts + m.lostFacts, Incarnation: countersOf(m.state), Revocations: m.revocations, HiddenShots: m.hiddenShots}
	r.Born, r.Guessed, r.Decisions, r.Operations = m.cluster.born, m.cluster.guessed, m.decisions.count, m.operations.list
	for _, t := range m.tokens {
		if t.Revoked != nil {
			r.RevokedTokens = append(r.RevokedTokens, t)
		}
	}
	for _, member := range m.fleet() {
		if member.Changed != 0 {
			r.Members = append(r.Members, knownAs(member))
		}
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
	if e.fact.Decided {
		next.Decisions = m.decisions.count + 1
	}
	switch f := e.fact; {
	case f.Revoked != nil:
		next.Revocations = []Revocation{*f.Revoked}
	case f.Token != nil && f.Token.Revoked != nil:
		next.RevokedTokens = []access.Token{*f.Token}
	case f.Member != nil:
		member := m.stamped(f.Member.Member)
		if member.Site = m.newest().rules.Site(member.ID); f.Member.Moved != nil {
			member.Site = f.Member.Moved.To
		}
		if next.Members = []KnownMember{knownAs(member)}; member.Enrolment != nil {
			next.Enrolled = []string{member.ID}
		}
	case f.Hiding != nil && f.Hiding.Hidden:
		next.Hidings, next.HiddenShots = []Hiding{*f.Hiding}, m.shotOf(*f.Hiding)
	case f.Operations != nil:
		next.Operations = m.operations.list.Join(f.Operations.Purged)
	case f.Cluster != nil:
		next.Born = m.cluster.with(f.Cluster).born
	case f.Reborn != nil:
		next = f.Reborn.Reach
	}
	return m.reach().Join(next)
}
