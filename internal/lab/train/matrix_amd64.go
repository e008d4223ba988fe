package train

import "golang.org/x/sys/cpu"

var hasFMA = cpu.X86.HasFMA //nolint:unused // The assembly reads it.

// gather is plainGather, eight at a time. n must not be zero.
//
//go:noescape
func gather(out, in []float32, inStride int, weights []float32, stride, n int)
