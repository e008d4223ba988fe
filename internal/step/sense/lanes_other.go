//go:build !amd64 && !arm64

package sense

func add(sums, more []block)                        { plainAdd(sums, more) }
func keepHighest(best, next []block)                { plainKeepHighest(best, next) }
func blend(next, last, gates, news *block)          { plainBlend(next, last, gates, news) }
func weigh(out *block, in []block, weights []pairs) { plainWeigh(out, in, weights) }
