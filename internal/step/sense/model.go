package sense

import (
	"crypto/sha256"
	_ "embed" // for the weights
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync"

	"crest/internal/step/gloss"
	"crest/internal/step/screen"
)

//go:embed network.bin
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
	hash.Write(screen.Builtin)
	hash.Write([]byte(groupsFile + fieldsFile + spellingsFile + amountsFile + thingsFile))
	for _, l := range gloss.All() {
		hash.Write([]byte(l.Source))
	}
	return hex.EncodeToString(hash.Sum(nil)[:6])
})

// Model is a trained network, and the words that it was taught. It never changes, and is safe for concurrent use.
type Model struct {
	words, vectors table
	dense, wording []byte

	bring, recall, combine, judge, digest, compare, conclude packed
	facts                                                    [Facts][]block
	signs
}

// Usage says how well a word is known.
type Usage uint8

const (
	// Familiar is a word of the languages that the model was taught.
	Familiar Usage = iota + 1
	// Everyday is one that was written as no name.
	Everyday
)

// Weights is a model as training makes it.
type Weights struct {
	Dense   []int16
	Wording [WordingRows][Worded]int8
	Words   map[Feature]Usage
	Vectors map[Feature][Dim]int8
}

// Encode returns the file form, in little-endian order: the dense weights, those of wording, the number of words,
// each word in order with its usage, and each feature in order with its vector.
func (w *Weights) Encode() []byte {
	data, _ := binary.Append(nil, binary.LittleEndian, w.Dense) // These types have a fixed size.
	data, _ = binary.Append(data, binary.LittleEndian, &w.Wording)
	return appendTable(appendTable(binary.LittleEndian.AppendUint32(data, uint32(len(w.Words))), w.Words), w.Vectors)
}

func appendTable[V any](data []byte, rows map[Feature]V) []byte {
	for _, f := range slices.Sorted(maps.Keys(rows)) {
		data, _ = binary.Append(binary.LittleEndian.AppendUint32(data, uint32(f)), binary.LittleEndian, rows[f])
	}
	return data
}

// table is searched where it lies in the file, so it takes no memory of its own.
type table struct {
	rows     []byte
	rowBytes int
}

const keyBytes = 4

// find returns the value of f, or nil.
func (t table) find(f Feature) []byte {
	key := func(i int) Feature { return Feature(binary.LittleEndian.Uint32(t.rows[i*t.rowBytes:])) }
	rows := len(t.rows) / t.rowBytes
	if i := sort.Search(rows, func(i int) bool { return key(i) >= f }); i < rows && key(i) == f {
		return t.rows[i*t.rowBytes:][keyBytes:t.rowBytes]
	}
	return nil
}

// rowsOf is the reverse of appendTable.
func rowsOf[V any](t table) map[Feature]V {
	rows := map[Feature]V{}
	for row := range slices.Chunk(t.rows, t.rowBytes) {
		var value V
		_, _ = binary.Decode(row[keyBytes:], binary.LittleEndian, &value) // Decode has checked the sizes.
		rows[Feature(binary.LittleEndian.Uint32(row))] = value
	}
	return rows
}

// Weights returns what m was decoded from, for training to go on from.
func (m *Model) Weights() *Weights {
	w := &Weights{Dense: make([]int16, DenseLen), Words: rowsOf[Usage](m.words), Vectors: rowsOf[[Dim]int8](m.vectors)}
	_, _ = binary.Decode(m.dense, binary.LittleEndian, w.Dense) // Decode has checked the sizes.
	_, _ = binary.Decode(m.wording, binary.LittleEndian, &w.Wording)
	return w
}

var errNoWeights = errors.New("not a file of weights")

// Decode reads what Weights.Encode wrote. The model keeps data.
func Decode(data []byte) (*Model, error) {
	const wordBytes, vectorBytes = keyBytes + 1, keyBytes + Dim
	dense := make([]int16, DenseLen)
	n, err := binary.Decode(data, binary.LittleEndian, dense)
	const wordingBytes = WordingRows * Worded
	if n += wordingBytes; err != nil || len(data) < n+4 {
		return nil, errNoWeights
	}
	words, tables := int64(binary.LittleEndian.Uint32(data[n:]))*wordBytes, data[n+4:]
	if rest := int64(len(tables)) - words; rest < 0 || rest%vectorBytes != 0 {
		return nil, errNoWeights
	}
	m := &Model{
		words: table{tables[:words], wordBytes}, vectors: table{tables[words:], vectorBytes}, dense: data[:n-wordingBytes], wording: data[n-wordingBytes : n], signs: newSigns(),
		bring: pack(dense, Bring), recall: pack(dense, Recall), combine: pack(dense, Combine), judge: pack(dense, Judge),
		digest: pack(dense, Digest), compare: pack(dense, Compare), conclude: pack(dense, Conclude),
	}
	for fact := range m.facts {
		m.facts[fact] = activities(Row(dense, Relate, fact))
	}
	return m, nil
}
