package train

import (
	"math"
	"math/rand/v2"

	"github.com/viterin/vek/vek32"

	"crest/internal/step/sense"
)

// The settings of fitting a network. journal/second-opinion.md has what each is worth.
const (
	batch = 64
	// denseRate is Adam's, and vectorRate AdaGrad's. Both fall to nothing by the end.
	denseRate, vectorRate float32 = 0.003, 0.15
	// decay draws the dense weights to zero, and vectorDecay a vector each time that it is used.
	decay, vectorDecay float32 = 0.08, 0.0005
	// Dropout keeps the network from relying on any one feature, on a word or its spelling, on the lexicon or on a unit.
	featureDropout, wordDropout, spellingDropout, lexiconDropout, unitDropout float32 = 0.25, 0.15, 0.2, 0.2, 0.08
	// lastNoise is the share of that dropout which is left at the end.
	lastNoise float32 = 0.2
	// labelDoubt keeps any stance or pair from being taken as quite certain.
	labelDoubt float32 = 0.005
)

// netTrust scales the steps of each family's features.
var netTrust = [sense.Families]float32{sense.Spelling: 1, sense.Letters: 0.8, sense.Topic: 1.5, sense.Shape: 1.5, sense.Field: 1.5, sense.Source: 1}

// netFit moves a network towards its examples.
type netFit struct {
	pass
	change, moment, square []float32
	// squares holds AdaGrad's sum for each row of vectors.
	squares []float32
	steps   int
}

func newNetFit(seed uint64) *netFit {
	f := &netFit{pass: pass{network: &network{dense: make([]float32, sense.DenseLen)}, dice: rand.New(rand.NewPCG(seed, 2))}}
	f.change, f.moment, f.square = make([]float32, sense.DenseLen), make([]float32, sense.DenseLen), make([]float32, sense.DenseLen)
	for _, start := range []struct {
		sense.Layer
		spread float64
	}{{sense.Detect, 0.08}, {sense.Combine, 0.1}, {sense.Judge, 0.05}, {sense.Digest, 0.05}, {sense.Relate, 0.15}, {sense.Conclude, 0.3}} {
		for i := start.At; i < start.End(); i++ {
			f.dense[i] = float32(start.spread * f.dice.NormFloat64())
		}
	}
	const rare = -4
	for k := range sense.Kinds {
		sense.Row(f.dense, sense.Judge, sense.Found)[k] = rare
	}
	return f
}

// addRow gives a feature a vector.
func (f *netFit) addRow(feature sense.Feature) int32 {
	var v vector
	for i := 0; i < len(v) && netTrust[feature.Family()] > 1; i++ { // The others start at nothing, which is what an untaught word has.
		v[i] = float32(0.15 * f.dice.NormFloat64())
	}
	f.features, f.vectors, f.squares = append(f.features, feature), append(f.vectors, v), append(f.squares, 0)
	return int32(len(f.features) - 1)
}

// round takes the examples once, in any order. The rates fall from one share of their full value to another.
func (f *netFit) round(examples []exercise, from, to float32) {
	for done, i := range f.dice.Perm(len(examples)) {
		share := from + (to-from)*float32(done)/float32(len(examples))
		f.noise = min(1, lastNoise+2.5*share)
		f.learn(&examples[i], f.change)
		f.stepVectors(share)
		if (done+1)%batch == 0 {
			f.stepDense(share)
		}
	}
}

func (f *netFit) stepVectors(share float32) {
	// damping keeps a rare feature's first steps small.
	const damping float32 = 0.02
	for at, rows := range f.kept {
		change := f.words[at][:]
		square := vek32.Dot(change, change) / sense.Dim
		for _, row := range rows {
			f.squares[row] += square
			v := f.vectors[row][:]
			vek32.MulNumber_Inplace(v, 1-vectorDecay*share/(1+f.squares[row]))
			addScaled(v, change, share*vectorRate*netTrust[f.features[row].Family()]/float32(math.Sqrt(float64(f.squares[row]+damping))))
		}
	}
}

func (f *netFit) stepDense(share float32) {
	const inertia, memory, warmUp, floor = 0.9, 0.995, 100, 1e-3
	f.steps++
	rate := denseRate * share * min(float32(f.steps)/warmUp, 1)
	for i, change := range f.change {
		if change == 0 && f.square[i] == 0 {
			continue
		}
		// The small terms keep these from becoming denormal, which is slow.
		f.moment[i] = inertia*f.moment[i] + (1-inertia)*change + 1e-20
		f.square[i] = memory*f.square[i] + (1-memory)*change*change + 1e-20
		f.dense[i] += rate * (f.moment[i]/(float32(math.Sqrt(float64(f.square[i])))+floor) - decay*f.dense[i])
	}
	clear(f.change)
}

// leastVector is the length under which a vector is left out, as saying nothing.
const leastVector = 0.06

// rounded returns the weights in integers.
func (n *network) rounded() *sense.NetworkWeights {
	round := func(value float32, bits int, most float64) float64 {
		return max(min(math.Round(math.Ldexp(float64(value), bits)), most), -most)
	}
	w := &sense.NetworkWeights{Dense: make([]int16, len(n.dense)), Vectors: map[sense.Feature][sense.Dim]int8{}}
	for i, value := range n.dense {
		w.Dense[i] = int16(round(value, sense.DenseBits, math.MaxInt16))
	}
	for row, v := range n.vectors {
		if vek32.Norm(v[:]) < leastVector {
			continue
		}
		var small [sense.Dim]int8
		for i, value := range v {
			small[i] = int8(round(value, sense.VectorBits, math.MaxInt8))
		}
		w.Vectors[n.features[row]] = small
	}
	return w
}
