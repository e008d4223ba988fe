// Package entries handles sorted sets of small byte strings. The rules and the
// catalog take this form on a link, so that any change travels as a difference.
package entries

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
)

// Set is sorted and has no repeats.
type Set []string

// Digest identifies a Set.
type Digest uint64

// Identity is the same only for sets that share their memory, and so are equal. Unlike a Digest, it takes no time to get.
type Identity struct {
	first *string
	size  int
}

// Identity returns that of a set which is no longer changed.
func (s Set) Identity() Identity {
	if len(s) == 0 {
		return Identity{}
	}
	return Identity{&s[0], len(s)}
}

// Digest hashes the whole set.
func (s Set) Digest() Digest {
	var w wire.Writer
	sum := xxhash.New()
	for _, entry := range s {
		w = w[:0]
		w.Text(entry)
		_, _ = sum.Write(w) // it cannot fail
	}
	return Digest(sum.Sum64())
}

// Added returns the bytes of the entries that one set has and another lacks.
func Added(from, to Set) (bytes int) {
	for _, entry := range to {
		for len(from) > 0 && from[0] < entry {
			from = from[1:]
		}
		if len(from) == 0 || from[0] != entry {
			bytes += len(entry)
		}
	}
	return bytes
}

// Diff encodes the change from one set to another:
//
//	digest of the result
//	count, then the gap to each removed entry's index
//	count, then each added entry as (bytes shared with the one before, the rest)
func Diff(from, to Set) []byte {
	var removed []int
	added, size := make([]int32, 0, max(len(to)-len(from), 0)), 0
	for i, j := 0, 0; i < len(from) || j < len(to); {
		switch {
		case j == len(to) || i < len(from) && from[i] < to[j]:
			removed = append(removed, i)
			i++
		case i == len(from) || to[j] < from[i]:
			added, size = append(added, int32(j)), size+len(to[j])
			j++
		default:
			i, j = i+1, j+1
		}
	}

	w := make(wire.Writer, 0, size)
	w.Fixed64(uint64(to.Digest()))
	w.Len(len(removed))
	next := 0
	for _, i := range removed {
		w.Len(i - next)
		next = i + 1
	}
	w.Len(len(added))
	before := ""
	for _, j := range added {
		entry, shared := to[j], 0
		for shared < min(len(before), len(entry), maxShared) && before[shared] == entry[shared] {
			shared++
		}
		w.Len(shared)
		w.Text(entry[shared:])
		before = entry
	}
	return w
}

// maxShared bounds how much larger a set can be than the Diff that makes it.
const maxShared = 32

// Patch applies a Diff. It fails unless the result is the set that was meant.
func Patch(from Set, diff []byte) (Set, error) {
	r := wire.NewReader(diff)
	want := Digest(r.Fixed64())

	// runs are the stretches of from that stay.
	var runs []Set
	kept := len(from)
	for range r.Len() {
		gap := r.Uint()
		if gap >= uint64(len(from)) {
			return nil, wire.ErrMalformed
		}
		runs, from, kept = append(runs, from[:gap]), from[gap+1:], kept-1
	}
	runs = append(runs, from)

	added, entry := r.Len(), ""
	to := slices.Grow(Set(nil), kept+added)
	for range added {
		entry = entry[:r.UintUpTo(uint64(min(len(entry), maxShared)))] + r.Text()
		for len(runs) > 0 && (len(runs[0]) == 0 || runs[0][0] < entry) {
			if len(runs[0]) == 0 {
				runs = runs[1:]
			} else {
				to, runs[0] = append(to, runs[0][0]), runs[0][1:]
			}
		}
		to = append(to, entry)
	}
	for _, run := range runs {
		to = append(to, run...)
	}

	if r.End() != nil || to.Digest() != want {
		return nil, wire.ErrMalformed
	}
	return to, nil
}
