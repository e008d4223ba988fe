package tally

import (
	"cmp"
	"maps"
)

// A report, its corrections and the corrections of those are a family, of which only the newest stands.
// A window may hold two of its members and none of those between them, so each vote names the family's first.

// Families holds the start of each correction's family, for one log.
type Families map[member]familyStart

// member is a vote of some reporter's. Nobody joins another's family.
type member struct{ reporter, seq uint64 }

// familyStart is a family's first vote in the log. Its roaming is CorrectsElsewhere or zero.
type familyStart struct {
	seq     uint64
	roaming Roaming
}

// Join makes a vote name the first of its family, and say whether that corrects a report elsewhere.
// It must have been given the corrections that lead there.
func (f Families) Join(vote *Vote) {
	if vote.Corrects == 0 && vote.Roaming&CorrectsElsewhere == 0 {
		return
	}
	if first, known := f[member{vote.Reporter, vote.Corrects}]; known {
		vote.Corrects, vote.Roaming = first.seq, vote.Roaming|first.roaming
	}
	f[member{vote.Reporter, vote.Seq}] = familyStart{cmp.Or(vote.Corrects, vote.Seq), vote.Roaming & CorrectsElsewhere}
}

// Forget drops the corrections up to a seq.
func (f Families) Forget(through uint64) {
	maps.DeleteFunc(f, func(m member, _ familyStart) bool { return m.seq <= through })
}
