package sense

import (
	"crypto/sha256"
	_ "embed" // for the weights
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"sort"
	"sync"

	"crest/internal/step/gloss"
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
	Judge   = Layer{Combine.End(), Found + 1, Outputs}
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

// Weights is a model as training makes it.
type Weights struct {
	Dense   []int16
	Vectors map[Feature][Dim]int8
	// Familiar holds the words of English and Spanish that were taught. It is true of those that were written as no name.
	Familiar map[Feature]bool
}

// Encode returns the file form, in little-endian order: the number of vectors, the dense weights, each
// feature in order with its vector, and each familiar word in order with a byte that is 1 for a common one.
func (w *Weights) Encode() []byte {
	data := binary.LittleEndian.AppendUint32(nil, uint32(len(w.Vectors)))
	dense := make([]int16, DenseLen)
	copy(dense, w.Dense)
	data, _ = binary.Append(data, binary.LittleEndian, dense) // These types have a fixed size.
	return appendTable(appendTable(data, w.Vectors), w.Familiar)
}

func appendTable[V any](data []byte, values map[Feature]V) []byte {
	keys := make([]Feature, 0, len(values))
	for f := range values {
		keys = append(keys, f)
	}
	slices.Sort(keys)
	for _, f := range keys {
		data, _ = binary.Append(binary.LittleEndian.AppendUint32(data, uint32(f)), binary.LittleEndian, values[f])
	}
	return data
}

// table is searched where it lies in the file, so it takes no memory of its own.
type table struct {
	data     []byte
	rowBytes int
}

const keyBytes = 4

// find returns the value of f, or nil.
func (t table) find(f Feature) []byte {
	key := func(i int) Feature { return Feature(binary.LittleEndian.Uint32(t.data[i*t.rowBytes:])) }
	rows := len(t.data) / t.rowBytes
	if i := sort.Search(rows, func(i int) bool { return key(i) >= f }); i < rows && key(i) == f {
		return t.data[i*t.rowBytes:][keyBytes:t.rowBytes]
	}
	return nil
}

// Decode reads what Encode wrote. The model keeps data.
func Decode(data []byte) (*Model, error) {
	dense := make([]int16, DenseLen)
	_, err := binary.Decode(data[min(keyBytes, len(data)):], binary.LittleEndian, dense)
	if err != nil {
		return nil, errNoWeights
	}
	tables, vectorBytes := data[keyBytes+2*DenseLen:], int64(binary.LittleEndian.Uint32(data))*(keyBytes+Dim)
	if rest := int64(len(tables)) - vectorBytes; rest < 0 || rest%(keyBytes+1) != 0 {
		return nil, errNoWeights
	}
	return newModel(dense, table{tables[:vectorBytes], keyBytes + Dim}, table{tables[vectorBytes:], keyBytes + 1}), nil
}

var errNoWeights = errors.New("not a file of weights")

//go:embed weights.bin
var builtinWeights []byte

// Builtin returns the model that crest ships.
var Builtin = sync.OnceValue(func() *Model {
	m, err := Decode(builtinWeights)
	if err != nil {
		panic("the built-in weights are wrong: " + err.Error())
	}
	return m
})

// Version names the built-in model's weights and lists of words. Programs with
// different versions may read a report differently.
var Version = sync.OnceValue(func() string {
	hash := sha256.New()
	hash.Write(builtinWeights)
	hash.Write([]byte(groupsFile + fieldsFile + spellingsFile + amountsFile))
	for _, l := range gloss.All() {
		hash.Write([]byte(l.Source))
	}
	return hex.EncodeToString(hash.Sum(nil)[:6])
})
