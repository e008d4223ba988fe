package sense

import "slices"

// A word's vector is the sum of those of its spelling, its runs of letters and its groups. Two memories run through the text,
// one from each end, and each word decides how much of them it replaces. Detectors look at each word between its
// memories, and the answers are read from each detector's best place.
// lab/train has the same network in floats, and a test there holds the two together.

// brought is what a word or a mark brings to its place. It is worked out once for each.
type brought [Brought / Block]block

// memories holds what is kept of the places before one, and of those after it.
type memories [2 * Memory / Block]block

// nothing is what an untaught word brings, and the floor of every unit's activity.
var nothing brought

func (m *Model) broughtBy(w *Word) *brought {
	if known := w.brought.Load(); known != nil {
		return known
	}
	var vector [Dim / Block]block
	for _, f := range w.Features() {
		for i, value := range m.vectors.find(f) {
			vector[i/Block][i%Block] += int16(int8(value)) << (activityBits - VectorBits)
		}
	}
	b := &nothing
	if vector != [len(vector)]block{} {
		b = new(brought)
		for i, weights := range m.bring.weights {
			weigh(&b[i], vector[:], weights)
		}
	}
	w.brought.Store(b)
	return b
}

// detect leaves in t.found each detector's highest activity over the places of t.
func (m *Model) detect(t *Text) {
	const each = Memory / Block
	n := len(t.Places)
	t.sums, t.memories = slices.Grow(t.sums[:0], n)[:n], slices.Grow(t.memories[:0], n)[:n]
	for at := range t.Places {
		t.sums[at] = *m.broughtBy(t.Places[at].Word)
		add(t.sums[at][:], m.bring.bias)
		for _, mark := range t.MarksAt(at) {
			add(t.sums[at][:], m.broughtBy(mark)[:])
		}
	}
	pass := func(b, from, to int) {
		blend(&t.memories[to][b], &t.memories[from][b], &t.sums[from][GatesAt/Block+b], &t.sums[from][NewsAt/Block+b])
	}
	for b := range each {
		t.memories[0][b], t.memories[n-1][each+b] = block{}, block{}
		for at := 1; at < n; at++ {
			pass(b, at-1, at)
			pass(each+b, n-at, n-at-1)
		}
	}
	clear(t.found[:])
	for at := range t.sums {
		detectors := t.sums[at][DetectorsAt/Block:]
		m.recall.addTo(detectors, t.memories[at][:])
		keepHighest(t.found[:Width/Block], detectors)
	}
}

// Score returns the model's outputs for t, in Units. It leaves in t what Gist and Stress need.
func (m *Model) Score(t *Text) (scores [Outputs]int32) {
	m.Lay(t)
	m.detect(t)
	deep := t.found[Width/Block:]
	m.combine.addTo(deep, t.found[:])
	keepHighest(deep, nothing[:])
	var out [1]block
	m.judge.addTo(out[:], t.found[:])
	var leaning [1]block
	for at := range t.sums {
		add(leaning[:], t.sums[at][LeaningAt/Block:])
	}
	for o := range scores {
		scores[o] = int32(out[0][o]) + 16*int32(leaning[0][o])/Damping(len(t.sums))
	}
	m.weighWording(t, (*[Worded]int32)(scores[Trouble:]))
	return scores
}
