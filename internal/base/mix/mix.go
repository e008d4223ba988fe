// Package mix compresses by context mixing. The caller names a few contexts for each value, such as the
// letters before it. Each context remembers which bits have followed it, and a weighted sum of their
// guesses drives an arithmetic coder. Both ends can first learn from data that they share, which is
// what makes a few kilobytes half as long as a general compressor does.
//
// One piece of code serves both directions: each call takes the value to write, and returns the value that was written or read.
package mix

import (
	"math"
	"math/bits"
	"sync"
)

// MostContexts is how many a value may have.
const MostContexts = 7

// Context is a hash of something that helps to guess a value. Values of different meaning need different ones.
type Context uint32

// With returns the context of c and n together.
func (c Context) With(n uint32) Context {
	const odd = 0x9e3779b1
	h := (uint32(c) + n + 1) * odd
	return Context((h ^ h>>15) * odd)
}

// Coder writes or reads one message.
type Coder struct {
	arithmetic arithmetic
	// Learning has the calls change the guesses, and write or read nothing.
	Learning bool

	// counters each hold the odds of a bit, less a half, above how often the counter has been used.
	counters []int16
	// weights are by the caller's choice of Mixer, and then by how many of the contexts have been seen before.
	weights [Mixers][MostContexts + 1][MostContexts]int32
}

// Mixer chooses the weights of the contexts. Values with the same sort of contexts should share one.
type Mixer int

// Mixers is how many there are.
const Mixers = 8

const (
	usesBits, mostUses = 4, 15
	weightBits         = 16
	// A row holds the counters of one context for the four bits of a nibble, and one for a lone bit.
	rowCounters = 16
)

// A table has up to 1<<widestTable counters.
const widestTable = 22

// spareTables holds those of finished writers, by width. A hub writes a message for each cloudlet, and a table takes megabytes.
var spareTables [widestTable + 1]sync.Pool

// NewWriter returns a Coder with room for the contexts of about so many bytes.
func NewWriter(bytes int) *Coder {
	const countersPerByte = 64
	c := &Coder{arithmetic: arithmetic{high: math.MaxUint32}}
	width := min(bits.Len(uint(countersPerByte*max(bytes, 256))), widestTable)
	if spare, ok := spareTables[width].Get().(*[]int16); ok {
		c.counters = *spare
		clear(c.counters)
	} else {
		c.counters = make([]int16, 1<<width)
	}
	for mixer := range c.weights {
		for seen := range c.weights[mixer] {
			for i := range MostContexts {
				c.weights[mixer][seen][i] = (1 << weightBits) * 6 / 5 / int32(seen+2)
			}
		}
	}
	return c
}

// NewReader reads what a writer with the same room has written.
func NewReader(bytes int, data []byte) *Coder {
	c := NewWriter(bytes)
	c.arithmetic.reads, c.arithmetic.data = true, data
	for range 4 {
		c.arithmetic.readByte()
	}
	return c
}

// Finish returns what has been written. The Coder cannot be used afterwards.
func (c *Coder) Finish() []byte {
	table := c.counters
	c.counters = nil
	spareTables[bits.TrailingZeros(uint(len(table)))].Put(&table)
	return c.arithmetic.finish()
}

// Overread reports whether a reader has gone past the end of its data. What it returns is then nonsense.
func (c *Coder) Overread() bool { return c.arithmetic.overread > tailZeros }

// Bool codes one bit.
func (c *Coder) Bool(set bool, mixer Mixer, contexts ...Context) bool {
	var rows [MostContexts]int
	return c.bit(set, mixer, c.rowsOf(rows[:0], contexts, 0), 0)
}

// Byte codes eight.
func (c *Coder) Byte(b byte, mixer Mixer, contexts ...Context) byte {
	high := c.nibble(b>>4, mixer, contexts, 0)
	return high<<4 | c.nibble(b&15, mixer, contexts, 1+uint32(high))
}

// Number codes its length in bits, and then those. It learns which lengths are usual, and how the first and last bits fall.
func (c *Coder) Number(n uint64, mixer Mixer, context Context) uint64 {
	const leading = 4
	width := min(int(c.Byte(byte(bits.Len64(n)), mixer, context)), 64)
	coded := uint64(min(width, 1))
	for i := width - 2; i >= 0; i-- {
		place := context.With(uint32(min(i, 1)))
		if coded < 1<<leading && i > 0 {
			place = place.With(uint32(width)).With(uint32(coded))
		}
		if coded <<= 1; c.Bool(n>>i&1 == 1, mixer, place) {
			coded++
		}
	}
	return coded
}

func (c *Coder) nibble(value byte, mixer Mixer, contexts []Context, after uint32) byte {
	var room [MostContexts]int
	rows, node := c.rowsOf(room[:0], contexts, after), 1
	for i := 3; i >= 0; i-- {
		set := c.bit(value>>i&1 == 1, mixer, rows, node)
		if node <<= 1; set {
			node++
		}
	}
	return byte(node - rowCounters)
}

// rowsOf finds the contexts' counters. Two contexts may meet in a row, which only spoils a guess.
func (c *Coder) rowsOf(rows []int, contexts []Context, after uint32) []int {
	for i, context := range contexts {
		rows = append(rows, int(context.With(after<<3|uint32(i))>>6)&(len(c.counters)-rowCounters))
	}
	return rows
}

func (c *Coder) bit(set bool, mixer Mixer, rows []int, node int) bool {
	var logits [MostContexts]int32
	seen := 0
	for i, row := range rows {
		if counter := c.counters[row+node]; counter != 0 {
			logits[i] = int32(stretched[counter>>usesBits+certain/2])
			seen++
		}
	}
	weights, sum := &c.weights[mixer][seen], int64(0)
	for i := range rows {
		sum += int64(weights[i]) * int64(logits[i])
	}
	odds := int32(squashed[mostLogit+min(max(sum>>weightBits, -mostLogit), mostLogit)])
	if !c.Learning {
		set = c.arithmetic.bit(set, odds)
	}

	target := int32(0)
	if set {
		target = certain - 1
	}
	const slowness = 11
	for i, row := range rows {
		weights[i] += logits[i] * (target - odds) >> slowness
		counter := &c.counters[row+node]
		own, uses := int32(*counter>>usesBits)+certain/2, int32(*counter&mostUses)
		own += (target - own) * steps[uses] / (1 << weightBits)
		*counter = int16((own-certain/2)<<usesBits | min(uses+1, mostUses))
	}
	return set
}

// steps gives, by its uses so far, the part of the way to the newest bit that a counter goes: 1/(uses+1.5), and less in the end.
var steps = func() (steps [mostUses + 1]int32) {
	for uses := range steps {
		steps[uses] = int32((2 << weightBits) / (2*uses + 3))
	}
	steps[mostUses] /= 2
	return steps
}()
