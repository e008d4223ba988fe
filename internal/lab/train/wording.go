package train

import (
	"math"
	"math/rand/v2"

	"crest/internal/step/sense"
)

// wording is the table of sense/wording.go in floats.
type wording []struct {
	weights [sense.Worded]float32
	// square is AdaGrad's sum.
	square float32
}

const wordingRate, wordingDropout = 0.2, 0.4

// score returns the table's outputs, if each of some rows counts by so much.
func (w wording) score(rows []sense.Feature, by float32) (scores [sense.Worded]float32) {
	for _, row := range rows {
		for o, weight := range &w[row].weights {
			scores[o] += weight * by
		}
	}
	return scores
}

func (e *exercise) wordingShare() float32 {
	return float32(sense.WordingShare(len(e.places))) / sense.Unit
}

// learn takes a step for each exercise, at a share of the full rate.
func (w wording) learn(exercises []*exercise, share float32, dice *rand.Rand) {
	var kept []sense.Feature
	for _, e := range exercises {
		kept = kept[:0]
		for _, row := range e.wording {
			if dice.Float32() >= wordingDropout {
				kept = append(kept, row)
			}
		}
		var scores, misses [sense.Outputs]float32
		by, square := e.wordingShare()/(1-wordingDropout), float32(0)
		*worded(scores[:]) = w.score(kept, by)
		e.mark(scores[:], misses[:])
		for _, miss := range worded(misses[:]) {
			square += miss * miss * by * by
		}
		for _, row := range kept {
			w[row].square += square
			step := wordingRate * share * by / float32(math.Sqrt(float64(w[row].square+1)))
			for o, miss := range worded(misses[:]) {
				w[row].weights[o] += step * miss
			}
		}
	}
}

// worded returns the outputs that the table has too.
func worded(outputs []float32) *[sense.Worded]float32 {
	return (*[sense.Worded]float32)(outputs[sense.Trouble:])
}
