package train

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"crest/internal/step/sense"
)

// This file tries a network beside the linear model: each feature has a vector, a clause's
// vectors are summed, and the greatest of each unit over the clauses goes through a ReLU to the outputs.

const units = 32

type vector [units]float32

type network struct {
	vectors []vector
	squares []float32
	out     [sense.Outputs]vector
	outSq   [sense.Outputs]float32
	// active holds the last example's units, and from the clause that gave each.
	active, blame vector
	from          [units]int
}

func newNetwork(rows int, dice *rand.Rand) *network {
	n := &network{vectors: make([]vector, rows), squares: make([]float32, rows)}
	for i := range n.vectors {
		for u := range units {
			n.vectors[i][u] = float32(dice.NormFloat64() * 0.01)
		}
	}
	for o := range n.out {
		for u := range units {
			n.out[o][u] = float32(dice.NormFloat64() * 0.3)
		}
	}
	return n
}

// forward adds the network's outputs to the sums of the whole text.
func (n *network) forward(parts []sample) {
	var whole vector
	n.active, n.blame = vector{}, vector{}
	for i := range parts {
		sum := whole
		for _, row := range parts[i].rows {
			for u, x := range &n.vectors[row] {
				sum[u] += x
			}
		}
		if i == 0 {
			whole = sum
			continue
		}
		for u, x := range sum {
			if x > n.active[u] {
				n.active[u], n.from[u] = x, i
			}
		}
	}
	for o := range n.out {
		for u, x := range &n.active {
			parts[0].sums[o] += x * n.out[o][u]
		}
	}
}

func (n *network) missed(output int, by float32) {
	n.outSq[output] += by * by
	step := by * float32(0.1/math.Sqrt(float64(n.outSq[output])+damping))
	for u, x := range n.active {
		if x > 0 {
			n.blame[u] += by * n.out[output][u]
			n.out[output][u] += step * x
		}
	}
}

func (n *network) backward(parts []sample) {
	for i := range parts {
		blame, square := n.blame, float32(0)
		for u := range blame {
			if i > 0 && n.from[u] != i {
				blame[u] = 0
			}
			square += blame[u] * blame[u]
		}
		for _, row := range parts[i].rows {
			if square == 0 {
				break
			}
			n.squares[row] += square
			step := float32(0.2 / math.Sqrt(float64(n.squares[row])+4*damping))
			for u, x := range blame {
				n.vectors[row][u] += step * x
			}
		}
	}
}

// Compare trains one model of a design, "linear", "network" or "both", and scores it with no rules around it.
func Compare(design string, corpus, public, heldOut []Message) (string, error) {
	c, err := newCourse(corpus, public)
	if err != nil {
		return "", err
	}
	t, err := c.gather(1, heldOut)
	if err != nil {
		return "", err
	}
	tests := t.examples[:len(heldOut)]
	t.examples = t.examples[len(heldOut):]
	f := t.fitAs(1, design)
	var stance, kind Share
	type scored struct {
		score  float32
		danger bool
	}
	var calls []scored
	for _, e := range tests {
		scores := f.scores(&e)
		best := func(from, to, step int) (top int) {
			top = from
			for o := from; o < to; o += step {
				if scores[o] > scores[top] {
					top = o
				}
			}
			return top
		}
		trouble := e.want>>sense.Trouble&1 == 1
		if stance.add(best(sense.Trouble, sense.Danger, 2) == sense.Trouble == trouble); trouble && e.want&uint64(anyKind) != 0 {
			kind.add(e.want>>best(0, len(sense.Kinds), 1)&1 == 1)
		}
		if e.known>>sense.Danger&1 == 1 {
			calls = append(calls, scored{scores[sense.Danger], e.want>>sense.Danger&1 == 1})
		}
	}
	slices.SortFunc(calls, func(a, b scored) int { return cmp.Compare(b.score, a.score) })
	var heard Share
	wrong := 0
	for _, call := range calls {
		if call.danger {
			heard.add(wrong < 100)
		} else {
			wrong++
		}
	}
	return fmt.Sprintf("%s: trouble or not %v, best kind %v, dangers heard at 100 false calls %v", design, stance, kind, heard), nil
}

// scores returns the mean of several draws, as training saw them.
func (f *fit) scores(e *example) (scores row) {
	dice, parts := rand.New(rand.NewPCG(1, 1)), make([]sample, len(e.parts))
	for range 40 {
		for n, p := range e.parts {
			f.draw(&parts[n], p, true, new([sense.Families]bool), dice)
		}
		if f.network != nil {
			f.network.forward(parts)
		}
		for o := range sense.Dying {
			top, share := e.pooling(o)
			best := parts[1].sums[top]
			for _, p := range parts[1:] {
				scores[o], best = scores[o]+share*p.sums[o], max(best, p.sums[top])
			}
			scores[o] += parts[0].sums[o] + share*best
		}
	}
	return scores
}
