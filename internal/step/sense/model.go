package sense

import (
	"crypto/sha256"
	_ "embed" // for the weights
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"crest/internal/base/wire"
)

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

// Version names the built-in model's weights, groups and fields. Programs with
// different versions may read a report differently.
var Version = sync.OnceValue(func() string {
	hash := sha256.New()
	hash.Write(builtinWeights)
	hash.Write([]byte(groupsFile + fieldsFile))
	return hex.EncodeToString(hash.Sum(nil)[:6])
})

// Weight is what a feature adds to one output.
type Weight struct {
	Output uint8
	Value  int16
}

// Model holds the weights of each feature. It never changes, and is safe for concurrent use.
type Model struct {
	// slots is a hash table with linear probing, at most half full.
	slots   []slot
	weights []Weight
	bias    sums
}

// slot holds a feature, and the start and length of its weights.
type slot struct {
	feature Feature
	span    uint32
}

const lengthBits = 6

func (m *Model) spanOf(f Feature) uint32 {
	mask := uint32(len(m.slots) - 1)
	for i := uint32(f) & mask; ; i = (i + 1) & mask {
		if s := m.slots[i]; s.feature == f || s.span == 0 {
			return s.span
		}
	}
}

func (m *Model) weightsAt(span uint32) []Weight {
	return m.weights[span>>lengthBits:][:span&(1<<lengthBits-1)]
}

func (m *Model) weightsOf(f Feature) []Weight { return m.weightsAt(m.spanOf(f)) }

// add adds the weights of some features to s. The tables are larger than a processor's
// cache, so each is first touched in a loop with no branches, whose misses overlap.
func (m *Model) add(s *sums, features []Feature) {
	var spans [128]uint32
	for batch := range slices.Chunk(features, len(spans)) {
		mask, touched := uint32(len(m.slots)-1), uint32(0)
		for _, f := range batch {
			touched += m.slots[uint32(f)&mask].span
		}
		for i, f := range batch {
			spans[i] = m.spanOf(f)
		}
		for _, span := range spans[:len(batch)] {
			touched += uint32(m.weights[span>>lengthBits].Output)
		}
		runtime.KeepAlive(touched)
		for _, span := range spans[:len(batch)] {
			s.add(m.weightsAt(span))
		}
	}
}

// Encode returns the file form of a model: for each feature in order, varints of
// its distance from the last and of its number of weights, then each weight as a
// byte and a zigzag varint.
func Encode(weights map[Feature][]Weight) []byte {
	var w wire.Writer
	var last Feature
	w.Len(len(weights))
	for _, f := range slices.Sorted(maps.Keys(weights)) {
		w.Uint(uint64(f - last))
		w.Len(len(weights[f]))
		for _, weight := range weights[f] {
			w.Byte(weight.Output)
			w.Int(int64(weight.Value))
		}
		last = f
	}
	return w
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*Model, error) {
	r := wire.NewReader(data)
	n := r.UintUpTo(uint64(len(data)))
	m := &Model{slots: make([]slot, 2<<bits.Len64(n)), weights: make([]Weight, 0, len(data)/2)}
	mask := uint32(len(m.slots) - 1)
	var f Feature
	for ; n > 0 && r.Err() == nil; n-- {
		f += Feature(r.UintUpTo(math.MaxUint32))
		start, length := len(m.weights), r.UintUpTo(uint64(Outputs))
		for range length {
			m.weights = append(m.weights, Weight{uint8(r.UintUpTo(uint64(Outputs - 1))), int16(r.Int())})
		}
		i := uint32(f) & mask
		for m.slots[i].span != 0 {
			i = (i + 1) & mask
		}
		m.slots[i] = slot{f, uint32(start)<<lengthBits | uint32(length)}
	}
	if r.End() != nil {
		return nil, errors.New("not a file of weights")
	}
	m.weights = append(m.weights, Weight{}) // so that an empty span starts at one too
	m.bias.add(m.weightsOf(Bias))
	return m, nil
}
