package train

import (
	"math"
	"math/rand/v2"

	"github.com/viterin/vek/vek32"

	"crest/internal/step/sense"
)

// The settings of fitting. journal/reader-as-a-network.md has what each is worth.
var (
	batch = int(knob("batch", 64))
	// denseRate is Adam's, and vectorRate AdaGrad's. Both fall to nothing by the end.
	denseRate, vectorRate = knob("dr", 0.003), knob("vr", 0.15)
	// decay draws the dense weights to zero, and vectorDecay a vector each time that it is used.
	decay, vectorDecay = knob("decay", 0.05), knob("vdecay", 0.0005)
	// Dropout keeps the network from relying on any one feature, on a word's spelling, on the lexicon or on a unit.
	featureDropout, spellingDropout, lexiconDropout, unitDropout = knob("fd", 0.25), knob("sd", 0.2), knob("ld", 0.2), knob("ud", 0.08)
	wordDropout = knob("wd", 0.05)
	// No label is taken as quite certain.
	stanceDoubt, pairDoubt = knob("doubt", 0.005), knob("pdoubt", 0.005)
	pairWeight             = knob("pw", 1)
)

// trust scales the steps of each family's features. One with little is leaned on only where the others fall short.
var trust = [sense.Families]float32{sense.Spelling: knob("ts", 1), sense.Letters: knob("tl", 0.8), sense.Topic: knob("tt", 1.5), sense.Shape: knob("tt", 1.5), sense.Field: knob("tt", 1.5), sense.Source: knob("ts", 1)}

// fit moves a network towards its examples.
type fit struct {
	pass
	change, moment, square []float32
	// squares holds AdaGrad's sum for each row of vectors.
	squares []float32
	steps   int
}

func newFit(seed uint64) *fit {
	f := &fit{pass: pass{network: &network{dense: make([]float32, sense.DenseLen)}, dice: rand.New(rand.NewPCG(seed, 2))}}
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
func (f *fit) addRow(feature sense.Feature) int32 {
	var v vector
	for i := 0; i < len(v) && trust[feature.Family()] > 1; i++ { // The others start at nothing, which is what an untaught word has.
		v[i] = float32(0.15 * f.dice.NormFloat64())
	}
	f.features, f.vectors, f.squares = append(f.features, feature), append(f.vectors, v), append(f.squares, 0)
	return int32(len(f.features) - 1)
}

// round takes the examples once, in any order. The rates fall from one share of their full value to another.
func (f *fit) round(examples []example, from, to float32) {
	for done, i := range f.dice.Perm(len(examples)) {
		share := from + (to-from)*float32(done)/float32(len(examples))
		f.learn(&examples[i], f.change)
		f.stepVectors(share)
		if (done+1)%batch == 0 {
			f.stepDense(share)
		}
	}
}

func (f *fit) stepVectors(share float32) {
	// damping keeps a rare feature's first steps small.
	damping := knobDamping
	for at, rows := range f.kept {
		change := f.words[at][:]
		square := vek32.Dot(change, change) / sense.Dim
		for _, row := range rows {
			f.squares[row] += square
			v := f.vectors[row][:]
			vek32.MulNumber_Inplace(v, 1-vectorDecay*share/(1+f.squares[row]))
			addScaled(v, change, share*vectorRate*trust[f.features[row].Family()]/float32(math.Sqrt(float64(f.squares[row]+damping))))
		}
	}
}

var knobDamping = knob("damp", 0.02)

func (f *fit) stepDense(share float32) {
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
func (n *network) rounded() *sense.Weights {
	round := func(value float32, bits int, most float64) float64 {
		return max(min(math.Round(math.Ldexp(float64(value), bits)), most), -most)
	}
	w := &sense.Weights{Dense: make([]int16, len(n.dense)), Vectors: map[sense.Feature][sense.Dim]int8{}}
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
