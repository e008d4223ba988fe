package call

import (
	"math/bits"
	"time"

	"crest/internal/base/wire"
)

// A name has from LeastBits to MostBits of a SenderKey's keyBits.
const (
	LeastBits = 18
	MostBits  = 32
	keyBits   = 48
)

// Writer stands for a device or a contact, by the top bits of its key.
type Writer uint32

// WriterOf shortens a SenderKey to some bits.
func WriterOf(sender uint64, bits int) Writer { return Writer(sender >> (keyBits - bits)) }

// FirstSender is the lowest SenderKey that w stands for.
func (w Writer) FirstSender(bits int) uint64 { return uint64(w) << (keyBits - bits) }

// Names are some who have written to a cloudlet, and are not known there to have called.
type Names struct {
	// Writers are rising, and have Bits each.
	Writers []Writer
	Bits    int
	// Since is the time of their oldest report, rounded down to a minute.
	Since time.Time
}

// lowBits is how much of the gap between two writers is written as it is. The rest is in unary, as in a Rice code.
func lowBits(width, writers int) int { return max(width-bits.Len(uint(writers)), 0) }

// write gives Since as a step from lastMinute, which it moves on.
func (n *Names) write(w *wire.Writer, lastMinute *int64) {
	var packed []byte
	used := 0
	put := func(bit Writer) {
		if used%8 == 0 {
			packed = append(packed, 0)
		}
		packed[used/8] |= byte(bit) << (used % 8)
		used++
	}
	low, last := lowBits(n.Bits, len(n.Writers)), Writer(0)
	for _, writer := range n.Writers {
		gap := writer - last
		for range gap >> low {
			put(1)
		}
		put(0)
		for i := range low {
			put(gap >> i & 1)
		}
		last = writer
	}
	minute := milliOf(n.Since) / time.Minute.Milliseconds()
	w.Int(minute - *lastMinute)
	w.Len(n.Bits)
	w.Len(len(n.Writers))
	w.Bytes(packed)
	*lastMinute = minute
}

func readNames(r *wire.Reader, lastMinute *int64) *Names {
	if *lastMinute += r.Int(); *lastMinute < 0 || *lastMinute > lastMilli/time.Minute.Milliseconds() {
		r.Fail()
	}
	n := &Names{Since: timeAt(r, *lastMinute*time.Minute.Milliseconds()), Bits: int(r.UintUpTo(MostBits))}
	count, packed, used := r.Len(), r.Bytes(), 0
	get := func() (bit uint64) {
		if used/8 < len(packed) {
			bit = uint64(packed[used/8] >> (used % 8) & 1)
		}
		used++
		return bit
	}
	low, last := lowBits(n.Bits, count), uint64(0)
	for range count {
		for get() == 1 {
			last += 1 << low
		}
		for i := range low {
			last += get() << i
		}
		n.Writers = append(n.Writers, Writer(last))
	}
	if n.Bits < LeastBits || last>>n.Bits != 0 || (used+7)/8 != len(packed) {
		r.Fail()
	}
	return n
}
