package wire

import (
	"math"
	"math/bits"
	"slices"
)

// BitWriter writes numbers as bits, for messages that are mostly small numbers.
type BitWriter struct {
	Data []byte
	used uint
}

// code writes a number's lowest shift bits plainly. The rest go in unary (a Rice
// code, best for gaps) or in Elias gamma (best for scores, which have a long
// tail), or are all zero.
type code struct {
	tail  uint64
	shift uint
}

const (
	tailUnary = iota
	tailGamma
	tailNone

	tailBits, shiftBits = 2, 5
)

func (c code) size(n uint64) uint64 {
	switch rest := n >> c.shift; {
	case c.tail == tailUnary:
		return uint64(c.shift) + min(rest, math.MaxUint32) + 1
	case c.tail == tailGamma:
		return uint64(c.shift) + 2*uint64(bits.Len64(rest+1)) - 1
	case rest == 0:
		return uint64(c.shift)
	}
	return math.MaxUint32
}

func bestCode(column []uint64) (best code) {
	least := uint64(math.MaxUint64)
	for shift := range uint(min(bits.Len64(slices.Max(column))+1, 1<<shiftBits)) {
		for tail := range uint64(tailNone + 1) {
			c, size := code{tail, shift}, uint64(0)
			for _, n := range column {
				size += c.size(n)
			}
			if size < least {
				best, least = c, size
			}
		}
	}
	return best
}

// Bits writes the lowest width bits of n.
func (w *BitWriter) Bits(n uint64, width uint) {
	for i := range width {
		if w.used%8 == 0 {
			w.Data = append(w.Data, 0)
		}
		w.Data[w.used/8] |= byte(n>>i&1) << (w.used % 8)
		w.used++
	}
}

// Bool writes one bit, and returns it.
func (w *BitWriter) Bool(b bool) bool {
	if b {
		w.Bits(1, 1)
	} else {
		w.Bits(0, 1)
	}
	return b
}

func (w *BitWriter) unary(n uint64) {
	w.Bits(0, uint(n))
	w.Bits(1, 1)
}

// Number writes n, which must be below 2^62, in about twice its bits.
func (w *BitWriter) Number(n uint64) {
	width := uint(bits.Len64(n+1) - 1)
	w.unary(uint64(width))
	w.Bits(n+1, width)
}

// Column writes numbers below 2^62, whose count the reader knows, in the code
// that makes them shortest.
func (w *BitWriter) Column(column []uint64) {
	if len(column) == 0 {
		return
	}
	c := bestCode(column)
	w.Bits(c.tail, tailBits)
	w.Bits(uint64(c.shift), shiftBits)
	for _, n := range column {
		w.Bits(n, c.shift)
		switch c.tail {
		case tailUnary:
			w.unary(n >> c.shift)
		case tailGamma:
			w.Number(n >> c.shift)
		}
	}
}

// Rising writes a count, and the gaps of numbers that rise by at least step.
func (w *BitWriter) Rising(numbers []uint64, step uint64) {
	gaps, next := make([]uint64, len(numbers)), uint64(0)
	for i, n := range numbers {
		gaps[i], next = n-next, n+step
	}
	w.Number(uint64(len(gaps)))
	w.Column(gaps)
}

// BitReader reads what a BitWriter wrote. After the first fault every read
// returns zero, so a decoder checks Err or End once, when it is done.
type BitReader struct {
	data   []byte
	used   uint
	failed bool
}

// NewBitReader reads from data.
func NewBitReader(data []byte) *BitReader { return &BitReader{data: data} }

// Fail marks the input as malformed.
func (r *BitReader) Fail() { r.failed = true }

// Err returns ErrMalformed if any read failed.
func (r *BitReader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// End is Err, and also fails if a whole byte is left over.
func (r *BitReader) End() error {
	if r.used+8 <= 8*uint(len(r.data)) {
		r.Fail()
	}
	return r.Err()
}

// Bits reads a number of the given width.
func (r *BitReader) Bits(width uint) (n uint64) {
	if r.failed || r.used+width > 8*uint(len(r.data)) {
		r.Fail()
		return 0
	}
	for got := uint(0); got < width; {
		take := min(8-r.used%8, width-got)
		n |= uint64(r.data[r.used/8]>>(r.used%8)) & (1<<take - 1) << got
		got, r.used = got+take, r.used+take
	}
	return n
}

// Bool reads one bit.
func (r *BitReader) Bool() bool { return r.Bits(1) == 1 }

func (r *BitReader) unary() (n uint64) {
	for !r.failed && r.used < 8*uint(len(r.data)) {
		left := 8 - r.used%8
		if zeros := uint(bits.TrailingZeros8(r.data[r.used/8] >> (r.used % 8))); zeros < left {
			r.used += zeros + 1
			return n + uint64(zeros)
		}
		n, r.used = n+uint64(left), r.used+left
	}
	r.Fail()
	return 0
}

// Number reads a number, and fails if it is above limit.
func (r *BitReader) Number(limit uint64) uint64 {
	width := uint(r.unary())
	if width > 62 {
		r.Fail()
	}
	return r.UpTo((1<<width|r.Bits(width))-1, limit)
}

// UpTo returns n, unless it is above limit, which is a fault.
func (r *BitReader) UpTo(n, limit uint64) uint64 {
	if r.failed || n > limit {
		r.Fail()
		return 0
	}
	return n
}

// Column reads count numbers, and fails if one is above limit.
func (r *BitReader) Column(count int, limit uint64) []uint64 {
	if count == 0 {
		return nil
	}
	c, column := code{r.UpTo(r.Bits(tailBits), tailNone), uint(r.Bits(shiftBits))}, make([]uint64, count)
	for i := range column {
		low, high := r.Bits(c.shift), uint64(0)
		switch c.tail {
		case tailUnary:
			high = r.UpTo(r.unary(), limit>>c.shift)
		case tailGamma:
			high = r.Number(limit >> c.shift)
		}
		column[i] = r.UpTo(high<<c.shift|low, limit)
	}
	return column
}

// Rising reads at most most numbers, all below end. A column of zeros takes no
// bits, so the input's length sets no limit.
func (r *BitReader) Rising(step uint64, most int, end uint64) []uint64 {
	numbers, next := r.Column(int(r.Number(uint64(most))), end), uint64(0)
	for i := range numbers {
		if numbers[i] += next; numbers[i] >= end {
			r.Fail()
		}
		next = numbers[i] + step
	}
	if r.failed {
		return nil
	}
	return numbers
}
