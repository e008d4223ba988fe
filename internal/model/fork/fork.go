// Package fork names the branches of a cloudlet's log.
//
// Each time that a log begins to give out seqs, it notes a Start with a random
// nonce. A copy of the log has the Starts from before it was made, and draws its
// own from then on. So whoever has heard one Start can tell a log that was put
// back from before it, and two Chains show at which seq their logs part.
package fork

import (
	"math"
	"slices"

	"crest/internal/base/wire"
)

// Kept is how many Starts a Chain holds.
const Kept = 16

// Start begins one branch of a log.
type Start struct {
	// Number counts the cloudlet's starts from 1. A Chain skips those that ran on
	// another folder, for which the cloudlet's witness answers.
	Number uint64 `json:"n"`
	// Nonce is 0 where a merge has joined several branches.
	Nonce uint32 `json:"nonce"`
	// After is the last seq before the branch.
	After uint64 `json:"after"`
}

func (s Start) joined() bool { return s.Nonce == 0 }

// Branch names a log as it was at one Start.
type Branch struct {
	Log   uint64 `json:"log"`
	Start Start  `json:"start,omitzero"`
}

// Chain is a log's last Starts, by rising Number. It is replaced, never changed.
type Chain []Start

// Last returns the newest Start, or zero.
func (c Chain) Last() Start {
	if len(c) == 0 {
		return Start{}
	}
	return c[len(c)-1]
}

// Then returns the chain with one more Start.
func (c Chain) Then(s Start) Chain {
	return append(slices.Clone(c[max(len(c)-Kept+1, 0):]), s)
}

func (c Chain) find(number uint64) (Start, bool) {
	i := slices.IndexFunc(c, func(s Start) bool { return s.Number == number })
	if i < 0 {
		return Start{}, false
	}
	return c[i], true
}

// Forgot reports whether the log cannot know what was saved after a Start, because it is a copy from before it.
func (c Chain) Forgot(s Start) bool {
	if s.joined() {
		return false
	}
	if own, found := c.find(s.Number); found {
		return !own.joined() && own.Nonce != s.Nonce
	}
	return c.Last().Number < s.Number
}

// Skips reports whether the cloudlet has started since s on a folder, or a copy, of which this log knows nothing.
func (c Chain) Skips(s Start) bool {
	later := slices.IndexFunc(c, func(own Start) bool { return own.Number > s.Number })
	return s.Number > 0 && later >= 0 && uint64(len(c)-later) < c.Last().Number-s.Number
}

// Shared returns a seq up to which two logs have the same reports, as far as both reach.
func (c Chain) Shared(other Chain) uint64 {
	for i, s := range slices.Backward(c) {
		j := slices.Index(other, s)
		if j < 0 || s.joined() {
			continue
		}
		later := slices.Concat(c[i+1:], other[j+1:])
		if len(later) == 0 { // A copy of a running machine's memory goes on without a Start.
			return s.After
		}
		shared := uint64(math.MaxUint64)
		for _, branch := range later {
			shared = min(shared, branch.After)
		}
		return shared
	}
	return 0
}

// Joining returns the chain of a log that ends at head, once it takes in the reports of another branch.
func (c Chain) Joining(other Chain, head uint64) Chain {
	all := slices.Clone(c)
	for i, s := range all {
		if theirs, found := other.find(s.Number); found && theirs.Nonce != s.Nonce {
			all[i].Nonce = 0
		}
	}
	if last := other.Last().Number; last > c.Last().Number {
		return all.Then(Start{Number: last, After: head})
	}
	return all
}

// Encode writes the count, and then about 7 bytes for each Start.
func (c Chain) Encode(w *wire.Writer) {
	w.Len(len(c))
	for _, s := range c {
		w.Uint(s.Number)
		w.Fixed32(s.Nonce)
		w.Uint(s.After)
	}
}

// Decode is the reverse of Encode.
func Decode(r *wire.Reader) (c Chain) {
	for range r.UintUpTo(Kept) {
		c = append(c, Start{r.Uint(), r.Fixed32(), r.Uint()})
	}
	return c
}
