package sense

import "golang.org/x/sys/cpu"

// Without AVX2, each of these jumps to its plain form. No slice may be empty.
var hasAVX2 = cpu.X86.HasAVX2 //nolint:unused // The assembly reads it.

// With AVX-512's VNNI, weigh jumps to wideWeigh.
var hasVNNI = cpu.X86.HasAVX512VNNI

//go:noescape
func add(sums, more []block)

//go:noescape
func keepHighest(best, next []block)

//go:noescape
func blend(next, last, gates, news *block)

//go:noescape
func weigh(out *block, in []block, weights []pairs)

//go:noescape
func wideWeigh(out *block, in []block, weights []pairs) //nolint:unused // The assembly jumps to it.
