package sense

import (
	"math"
	"math/bits"
)

// A later message is read without its sender's reports, and only a few bytes of each reach a hub.
// So the network keeps a gist of the message, and weighs that against a few facts of each report.

// Gist is what the network keeps of a later message.
type Gist [GistLen]int8

// gistBits is the fixed point of a Gist, and of a stress.
const gistBits = 3

func narrowed(activity int16) int8 {
	const shift = activityBits - gistBits
	return int8(max(min((int32(activity)+1<<(shift-1))>>shift, math.MaxInt8), math.MinInt8))
}

// Gist returns that of a text that m has just read.
func (m *Model) Gist(t *Text) (g Gist) {
	var out [1]block
	m.digest.addTo(out[:], t.found[:])
	for i := range g {
		g[i] = narrowed(out[0][i])
	}
	return g
}

// Stress returns how much it matters whether a report speaks of the word at a place of a text that has just been read:
// much for the shed in "the shed is out", and little for the man who put it out. It is the first detector's activity there.
func (t *Text) Stress(place int) uint8 {
	return uint8(max(narrowed(t.sums[place][DetectorsAt/Block][0]), 0))
}

const (
	// Matches is the number of ways in which a word of a message can stand to a report. They are the caller's to name.
	Matches = 6
	// Facts is the number of things that can hold of a report, or between it and a later message. They are too.
	Facts = 5 * 64
)

// Pair is what the network is told of a report and a later message.
type Pair struct {
	// Facts has a bit for each that holds.
	Facts [Facts / 64]uint64
	// Stress sums that of the message's words, by how each stands to the report.
	Stress [Matches]int16
}

// Each yields the facts that hold.
func (p *Pair) Each(yield func(fact int) bool) {
	for i, set := range p.Facts {
		for ; set != 0; set &= set - 1 {
			if !yield(64*i + bits.TrailingZeros64(set)) {
				return
			}
		}
	}
}

// Ends returns how sure the network is that the later message of a pair says that the report's trouble is over, in Units.
func (m *Model) Ends(g *Gist, p *Pair) int32 {
	var in, out [1]block
	for i, value := range g {
		in[0][i] = int16(value) << (activityBits - gistBits)
	}
	for i, stress := range p.Stress {
		in[0][GistLen+i] = saturated(int32(stress) << (activityBits - gistBits))
	}
	var units [PairUnits / Block]block
	m.compare.addTo(units[:], in[:])
	for fact := range p.Each {
		add(units[:], m.facts[fact])
	}
	keepHighest(units[:], nothing[:])
	m.conclude.addTo(out[:], units[:])
	return int32(out[0][0])
}
