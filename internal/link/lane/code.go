package lane

import (
	"bytes"
	"sync"

	"github.com/klauspost/reedsolomon"

	"crest/internal/base/wire"
)

const (
	maxNeed  = 6
	maxSpare = 6
	// maxCoded bounds a coded segment, which need not fit one packet.
	maxCoded = 1200
	// pieceCost is about what one more packet costs, in IP bytes.
	pieceCost = 54
	// failureAim is the chance that a coded segment must be sent again. A round
	// over 400 links then waits for a timer less than once in a hundred times.
	failureAim = 1.2e-5
)

// code cuts a segment into need pieces and adds spare ones, by Reed and
// Solomon's code. Any need of them all restore it.
type code struct{ need, spare int }

// wholeFirst is for a segment that others wait behind. It needs the fewest bytes to arrive, and its
// spare pieces wait behind those of the others, by when most have been acknowledged and need not go.
var wholeFirst = code{1, 2}

// fit returns the cheapest code that meets failureAim, or else the safest.
func fit(size int, loss float64) code {
	best := code{1, maxSpare}
	for need := 1; need <= maxNeed; need++ {
		for c := (code{need, 1}); c.spare <= maxSpare; c.spare++ {
			if c.cost(size) < best.cost(size) && c.failure(loss) <= failureAim {
				best = c
			}
		}
	}
	return best
}

func (c code) pieceSize(size int) int { return (size + c.need - 1) / c.need }

func (c code) cost(size int) int { return (c.need + c.spare) * (c.pieceSize(size) + pieceCost) }

// failure returns the chance that more than the spare pieces are lost, each independently.
func (c code) failure(loss float64) float64 {
	exactly := [maxNeed + maxSpare + 1]float64{1} // by the number lost so far
	for n := range c.need + c.spare {
		for lost := n; lost >= 0; lost-- {
			exactly[lost+1] += exactly[lost] * loss
			exactly[lost] *= 1 - loss
		}
	}
	var chance float64
	for _, p := range exactly[c.spare+1:] {
		chance += p
	}
	return chance
}

// coders are by need. Each makes maxSpare pieces, of which a sender uses the first few.
var coders = sync.OnceValue(func() (all [maxNeed + 1]reedsolomon.Encoder) {
	for need := 1; need <= maxNeed; need++ {
		all[need], _ = reedsolomon.New(need, maxSpare, reedsolomon.WithInversionCache(false)) // fails only for other numbers
	}
	return all
})

// split returns the pieces of a whole segment.
func (c code) split(whole Piece) []Piece {
	size := c.pieceSize(len(whole.Data))
	all := make([]byte, (c.need+maxSpare)*size)
	copy(all, whole.Data)
	shards := make([][]byte, c.need+maxSpare)
	for i := range shards {
		shards[i] = all[i*size : (i+1)*size]
	}
	_ = coders()[c.need].Encode(shards) // fails only for empty or unequal shards
	pieces := make([]Piece, c.need+c.spare)
	for i := range pieces {
		pieces[i] = Piece{Segment: whole.Segment, Need: c.need, Index: i, Pad: c.need*size - len(whole.Data), Data: shards[i]}
	}
	return pieces
}

// join restores a segment from as many pieces as they say that it needs.
func join(pieces []*Piece) ([]byte, error) {
	first := pieces[0]
	shards := make([][]byte, first.Need+maxSpare)
	for _, p := range pieces {
		shards[p.Index] = p.Data
	}
	if coders()[first.Need].ReconstructData(shards) != nil {
		return nil, wire.ErrMalformed
	}
	data := bytes.Join(shards[:first.Need], nil)
	return data[:len(data)-first.Pad], nil
}
