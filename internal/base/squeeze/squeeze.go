// Package squeeze compresses a stream of short records, each a few texts and numbers, so that every message of it can be sent by itself.
//
// Deflate and zstd need some hundred bytes to pay for their tables, and so spend a whole byte on each new letter of a short text. This
// is an arithmetic coder whose model lives on from one message to the next. It uses only whole numbers, so all machines agree.
// Any change to it, or to primer.txt, changes the link's protocol. journal/calls-in-few-bytes.md compares it with those libraries.
package squeeze

import (
	_ "embed"
	"math/bits"
	"strings"
	"sync"
)

// Field tells apart what a model learns about separately. That of a text is below TextFields, and Prose has been taught some already.
type Field uint32

// See Field.
const (
	Prose      Field = 0
	TextFields Field = 12
)

// Model is one end of a stream, in about 40 KB. The reader must make the calls that the writer made, in the same order.
// Each call returns the value that it is given to write, or else the one that it reads.
type Model struct {
	coder
	// few has the counters of numbers and of a text's small contexts, and many those of its last letters.
	few  [1 << fewBits]counter
	many [1 << manyBits]counter
	history
	mixers [TextFields][stages]weights
	// warmed keeps the compiler from leaving out warm.
	warmed byte
}

const fewBits, manyBits = 12, 13

// primer has pleas that a model wrote.
//
//go:embed primer.txt
var primer string

var primed = sync.OnceValue(func() *Model {
	m := &Model{}
	for field := range m.mixers {
		for stage := range m.mixers[field] {
			m.mixers[field][stage] = weights{firstWeight, firstWeight, firstWeight, firstWeight}
		}
	}
	m.BeginWriting()
	for line := range strings.Lines(primer) {
		m.Text(Prose, strings.TrimSpace(line))
	}
	return m
})

// New returns a model at the start of a stream.
func New() *Model { return new(*primed()) }

// BeginWriting begins a message.
func (m *Model) BeginWriting() { m.coder = coder{high: 1<<32 - 1} }

// BeginReading begins a message whose texts have at most so many bytes.
func (m *Model) BeginReading(data []byte, mostBytes int) {
	m.coder = coder{decoding: true, high: 1<<32 - 1, data: data, room: mostBytes}
	for range 4 {
		m.shiftIn()
	}
	m.warmed = warm(m.few[:]) + warm(m.many[:]) + warm(m.past[:]) + warm(m.places[:])
}

// warm brings a table into the cache. A hub reads a thousand streams in turn, and
// would else wait for memory at nearly each bit, since that decides what is read next.
func warm[T counter | byte | uint16](table []T) (sum byte) {
	const perCacheLine = 32
	for i := 0; i < len(table); i += perCacheLine {
		sum += byte(table[i])
	}
	return sum
}

// Failed reports whether what is being read is malformed. The stream cannot go on then.
func (m *Model) Failed() bool { return m.failed }

// End returns what has been written, or says whether what has been read was sound.
func (m *Model) End() ([]byte, error) { return m.finish() }

// Number learns how long a field's numbers are, and so many of their first bits.
func (m *Model) Number(field Field, learnt int, n uint64) uint64 {
	const lengthBits = 7
	node := uint64(1)
	for i := lengthBits - 1; i >= 0; i-- {
		node = node<<1 | uint64(m.bit(hash(node, ofLength, field), int32(bits.Len64(n)>>i&1)))
	}
	length := min(int(node-1<<lengthBits), 64)
	got := uint64(min(length, 1))
	for i := length - 2; i >= 0; i-- {
		if bit := int32(n >> i & 1); length-2-i < learnt {
			got = got<<1 | uint64(m.bit(hash(got<<lengthBits|uint64(length), ofDigits, field), bit))
		} else {
			got = got<<1 | uint64(m.code(certain/2, bit))
		}
	}
	return got
}

func (m *Model) bit(context uint32, bit int32) int32 {
	c := &m.few[context>>(32-fewBits)]
	bit = m.code(c.probability(), bit)
	c.learn(bit)
	return bit
}

// The sorts of context.
const (
	ofLength = iota
	ofDigits
	ofField
	ofLetters
	ofGuess
	ofCase
)

func hash(context, sort uint64, field Field) uint32 {
	h := (context+1)*0x9e3779b97f4a7c15 ^ (sort<<32|uint64(field))*0xc2b2ae3d27d4eb4f
	return uint32((h ^ h>>29) * 0xbf58476d1ce4e5b9 >> 32)
}
