package train

import (
	"math"
	"math/bits"
	"math/rand/v2"

	"crest/internal/step/sense"
)

type row [sense.Outputs]float32

// fit is a logistic regression by AdaGrad. It has a row for each feature.
type fit struct {
	features         []sense.Feature
	weights, squares []row
}

// sample is a part after dropout.
type sample struct {
	rows []int32
	sums row
}

func (t *trainer) fit(seed uint64) *fit {
	f := &fit{features: t.features}
	f.weights, f.squares = make([]row, len(t.features)), make([]row, len(t.features))
	dice := rand.New(rand.NewPCG(seed, 2))
	var samples []sample
	mean, rounds := make([]row, len(f.weights)), 0
	for pass := range passes {
		for done, i := range dice.Perm(len(t.examples)) {
			e := &t.examples[i]
			for len(samples) < len(e.parts) {
				samples = append(samples, sample{})
			}
			var hidden [sense.Families]bool
			for family := range hidden {
				hidden[family] = pass < earlyPasses && dice.Float64() < familyDropout
			}
			for n, p := range e.parts {
				f.draw(&samples[n], p, e.known&uint64(anyKind) != 0, &hidden, dice)
			}
			f.learn(e, samples[:len(e.parts)])
			if (done+1)%max(len(t.examples)/roundsPerPass, 1) != 0 {
				continue
			}
			if pass >= earlyPasses {
				rounds++
				f.addTo(mean, rounds)
			}
			f.shrink()
		}
	}
	f.weights = mean
	return f
}

// roundsPerPass is how often in a pass the weights are shrunk, and after the early passes averaged.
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

// draw sums the kinds only if it is asked to.
func (f *fit) draw(s *sample, part []int32, kinds bool, hidden *[sense.Families]bool, dice *rand.Rand) {
	s.rows, s.sums = s.rows[:0], row{}
	for _, n := range part {
		if feature := f.features[n]; feature == sense.Bias || !hidden[feature.Family()] && dice.Float64() >= dropout {
			s.rows = append(s.rows, n)
			from := sense.Trouble
			if kinds && trust[feature.Family()][0] > 0 {
				from = 0
			}
			sums := s.sums[from:]
			for o, w := range f.weights[n][from:] {
				sums[o] += w
			}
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
// The stances compete, and each other output stands by itself.
func (f *fit) learn(e *example, parts []sample) {
	var odds [sense.Outputs]float64
	var best [sense.Outputs]int
	stances := 0.0
	for rest := e.known; rest != 0; rest &= rest - 1 {
		o := bits.TrailingZeros64(rest)
		top, share := e.pooling(o)
		score := parts[0].sums[o]
		best[o] = 1
		for i := 1; i < len(parts); i++ {
			if score += share * parts[i].sums[o]; parts[i].sums[top] > parts[best[o]].sums[top] {
				best[o] = i
			}
		}
		if odds[o] = math.Exp(float64(score + share*parts[best[o]].sums[top])); isStance(o) {
			stances += odds[o]
		}
	}
	for rest := e.known; rest != 0; rest &= rest - 1 {
		o := bits.TrailingZeros64(rest)
		chance := odds[o] / (1 + odds[o])
		if isStance(o) {
			chance = odds[o] / stances
		}
		miss := float64(e.want>>o&1) - chance
		if math.Abs(miss) < minError {
			continue
		}
		top, share := e.pooling(o)
		f.nudge(&parts[0], o, float32(miss))
		for i := 1; i < len(parts); i++ {
			f.nudge(&parts[i], o, share*float32(miss))
		}
		f.nudge(&parts[best[o]], top, share*float32(miss))
	}
}

func isStance(output int) bool { return sense.Trouble <= output && output <= sense.Warning }

// pooling returns the output whose best clause is added to the clauses' sum of
// output o, and the share of each that counts.
func (e *example) pooling(o int) (top int, share float32) {
	if o < len(sense.Kinds) || o == sense.Dying {
		return o, e.emphasis / 2
	}
	return o + 1, 1
}

func (f *fit) nudge(s *sample, output int, by float32) {
	judgement := min(output/len(sense.Kinds), 1)
	for _, n := range s.rows {
		if trust := trust[f.features[n].Family()][judgement]; trust > 0 {
			f.squares[n][output] += by * by
			f.weights[n][output] += trust * by * float32(rate/math.Sqrt(float64(f.squares[n][output])+damping))
		}
	}
}
