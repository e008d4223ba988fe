package train

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"crest/internal/step/sense"
)

type row [sense.Outputs]float32

// fit is a logistic regression by AdaGrad. Its rows are those of the features,
// and then one for each dimension of the word vectors.
type fit struct {
	features         []sense.Feature
	weights, squares []row
	dimensions       int
}

// sample is a part after dropout, with its vectors summed.
type sample struct {
	rows   []int32
	vector []float32
	sums   row
}

func (t *trainer) fit(seed uint64) *fit {
	f := &fit{features: t.features, dimensions: t.vectors.dimensions()}
	f.weights, f.squares = make([]row, len(t.features)+f.dimensions), make([]row, len(t.features)+f.dimensions)
	dice := rand.New(rand.NewPCG(seed, 2))
	var samples []sample
	mean, rounds := make([]row, len(f.weights)), 0
	for pass := range int(passes) {
		for done, i := range dice.Perm(len(t.examples)) {
			e := &t.examples[i]
			for len(samples) < len(e.parts) {
				samples = append(samples, sample{vector: make([]float32, f.dimensions)})
			}
			for n, p := range e.parts {
				f.draw(&samples[n], p, dice)
			}
			f.learn(e, samples[:len(e.parts)])
			if (done+1)%max(len(t.examples)/roundsPerPass, 1) != 0 {
				continue
			}
			if pass > 0 {
				rounds++
				f.addTo(mean, rounds)
			}
			f.shrink()
		}
	}
	f.weights = mean
	return f
}

// roundsPerPass is how often in a pass the weights are shrunk, and from the second pass on averaged.
const roundsPerPass = 8

// addTo makes the weights the last of the n that mean is the mean of.
func (f *fit) addTo(mean []row, n int) {
	for i := range mean {
		for o := range mean[i] {
			mean[i][o] += (f.weights[i][o] - mean[i][o]) / float32(n)
		}
	}
}

// shrink fades what the examples do not keep confirming.
func (f *fit) shrink() {
	for i := range f.weights {
		for o := range f.weights[i] {
			f.weights[i][o] *= float32(1 - fade)
		}
	}
}

func (f *fit) draw(s *sample, p part, dice *rand.Rand) {
	s.rows, s.sums = s.rows[:0], row{}
	clear(s.vector)
	for _, n := range p.rows {
		if f.features[n] == sense.Bias || dice.Float64() >= dropout {
			s.rows = append(s.rows, n)
			for o, w := range &f.weights[n] {
				s.sums[o] += w
			}
		}
	}
	for _, v := range p.vectors {
		if dice.Float64() >= dropout {
			for d, x := range v {
				s.vector[d] += x
			}
		}
	}
	if len(p.vectors) > 0 {
		f.addVector(&s.sums, s.vector, 1)
	}
}

func (f *fit) addVector(sums *row, vector []float32, scale float32) {
	for d, x := range vector {
		for o, w := range &f.weights[len(f.features)+d] {
			sums[o] += w * x * scale
		}
	}
}

// effective returns the weights of row n for a reader that drops no feature.
func (f *fit) effective(n int) *row {
	weights := f.weights[n]
	if f.features[n] != sense.Bias {
		for o := range weights {
			weights[o] *= float32(1 - dropout)
		}
	}
	return &weights
}

// learn takes one step on an example. The scores are those of sense.Model.Read.
func (f *fit) learn(e *example, parts []sample) {
	for rest := e.known; rest != 0; rest &= rest - 1 {
		o := bits.TrailingZeros64(rest)
		// The clauses' sum is of output o, and their best of output top.
		top, share := o+1, float32(1)
		if o < len(sense.Kinds) {
			top, share = o, 0.5
		}
		score, best := parts[0].sums[o], 1
		for i := 1; i < len(parts); i++ {
			if score += share * parts[i].sums[o]; parts[i].sums[top] > parts[best].sums[top] {
				best = i
			}
		}
		score += share * parts[best].sums[top]
		miss := float32(e.want>>o&1) - float32(1/(1+math.Exp(-float64(score))))
		if math.Abs(float64(miss)) < minError {
			continue
		}
		f.nudge(&parts[0], o, miss)
		for i := 1; i < len(parts); i++ {
			f.nudge(&parts[i], o, share*miss)
		}
		f.nudge(&parts[best], top, share*miss)
	}
}

func (f *fit) nudge(s *sample, output int, by float32) {
	judgement := min(output/len(sense.Kinds), 1)
	step := func(n int, by, trust float32) {
		f.squares[n][output] += by * by
		f.weights[n][output] += trust * float32(rate) * by / float32(math.Sqrt(float64(f.squares[n][output])+damping))
	}
	for _, n := range s.rows {
		step(int(n), by, trust[f.features[n].Family()][judgement])
	}
	for d, x := range s.vector {
		if x != 0 {
			step(len(f.features)+d, by*x, vectorTrust[judgement])
		}
	}
}
