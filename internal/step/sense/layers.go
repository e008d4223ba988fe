package sense

// The sizes of the network's layers.
const (
	// Dim is the length of a word's vector.
	Dim = Block
	// Memory is the length of what is kept of the words before a place, and of those after it.
	Memory = Block
	// Width is the number of detectors, which each look at every place.
	Width = 4 * Block
	// Aware is how many of them also see both memories.
	Aware = 2 * Block
	// Deep is the number of units that combine what the detectors found.
	Deep = Block
	// Found is the length of what the outputs are read from: the detectors, then those units.
	Found = Width + Deep
	// GistLen is the length of a Gist.
	GistLen = 32
	// PairUnits is the number of units that weigh a later message against a report.
	PairUnits = 2 * Block
)

// What a word brings to its place: the gates of the two memories, the news for them, its part of each detector,
// and how it leans on each output wherever it stands.
const (
	GatesAt     = 0
	NewsAt      = GatesAt + 2*Memory
	DetectorsAt = NewsAt + 2*Memory
	LeaningAt   = DetectorsAt + Width
	Brought     = LeaningAt + Block
)

// The network's outputs are the kinds, and then these. The stances, from Trouble to Warning, compete.
const (
	Trouble = len(Kinds) + iota
	Dispute
	Question
	Offer
	Chatter
	Warning
	Danger
	// Dying tells a danger that is a matter of minutes from one that can wait.
	Dying
	// Closes is for a message that ends a report of any trouble, as "resolved" does. Recants is for one that does so by taking it back.
	Closes
	Recants
	// MayPlead is for a danger, and also for a message that leaves a person in doubt whether there is one.
	MayPlead
	Outputs
)

// Layer is a matrix among the network's dense weights. It has a row for each input, and then its bias.
type Layer struct{ At, Inputs, Cols int }

// End is where the next layer starts.
func (l Layer) End() int { return l.At + (l.Inputs+1)*l.Cols }

// Row returns a row of l.
func Row[T any](dense []T, l Layer, row int) []T { return dense[l.At+row*l.Cols:][:l.Cols] }

// The layers, in the order in which a text passes them.
var (
	Bring   = Layer{0, Dim, Brought}
	Recall  = Layer{Bring.End(), 2 * Memory, Aware}
	Combine = Layer{Recall.End(), Width, Deep}
	Judge   = Layer{Combine.End(), Found, Block}
	Digest  = Layer{Judge.End(), Found, Block}
	// Compare takes a Gist and then a Pair's stress. Relate adds a row for each of its facts, and Conclude's first column is the answer.
	Compare  = Layer{Digest.End(), GistLen + Matches, PairUnits}
	Relate   = Layer{Compare.End(), Facts, PairUnits}
	Conclude = Layer{Relate.End(), PairUnits, Block}
	// DenseLen is the number of dense weights.
	DenseLen = Conclude.End()
)

// The fixed points: 1 is so many bits in a vector, in a dense weight, and in a unit's activity.
const (
	VectorBits   = 6
	DenseBits    = 10
	activityBits = 8
)

// packed is a layer as weigh takes it, by block of columns.
type packed struct {
	weights [][]pairs
	bias    []block
}

func pack(dense []int16, l Layer) packed {
	p := packed{make([][]pairs, l.Cols/Block), activities(Row(dense, l, l.Inputs))}
	for b := range p.weights {
		p.weights[b] = make([]pairs, l.Inputs/2)
		for input := range l.Inputs {
			for i, weight := range Row(dense, l, input)[b*Block:][:Block] {
				p.weights[b][input/2][i][input%2] = weight
			}
		}
	}
	return p
}

// activities returns what a row of weights adds when its input is 1.
func activities(row []int16) []block {
	const shift = DenseBits - activityBits
	blocks := make([]block, len(row)/Block)
	for i, weight := range row {
		blocks[i/Block][i%Block] = int16((int32(weight) + 1<<(shift-1)) >> shift)
	}
	return blocks
}

// addTo adds to out the layer's answer to in.
func (p *packed) addTo(out, in []block) {
	add(out[:len(p.bias)], p.bias)
	for b, weights := range p.weights {
		weigh(&out[b], in, weights)
	}
}

// Damping is what the sum of some places' leanings is divided by, in sixteenths. In a long text, many words that each say little would add up.
func Damping(places int) int32 { return int32(places) + 16 }
