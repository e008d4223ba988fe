package train

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/viterin/vek/vek32"

	"crest/internal/step/parallel"
	"crest/internal/step/sense"
)

// A batch is always cut into the same shards, so the number of cores changes no sum.
const batch, shards = 384, 8

// The settings of fitting a network. journal/one-judge.md has what each is worth.
const (
	// denseRate is Adam's, and vectorRate AdaGrad's. Both fall to nothing by the end.
	denseRate, vectorRate = 0.01, 0.07
	// decay draws the dense weights to zero.
	decay = 0.1
	// Dropout keeps the network from relying on any one feature, on a word or its spelling, on the lexicon or on a unit.
	featureDropout, wordDropout, spellingDropout, lexiconDropout, unitDropout = 0.25, 0.07, 0.2, 0.2, 0.1
	// lastNoise is the share of that dropout which is left at the end.
	lastNoise = 0.4
	// labelDoubt keeps any stance or pair from being taken as quite certain.
	labelDoubt = 0.002
)

// trust scales the steps of each family's features.
var trust = [sense.Families]float32{sense.Spelling: 1, sense.Letters: 0.6, sense.Topic: 1.5, sense.Shape: 1.5, sense.Lexicon: 1, sense.Field: 1.5, sense.Source: 1}

// fit moves a network towards its exercises.
type fit struct {
	network
	dice           *rand.Rand
	shards         [shards]shard
	moment, square []float32
	// squares holds AdaGrad's sum for each row of vectors.
	squares []float32
	steps   int
}

// shard learns from its part of a batch, and lists how the vectors should move.
type shard struct {
	pass
	changes []vector
	// moves are listed by the shard that is to make them.
	moves [shards][]move
}

type move struct {
	row, change int32
	square      float32
}

func newFit(seed uint64) *fit {
	zeros := func() []float32 { return make([]float32, sense.DenseLen) }
	f := &fit{network: network{dense: zeros(), wording: make(wording, sense.WordingRows), straight: map[sense.Layer]*matrix{}, turned: map[sense.Layer]*matrix{}}, dice: rand.New(rand.NewPCG(seed, 2)), moment: zeros(), square: zeros()}
	for i := range f.shards {
		f.shards[i].pass = pass{network: &f.network, change: zeros(), dice: rand.New(rand.NewPCG(seed, f.dice.Uint64()))}
	}
	for _, l := range layers {
		for i := l.At; i < l.End()-l.Cols; i++ {
			f.dense[i] = float32(f.dice.NormFloat64() / math.Sqrt(float64(l.Inputs)))
		}
		f.straight[l], f.turned[l] = new(matrix), new(matrix)
		f.straight[l].reset(l.Inputs, l.Cols)
		f.turned[l].reset(l.Cols, max(l.Inputs, sense.Block))
		f.turn(l)
	}
	const rare, leastOpen, mostOpen = -4, -3, 2
	for k := range sense.Kinds {
		sense.Row(f.dense, sense.Judge, sense.Found)[k] = rare
	}
	bias := sense.Row(f.dense, sense.Bring, sense.Dim)
	for i := range 2 * sense.Memory { // Each memory starts with parts that last a word, and parts that last thirty.
		bias[sense.GatesAt+i] = leastOpen + (mostOpen-leastOpen)*float32(i%sense.Memory)/sense.Memory
	}
	bias[sense.DetectorsAt] = 1 // Every word starts with some stress.
	return f
}

var layers = [...]sense.Layer{sense.Relate, sense.Bring, sense.Recall, sense.Combine, sense.Judge, sense.Digest, sense.Compare, sense.Conclude}

func (f *fit) turn(l sense.Layer) {
	turned := f.turned[l]
	for input := range l.Inputs {
		copy(f.straight[l].row(input), sense.Row(f.dense, l, input))
		for c, weight := range sense.Row(f.dense, l, input) {
			turned.values[c*turned.stride+input] = weight
		}
	}
}

// addRow gives a feature a vector.
func (f *fit) addRow(feature sense.Feature) int32 {
	var v vector
	for i := 0; i < len(v) && trust[feature.Family()] > 1; i++ { // The others start at nothing, which is what an untaught word has.
		v[i] = float32(0.2 * f.dice.NormFloat64())
	}
	f.features, f.vectors, f.squares = append(f.features, feature), append(f.vectors, v), append(f.squares, 0)
	return int32(len(f.features) - 1)
}

