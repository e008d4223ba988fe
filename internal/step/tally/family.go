package tally

import "maps"

// A report, its corrections and the corrections of those are a family, of which only the newest stands.
// A window may hold two of its members and none of those between them, so each vote names the family's first.

// Families holds the Seq of the first report of each correction's family, for one log.
type Families map[member]uint64

// member is a vote of some reporter's. Nobody joins another's family.
type member struct{ reporter, seq uint64 }

// Join makes a vote name the first of its family. It must have been given the corrections that lead there.
func (f Families) Join(vote *Vote) {
	if vote.Corrects == 0 {
		return
	}
	if first, known := f[member{vote.Reporter, vote.Corrects}]; known {
		vote.Corrects = first
	}
	f[member{vote.Reporter, vote.Seq}] = vote.Corrects
}

// Forget drops the corrections up to a seq.
func (f Families) Forget(through uint64) {
	maps.DeleteFunc(f, func(m member, _ uint64) bool { return m.seq <= through })
}
