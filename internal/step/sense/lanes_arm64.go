package sense

// Every arm64 processor has NEON. No slice may be empty.

//go:noescape
func add(sums, more []block)

//go:noescape
func keepHighest(best, next []block)

//go:noescape
func blend(next, last, gates, news *block)

//go:noescape
func weigh(out *block, in []block, weights []pairs)
