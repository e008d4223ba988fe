package entries

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Buckets are short digests of 64 parts of a Set. They show where two sets differ.
type Buckets [64]uint32

// Buckets parts the set by its entries' hashes.
func (s Set) Buckets() (b Buckets) {
	for _, entry := range s {
		hash := xxhash.Sum64String(entry)
		b[hash%64] += uint32(hash >> 32)
	}
	return b
}

// Differing returns a bit for each bucket that differs.
func (b *Buckets) Differing(other *Buckets) (mask uint64) {
	for i := range b {
		if b[i] != other[i] {
			mask |= 1 << i
		}
	}
	return mask
}

// Without returns the set without some buckets.
func (s Set) Without(mask uint64) Set {
	if mask == 0 {
		return s
	}
	return slices.DeleteFunc(slices.Clone(s), func(entry string) bool { return mask>>(xxhash.Sum64String(entry)%64)&1 != 0 })
}
