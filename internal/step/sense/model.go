package sense

import (
	"crypto/sha256"
	_ "embed" // for the weights
	"encoding/binary"
	"encoding/hex"
	"errors"
	"maps"
	"math"
	"math/bits"
	"runtime"
	"slices"
	"sync"

	"crest/internal/base/wire"
	"crest/internal/step/gloss"
)

//go:embed weights.bin
var builtinWeights []byte

//go:embed network.bin
var builtinNetwork []byte

// Builtin returns the model that crest ships.
var Builtin = sync.OnceValue(func() *Model {
	m, err := Decode(builtinWeights)
	n, networkErr := DecodeNetwork(builtinNetwork)
	if err := errors.Join(err, networkErr); err != nil {
		panic("the built-in weights are wrong: " + err.Error())
	}
	return m.With(n)
})

// Version names the built-in model's weights and lists of words. Programs with
// different versions may read a report differently.
var Version = sync.OnceValue(func() string {
	hash := sha256.New()
	hash.Write(builtinWeights)
	hash.Write(builtinNetwork)
	hash.Write([]byte(groupsFile + fieldsFile + spellingsFile + amountsFile))
	for _, l := range gloss.All() {
		hash.Write([]byte(l.Source))
	}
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
	// Network is nil in a model that reads without a second opinion.
	Network *Network
}

// With returns m with another network, or with none.
func (m *Model) With(n *Network) *Model {
	both := *m
	both.Network = n
	return &both
}

// slot holds a feature and its weights. Most features have one for each judgement and for
// no kind, so those take one trip to memory, and no branch.
type slot struct {
	feature Feature
	// span is the start and length of its weights for the kinds. It is zero in an empty slot.
	span       uint32
	judgements [judgementBytes]byte
}

// judgementBytes has room for the outputs from Trouble on, each an int8.
const judgementBytes = 16

const (
	lengthBits = 6
	lengthMask = 1<<lengthBits - 1
)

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
	for some := range slices.Chunk(features, laneAdds) {
		var low, high lanes
		var spans [laneAdds + 1]uint32
		n := 0
		for _, f := range some {
			found := m.slotOf(f)
			low, high = low.plus(found.judgements[:8]), high.plus(found.judgements[8:])
			// It keeps the spans that are not empty, with no branch.
			spans[n] = found.span
			n += int(min(found.span&lengthMask, 1))
		}
		for _, span := range spans[:n] {
			touched += uint32(m.kinds[span>>lengthBits].Output)
		}
		for _, span := range spans[:n] {
			for _, w := range m.kinds[span>>lengthBits:][:span&lengthMask] {
				s[w.Output] += int32(w.Value)
			}
		}
		low.addTo(s[Trouble:Trouble+8], len(some))
		high.addTo(s[Trouble+8:], len(some))
	}
	runtime.KeepAlive(touched)
}

// lanes adds up eight int8s at once. Each is raised by 128, and has 16 bits, which laneAdds cannot overflow.
type lanes struct{ even, odd uint64 }

const laneAdds = 64

func (l lanes) plus(values []byte) lanes {
	const signs, alternate = 0x8080808080808080, 0x00ff00ff00ff00ff
	raised := binary.LittleEndian.Uint64(values) ^ signs
	return lanes{l.even + raised&alternate, l.odd + raised>>8&alternate}
}

func (l lanes) addTo(s []int32, adds int) {
	for i := range s {
		s[i] += int32(uint16(l.even)) - int32(128*adds)
		l = lanes{l.odd, l.even >> 16}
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
				s.judgements[int(w.Output)-Trouble] = byte(w.Value)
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
