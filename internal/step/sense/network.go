package sense

// Network gives a second opinion on a text. A word's vector is the sum of those of its spelling, its runs of letters and its groups.
// Detectors look at each word in its surroundings, and the answers are read from each detector's best place.
// It never changes, and is safe for concurrent use.
// lab/train has the same network in floats, and a test there holds the two together.
type Network struct {
	dense          []int16
	vectors        vectors
	combine, judge packed
	digest         packed
	// detecting holds the layer Detect by tap, with a row for each number of a vector.
	detecting [Taps]packed
	// marks holds the layer Marked, in units of activity.
	marks [Marks]detectors
	// name stands for every word of a name, and the rest stand between the parts of a text.
	name, pause, question, tags, source *Word
}

func newNetwork(dense []int16, v vectors) *Network {
	n := &Network{dense: dense, vectors: v, combine: pack(dense, Combine), judge: pack(dense, Judge), digest: pack(dense, Digest)}
	for tap := range n.detecting {
		turned := make([]int16, (Dim+1)*Width) // Its bias is zero.
		for detector := range Width {
			for i, weight := range Row(dense, Detect, detector)[tap*Dim:][:Dim] {
				turned[i*Width+detector] = weight
			}
		}
		n.detecting[tap] = pack(turned, Layer{0, Dim + 1, Width})
	}
	for mark := range n.marks {
		for i, weight := range Row(dense, Marked, mark) {
			n.marks[mark].set(i, max(min(int64(weight)>>(DenseBits-activityBits), mostTap/3), -mostTap/3))
		}
	}
	n.name, n.pause, n.question, n.tags, n.source = sign("name"), sign("pause"), sign("question"), sign("tags"), sign("source")
	return n
}

// detectors holds a number for each detector, four to a word: the sum of each number times 1<<(16*lane).
// So one addition adds four, and a negative number borrows from the next lane until raise is added.
type detectors [Width / 4]uint64

const (
	laneBits  = 16
	everyLane = 0x0001_0001_0001_0001
	// raise makes every lane positive, and is also the top bit of each.
	raise = everyLane << (laneBits - 1)
	// mostTap bounds what one word adds to a detector, and a third of it what a mark adds, so that the sums stay in their lanes.
	mostTap = 6 << activityBits
)

func (d *detectors) set(i int, value int64) {
	d[i/4] += uint64(max(min(value, mostTap), -mostTap)) << (laneBits * (i % 4))
}

func (d *detectors) add(other *detectors) {
	for i := range d {
		d[i] += other[i]
	}
}

// taps is what a word adds to the detectors in each way that they see it.
type taps [Taps]detectors

var noTaps taps

func (n *Network) tapsOf(w *Word) *taps {
	if w == Unspelt { // which all networks share
		return &noTaps
	}
	if known := w.taps.Load(); known != nil {
		return known
	}
	var vector [Dim]int32
	for _, f := range w.NetworkFeatures() {
		for i, value := range n.vectors.find(f) {
			vector[i] += int32(int8(value))
		}
	}
	t := &noTaps
	if vector != [Dim]int32{} {
		t = new(taps)
		for tap := range t {
			var sums [Width]int32
			n.detecting[tap].apply(vector[:], sums[:], VectorBits+DenseBits-activityBits)
			for i, sum := range &sums {
				t[tap].set(i, int64(sum))
			}
		}
	}
	w.taps.Store(t)
	return t
}

// MeanOver is what the sum over some words is divided by, in quarters. It is more than their number,
// so that one word of a short text does not weigh ten times what it does in a long one.
func MeanOver(words int) int { return words + 3 }

// meanOf returns the mean of one tap over some words.
func meanOf(words []*taps, tap Tap) (mean detectors) {
	const fitInALane, alternate, scaleBits = 16, 0x0000_ffff_0000_ffff, 13
	// Each half holds two lanes of 32 bits, each raised by mostTap for every word.
	var even, odd detectors
	for from := 0; from < len(words); from += fitInALane {
		var sum detectors
		some := words[from:min(from+fitInALane, len(words))]
		for _, word := range some {
			sum.add(&word[tap])
		}
		for i, value := range &sum {
			value += uint64(len(some)) * mostTap * everyLane
			even[i], odd[i] = even[i]+value&alternate, odd[i]+value>>laneBits&alternate
		}
	}
	scale := uint64(4<<scaleBits) / uint64(MeanOver(len(words)))
	raised := uint64(len(words)) * mostTap * scale >> scaleBits * everyLane
	for i := range mean {
		mean[i] = even[i]*scale>>scaleBits&alternate + odd[i]*scale>>scaleBits&alternate<<laneBits - raised
	}
	return mean
}

