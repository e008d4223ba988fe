package sense

import "math"

// The network's arithmetic, on blocks of 16-bit numbers. Sums stop at the ends of that range.
// These plain forms define it. lanes_amd64.s and lanes_arm64.s give the very same numbers, many at a time.

// Block is how many numbers are worked on together. Every layer's width is a multiple of it.
const Block = 64

type block [Block]int16

// pairs holds the weights from two inputs to a block, side by side.
type pairs [Block][2]int16

func saturated(n int32) int16 { return int16(max(min(n, math.MaxInt16), math.MinInt16)) }

// share returns a times b, where 1<<15 stands for 1.
func share(a, b int16) int16 { return int16((int32(a)*int32(b) + 1<<14) >> 15) }

func plainAdd(sums, more []block) {
	for b := range sums {
		for i, n := range &more[b] {
			sums[b][i] = saturated(int32(sums[b][i]) + int32(n))
		}
	}
}

func plainKeepHighest(best, next []block) {
	for b := range best {
		for i, n := range &next[b] {
			best[b][i] = max(best[b][i], n)
		}
	}
}

// plainBlend moves each number of a memory towards the news, by as much as its gate is open.
// A gate opens along two parabolas, from shut at -4 to wide open at 4.
func plainBlend(next, last, gates, news *block) {
	const wideOpen = 4<<activityBits - 1
	for i, gate := range gates {
		g := max(min(gate, wideOpen), -wideOpen) << (13 - activityBits)
		open := saturated(1<<14 + int32(g-share(g, max(g, -g))>>1))
		next[i] = last[i] + share(open, saturated(int32(news[i])-int32(last[i])))
	}
}

// plainWeigh adds to out each input times its weights.
func plainWeigh(out *block, in []block, weights []pairs) {
	var sums [Block]int32
	for p := range weights {
		two := in[2*p/Block][2*p%Block:]
		if a, b := int32(two[0]), int32(two[1]); a|b != 0 {
			for i, w := range &weights[p] {
				sums[i] += a*int32(w[0]) + b*int32(w[1])
			}
		}
	}
	for i, sum := range &sums {
		out[i] = saturated(int32(out[i]) + int32(saturated((sum+1<<(DenseBits-1))>>DenseBits)))
	}
}