// round takes the exercises once, in any order. The rates fall from one share of their full value to another.
func (f *fit) round(all []*exercise, from, to float32) {
	f.dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	f.wording.learn(all, (from+to)/2, f.dice)
	done := 0
	for some := range slices.Chunk(all, batch) {
		share := from + (to-from)*float32(done)/float32(len(all))
		done, f.steps = done+len(some), f.steps+1
		parallel.Each(shards, func(i int) {
			f.shards[i].learnAll(some[i*len(some)/shards:(i+1)*len(some)/shards], min(1, lastNoise+2.5*share))
		})
		parallel.Each(len(layers)+shards, func(i int) {
			if i < len(layers) {
				f.stepDense(layers[i], share)
			} else {
				f.stepVectors(i-len(layers), share)
			}
		})
	}
}

func (s *shard) learnAll(exercises []*exercise, noise float32) {
	s.changes = s.changes[:0]
	for _, e := range exercises {
		if s.noise = noise; e.whole {
			s.noise = 0
		}
		s.embed(e)
		s.learn(e)
		for at, rows := range s.kept {
			change := s.words.miss.row(at)
			square := vek32.Dot(change, change)/sense.Dim + tiny
			for _, row := range rows {
				s.moves[row%shards] = append(s.moves[row%shards], move{row, int32(len(s.changes)), square})
			}
			s.changes = append(s.changes, vector(change))
		}
	}
}

func (f *fit) stepVectors(part int, share float32) {
	// damping keeps a rare feature's first steps small.
	const damping float32 = 0.02
	for i := range f.shards {
		for _, m := range f.shards[i].moves[part] {
			f.squares[m.row] += m.square
		}
	}
	for i := range f.shards {
		s := &f.shards[i]
		for _, m := range s.moves[part] {
			rate := f.warm(share) * vectorRate * trust[f.features[m.row].Family()]
			addScaled(f.vectors[m.row][:], s.changes[m.change][:], rate/float32(math.Sqrt(float64(f.squares[m.row]+damping))))
		}
		s.moves[part] = s.moves[part][:0]
	}
}

// warm lessens the first steps.
func (f *fit) warm(share float32) float32 {
	const warmUp = 100
	return share * min(float32(f.steps)/warmUp, 1)
}

func (f *fit) stepDense(l sense.Layer, share float32) {
	const inertia, memory, floor = 0.9, 0.99, 1e-3
	changes, rate := f.shards[0].change[l.At:l.End()], denseRate*f.warm(share)
	for i := 1; i < shards; i++ {
		vek32.Add_Inplace(changes, f.shards[i].change[l.At:l.End()])
		clear(f.shards[i].change[l.At:l.End()])
	}
	dense, moment, square := f.dense[l.At:], f.moment[l.At:], f.square[l.At:]
	for i, change := range changes {
		moment[i] = inertia*moment[i] + (1-inertia)*change + tiny
		square[i] = memory*square[i] + (1-memory)*change*change + tiny
		dense[i] += rate * (moment[i]/(float32(math.Sqrt(float64(square[i])))+floor) - decay*dense[i])
	}
	clear(changes)
	f.turn(l)
}

// fixed returns a value in fixed point, where 1 is unit.
func fixed(value, unit float32, most float64) float64 {
	return max(min(math.Round(float64(value*unit)), most), -most)
}

// resume replaces all that f has learnt by some weights.
func (f *fit) resume(w *sense.Weights) {
	for i, value := range w.Dense {
		f.dense[i] = float32(value) / (1 << sense.DenseBits)
	}
	for _, l := range layers {
		f.turn(l)
	}
	for row := range f.wording {
		for o, value := range w.Wording[row] {
			f.wording[row].weights[o] = float32(value) / (1 << sense.WordingBits)
		}
	}
	for _, feature := range slices.Sorted(maps.Keys(w.Vectors)) {
		row := f.addRow(feature)
		for i, value := range w.Vectors[feature] {
			f.vectors[row][i] = float32(value) / (1 << sense.VectorBits)
		}
	}
}

// leastVector is the length under which a vector is left out, as saying nothing.
const leastVector = 0.23

// encoded returns the weights in their file form, with the words that are known.
func (n *network) encoded(words map[sense.Feature]sense.Usage) []byte {
	w := &sense.Weights{Dense: make([]int16, len(n.dense)), Words: words, Vectors: map[sense.Feature][sense.Dim]int8{}}
	for i, value := range n.dense {
		w.Dense[i] = int16(fixed(value, 1<<sense.DenseBits, math.MaxInt16))
	}
	for row := range n.wording {
		for o, value := range &n.wording[row].weights {
			w.Wording[row][o] = int8(fixed(value, 1<<sense.WordingBits, math.MaxInt8))
		}
	}
	for row := range n.vectors {
		if vek32.Norm(n.vectors[row][:]) < leastVector {
			continue
		}
		var small [sense.Dim]int8
		for i, value := range &n.vectors[row] {
			small[i] = int8(fixed(value, 1<<sense.VectorBits, math.MaxInt8))
		}
		w.Vectors[n.features[row]] = small
	}
	return w.Encode()
}
