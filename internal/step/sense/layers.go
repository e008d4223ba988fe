package sense

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sort"
)

// The sizes of the network's layers.
const (
	// Dim is the length of a word's vector.
	Dim = 48
	// Width is the number of detectors, which each look at every word in its surroundings.
	Width = 128
	// Deep is the number of units that combine what the detectors found.
	Deep = 64
	// Found is the length of what the outputs are read from: the detectors, then those units.
	Found = Width + Deep
	// GistLen is the length of a Gist.
	GistLen = 24
)

// The network's outputs are the kinds, the stances, which compete, and then these. Their number must be even.
const (
	FirstStance = len(Kinds)
	// SaysDanger and SaysDying are as Danger and Dying.
	SaysDanger = FirstStance + len(Stances)
	SaysDying  = SaysDanger + 1
	// Recants tells the taking back of a message from news that its trouble is over.
	Recants = SaysDying + 1
	Answers = Recants + 1
)

// Stances lists the linear model's output for each of the network's stances.
var Stances = [...]int{Trouble, Dispute, Question, Offer, Chatter, Warning}

// Tap is a way in which a detector sees a word.
type Tap int

// A detector sees the word that it is at, its neighbours, the earlier words of its clause
// with the nearest counting most, and the means of the clause and of the text.
const (
	Previous Tap = iota
	Self
	Next
	Earlier
	InClause
	InText
	Taps
)

// Layer is a matrix among the network's dense weights.
type Layer struct{ At, Rows, Cols int }

// End is where the next layer starts.
func (l Layer) End() int { return l.At + l.Rows*l.Cols }

// Row returns a row of l.
func Row[T any](dense []T, l Layer, row int) []T { return dense[l.At+row*l.Cols:][:l.Cols] }

// The layers. In Combine, Judge and Digest, each row is an input's and the last is the bias.
var (
	// Detect has a row for each detector: a vector for each Tap.
	Detect = Layer{0, Width, int(Taps) * Dim}
	// Marked has a row for each Mark, which it adds to the detectors at its word.
	Marked  = Layer{Detect.End(), int(Marks), Width}
	Combine = Layer{Marked.End(), Width + 1, Deep}
	Judge   = Layer{Combine.End(), Found + 1, Answers}
	Digest  = Layer{Judge.End(), Found + 1, GistLen}
	// Relate has a row for each Fact, which it adds to a Gist. Conclude weighs the sum, and ends with a bias.
	Relate   = Layer{Digest.End(), int(Facts), GistLen}
	Conclude = Layer{Relate.End(), 1, GistLen + 1}
	// DenseLen is the number of dense weights.
	DenseLen = Conclude.End()
)

// The fixed points: 1 is so many bits in a vector, in a dense weight, and in a unit's activity.
const (
	VectorBits   = 6
	DenseBits    = 10
	activityBits = 8
)

// NetworkWeights is a network as training makes it.
type NetworkWeights struct {
	Dense   []int16
	Vectors map[Feature][Dim]int8
}

// Encode returns the file form, in little-endian order: the dense weights, and then each feature in order with its vector.
func (w *NetworkWeights) Encode() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, w.Dense) // These types have a fixed size.
	for _, f := range slices.Sorted(maps.Keys(w.Vectors)) {
		data, _ = binary.Append(binary.LittleEndian.AppendUint32(data, uint32(f)), binary.LittleEndian, w.Vectors[f])
	}
	return data
}

// vectors is searched where it lies in the file, so it takes no memory of its own.
type vectors []byte

const keyBytes, rowBytes = 4, 4 + Dim

// find returns the vector of f, or nil.
func (v vectors) find(f Feature) []byte {
	key := func(i int) Feature { return Feature(binary.LittleEndian.Uint32(v[i*rowBytes:])) }
	rows := len(v) / rowBytes
	if i := sort.Search(rows, func(i int) bool { return key(i) >= f }); i < rows && key(i) == f {
		return v[i*rowBytes:][keyBytes:rowBytes]
	}
	return nil
}

// DecodeNetwork reads what NetworkWeights.Encode wrote. The network keeps data.
func DecodeNetwork(data []byte) (*Network, error) {
	dense := make([]int16, DenseLen)
	n, err := binary.Decode(data, binary.LittleEndian, dense)
	if err != nil || (len(data)-n)%rowBytes != 0 {
		return nil, errors.New("not a file of a network's weights")
	}
	return newNetwork(dense, data[n:]), nil
}
