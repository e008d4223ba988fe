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
	Value  int8
}

// Model holds the weights of each feature. It never changes, and is safe for concurrent use.
type Model struct {
	// slots is a hash table with linear probing, at most half full.
	slots []slot
	kinds []Weight
	bias  sums
}

// slot holds a feature and its weights. Most features have one for each judgement and for
// no kind, so those take one trip to memory, and no branch.
type slot struct {
	feature Feature
	// span is the start and length of its weights for the kinds. It is zero in an empty slot.
	span       uint32
	judgements [Outputs - Trouble]int8
}

const lengthBits = 6

// slotOf returns the slot of f, or else the empty one that it would take.
func (m *Model) slotOf(f Feature) *slot {
	mask := uint32(len(m.slots) - 1)
	for i := uint32(f) & mask; ; i = (i + 1) & mask {
		if s := &m.slots[i]; s.feature == f || s.span == 0 {
			return s
		}
	}
}

// add adds the weights of some features to s. The table is larger than a processor's
// cache, so it is first touched in a loop with no branches, whose misses overlap.
func (m *Model) add(s *sums, features []Feature) {
	mask, touched := uint32(len(m.slots)-1), uint32(0)
	for _, f := range features {
		touched += m.slots[uint32(f)&mask].span
	}
	runtime.KeepAlive(touched)
	for _, f := range features {
		found := m.slotOf(f)
		for o, value := range &found.judgements {
			s[Trouble+o] += int32(value)
		}
		for _, w := range m.kinds[found.span>>lengthBits:][:found.span&(1<<lengthBits-1)] {
			s[w.Output] += int32(w.Value)
		}
	}
}

// Encode returns the file form of a model: for each feature in order, varints of
// its distance from the last and of its number of weights, then each weight as two bytes.
func Encode(weights map[Feature][]Weight) []byte {
	var w wire.Writer
	var last Feature
	w.Len(len(weights))
	for _, f := range slices.Sorted(maps.Keys(weights)) {
		w.Uint(uint64(f - last))
		w.Len(len(weights[f]))
		for _, weight := range weights[f] {
			w.Byte(weight.Output)
			w.Byte(byte(weight.Value))
		}
		last = f
	}
	return w
}

// Decode reads what Encode wrote.
func Decode(data []byte) (*Model, error) {
	r := wire.NewReader(data)
	n := r.UintUpTo(uint64(len(data)))
	m := &Model{slots: make([]slot, 2<<bits.Len64(n)), kinds: make([]Weight, 1)} // so that no span is zero
	var f Feature
	for ; n > 0 && r.Err() == nil; n-- {
		f += Feature(r.UintUpTo(math.MaxUint32))
		s, start := slot{feature: f}, len(m.kinds)
		for range r.UintUpTo(uint64(Outputs)) {
			if w := (Weight{uint8(r.UintUpTo(uint64(Outputs - 1))), int8(r.Byte())}); int(w.Output) < Trouble {
				m.kinds = append(m.kinds, w)
			} else {
				s.judgements[int(w.Output)-Trouble] = w.Value
			}
		}
		s.span = uint32(start<<lengthBits | (len(m.kinds) - start))
		*m.slotOf(f) = s
	}
	if r.End() != nil {
		return nil, errors.New("not a file of weights")
	}
	m.add(&m.bias, []Feature{Bias})
	return m, nil
}