// detect returns each detector's highest activity over the places of t.
func (n *Network) detect(t *Text) (best detectors) {
	words := t.taps[:0]
	for i := range t.Places {
		words = append(words, n.tapsOf(t.Places[i].Word))
	}
	t.taps = append(words, &noTaps)
	inText := meanOf(words, InText)
	inText.add(&n.marks[Everywhere])
	previous := &noTaps
	for from, to := 0, 0; from < len(words); from = to {
		to = t.EndOfClause(from)
		around := meanOf(words[from:to], InClause)
		around.add(&inText)
		var earlier detectors
		for at := from; at < to; at++ {
			sum, self, next := around, words[at], t.taps[at+1]
			for _, mark := range t.MarksAt(at) {
				sum.add(&n.marks[mark])
			}
			for i := range sum {
				best[i] = highest(best[i], sum[i]+previous[Previous][i]+self[Self][i]+next[Next][i]+earlier[i])
				// A quarter of it fades at each word.
				earlier[i] += self[Earlier][i] - ((earlier[i]+raise)>>2&(0x3fff*everyLane) - raise>>2)
			}
			previous = self
		}
	}
	return best
}

// highest returns the greater of each lane. Those of best are not negative, and nor are the result's.
func highest(best, sum uint64) uint64 {
	sum += raise
	positive := sum & raise
	sum &= positive - positive>>(laneBits-1)
	greater := ((sum | raise) - best) & raise
	return best ^ (best^sum)&(greater-greater>>(laneBits-1))
}

// packed is a layer with two columns to a word, in lanes of 32 bits.
type packed [][]int64

func pack(dense []int16, l Layer) packed {
	rows, words := make(packed, l.Rows), make([]int64, l.Rows*l.Cols/2)
	for r := range rows {
		rows[r] = words[r*l.Cols/2:][:l.Cols/2]
		for c, weight := range Row(dense, l, r) {
			rows[r][c/2] += int64(weight) << (32 * (c % 2))
		}
	}
	return rows
}

// apply fills out, which has room for each column, with the layer's answer to in, less some low bits.
func (p packed) apply(in, out []int32, shift uint) {
	var room [Width / 2]int64
	sums := room[:len(out)/2]
	for i, bias := range p[len(in)] {
		sums[i] = bias << activityBits
	}
	// Most inputs are zero. The others are listed with no branch, and taken four at a time.
	var rows [Found + 4]uint8
	var by [Found + 4]int64
	n := 0
	for r, activity := range in {
		rows[n], by[n] = uint8(r), int64(activity)
		n += int(uint32(activity|-activity) >> 31)
	}
	by[n] = 0
	for at := 0; at < n; at += 4 {
		a, b, c, d := p[rows[at]][:len(sums)], p[rows[at+1]][:len(sums)], p[rows[at+2]][:len(sums)], p[rows[at+3]][:len(sums)]
		byA, byB, byC, byD := by[at], by[at+1], by[at+2], by[at+3]
		for i := range sums {
			sums[i] += a[i]*byA + b[i]*byB + c[i]*byC + d[i]*byD
		}
	}
	half := int32(1) << (shift - 1)
	for i, sum := range sums {
		out[2*i], out[2*i+1] = (int32(sum)+half)>>shift, (int32((sum+1<<31)>>32)+half)>>shift
	}
}

// Score returns the network's outputs for t, in Units. It leaves in t what Gist needs.
func (n *Network) Score(t *Text) (scores [Answers]int32) {
	n.Lay(t)
	for i, four := range n.detect(t) {
		for lane := range 4 {
			t.found[4*i+lane] = int32(uint16(four >> (laneBits * lane)))
		}
	}
	n.combine.apply(t.found[:Width], t.found[Width:], DenseBits)
	for i := Width; i < Found; i++ {
		t.found[i] = max(t.found[i], 0)
	}
	n.judge.apply(t.found[:], scores[:], DenseBits)
	for i := range scores {
		scores[i] = scores[i] * Unit >> activityBits
	}
	return scores
}
