package sense

import (
	"math"
	"math/bits"
)

// Gist is what the network keeps of a later message, to tell which reports of its sender's it ends.
type Gist [GistLen]int8

// gistBits is the fixed point of a Gist.
const gistBits = 3

// Gist returns that of t, and whether t takes a message back.
func (n *Network) Gist(t *Text) (g Gist, recants bool) {
	recants = n.Score(t)[Recants] > 0
	var wide [GistLen]int32
	n.digest.apply(t.found[:], wide[:], DenseBits)
	for i, value := range wide {
		const shift = activityBits - gistBits
		g[i] = int8(max(min((value+1<<(shift-1))>>shift, math.MaxInt8), math.MinInt8))
	}
	return g, recants
}

// Fact is something that holds of a report of trouble, or between it and a later message.
type Fact int

// The first facts are the report's main kind, and the next its other kinds. Those from Relations on are the caller's to name.
const (
	otherKinds = Fact(len(Kinds))
	Relations  = 2 * otherKinds
	Facts      = Relations + 64
)

// Pair holds the facts of a report and a later message.
type Pair struct {
	Main, Others Set
	// Relations has a bit for each of the caller's facts.
	Relations uint64
}

// Each yields the facts that hold.
func (p Pair) Each(yield func(Fact) bool) {
	for i, set := range [...]uint64{uint64(p.Main), uint64(p.Others), p.Relations} {
		for ; set != 0; set &= set - 1 {
			if !yield(Fact(i)*otherKinds + Fact(bits.TrailingZeros64(set))) {
				return
			}
		}
	}
}

// Ends returns how sure the network is that the later message of a pair says that the report's trouble is over, in Units.
func (n *Network) Ends(g *Gist, p Pair) int32 {
	var sums [GistLen]int64
	for fact := range p.Each {
		for i, weight := range Row(n.dense, Relate, int(fact)) {
			sums[i] += int64(weight)
		}
	}
	weights := Row(n.dense, Conclude, 0)
	score := int64(weights[GistLen]) << DenseBits
	for i, sum := range sums {
		score += max(sum+int64(g[i])<<(DenseBits-gistBits), 0) * int64(weights[i])
	}
	return int32(score * Unit >> (2 * DenseBits))
}
