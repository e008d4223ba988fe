package rival

import (
	"math"
	"math/bits"
	"slices"

	"crest/internal/step/guard"
	"crest/internal/wire"
)

// packer writes columns of numbers as bits, each in the code that makes it shortest.
type packer struct {
	data []byte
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
		return uint64(c.shift) + rest + 1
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

func (p *packer) bits(n uint64, width uint) {
	for i := range width {
		if p.used%8 == 0 {
			p.data = append(p.data, 0)
		}
		p.data[p.used/8] |= byte(n>>i&1) << (p.used % 8)
		p.used++
	}
}

func (p *packer) unary(n uint64) {
	p.bits(0, uint(n))
	p.bits(1, 1)
}

func (p *packer) number(n uint64) {
	width := uint(bits.Len64(n+1) - 1)
	p.unary(uint64(width))
	p.bits(n+1, width)
}

// column writes numbers whose count the reader knows.
func (p *packer) column(column []uint64) {
	if len(column) == 0 {
		return
	}
	c := bestCode(column)
	p.bits(c.tail, tailBits)
	p.bits(uint64(c.shift), shiftBits)
	for _, n := range column {
		p.bits(n, c.shift)
		switch c.tail {
		case tailUnary:
			p.unary(n >> c.shift)
		case tailGamma:
			p.number(n >> c.shift)
		}
	}
}

// rising writes a count, and the gaps of numbers that rise by at least step.
func (p *packer) rising(numbers []uint64, step uint64) {
	gaps, next := make([]uint64, len(numbers)), uint64(0)
	for i, n := range numbers {
		gaps[i], next = n-next, n+step
	}
	p.number(uint64(len(gaps)))
	p.column(gaps)
}

// keys writes sorted keys. Guards go by bucket, since neighbours share one, and
// their last bit goes apart, since it is nearly always zero.
func (p *packer) keys(keys []key) {
	events, _ := slices.BinarySearch(keys, firstGuard)
	p.rising(keys[:events], 1)
	var buckets, hashes, odd []uint64
	for i, k := range keys[events:] {
		buckets, hashes = append(buckets, (k-firstGuard)/guard.BucketSize), append(hashes, k%guard.BucketSize/2)
		if k%2 == 1 {
			odd = append(odd, uint64(i))
		}
	}
	p.rising(buckets, 0)
	p.column(hashes)
	p.rising(odd, 1)
}

// unpacker reads what a packer wrote. After a fault it reads zeros, and err says so.
type unpacker struct {
	data []byte
	used uint
	err  error
}

func (u *unpacker) bits(width uint) (n uint64) {
	if u.err != nil || u.used+width > 8*uint(len(u.data)) {
		u.err = wire.ErrMalformed
		return 0
	}
	for i := range width {
		n |= uint64(u.data[u.used/8]>>(u.used%8)&1) << i
		u.used++
	}
	return n
}

func (u *unpacker) unary() (n uint64) {
	for u.bits(1) == 0 && u.err == nil {
		n++
	}
	return n
}

func (u *unpacker) number() uint64 {
	width := uint(u.unary())
	return (1<<width | u.bits(width)) - 1
}

func (u *unpacker) column(count int) []uint64 {
	if count == 0 {
		return nil
	}
	c, column := code{u.bits(tailBits), uint(u.bits(shiftBits))}, make([]uint64, count)
	for i := range column {
		column[i] = u.bits(c.shift)
		switch c.tail {
		case tailUnary:
			column[i] |= u.unary() << c.shift
		case tailGamma:
			column[i] |= u.number() << c.shift
		}
	}
	return column
}

func (u *unpacker) rising(step uint64) []uint64 {
	const longest = 1 << 22 // a column of zeros takes no bits, so the data's length is no limit
	count := u.number()
	if count > longest {
		u.err = wire.ErrMalformed
		return nil
	}
	numbers, next := u.column(int(count)), uint64(0)
	for i := range numbers {
		numbers[i] += next
		next = numbers[i] + step
	}
	return numbers
}

// indexes reads rising positions in a list of the given length.
func (u *unpacker) indexes(length int) []uint64 {
	indexes := u.rising(1)
	if len(indexes) > 0 && slices.Max(indexes) >= uint64(length) {
		u.err = wire.ErrMalformed
		return nil
	}
	return indexes
}

// keys reads keys, under a scheme with the given number of events.
func (u *unpacker) keys(events int) []key {
	keys, guards := u.indexes(events), u.rising(0)
	for i, hash := range u.column(len(guards)) {
		guards[i] = firstGuard + key(uint32(guards[i]*guard.BucketSize+2*hash))
	}
	for _, i := range u.indexes(len(guards)) {
		guards[i]++
	}
	return append(keys, guards...)
}

// among writes which of the keys that both ends know have a value in s, and those values.
func (p *packer) among(known []key, s sums) {
	var indexes, values []uint64
	for i, k := range known {
		if s[k] > 0 {
			indexes, values = append(indexes, uint64(i)), append(values, s[k]-1)
		}
	}
	p.rising(indexes, 1)
	p.column(values)
}

func (u *unpacker) among(known []key) sums {
	s, indexes := sums{}, u.indexes(len(known))
	for i, value := range u.column(len(indexes)) {
		s[known[indexes[i]]] = value + 1
	}
	return s
}

// sums writes keys and their values. Events have a column to themselves, being far heavier.
func (p *packer) sums(s sums) {
	keys := s.keys()
	p.keys(keys)
	for _, part := range eventsAndGuards(keys) {
		values, least := make([]uint64, len(part)), uint64(math.MaxUint64)
		for _, k := range part {
			least = min(least, s[k])
		}
		for i, k := range part {
			values[i] = s[k] - least
		}
		p.number(least)
		p.column(values)
	}
}

func (u *unpacker) sums(events int) sums {
	s := sums{}
	for _, part := range eventsAndGuards(u.keys(events)) {
		least := u.number()
		for i, value := range u.column(len(part)) {
			s[part[i]] = least + value
		}
	}
	return s
}

// eventsAndGuards splits sorted keys, and leaves out an empty part.
func eventsAndGuards(keys []key) [][]key {
	events, _ := slices.BinarySearch(keys, firstGuard)
	return slices.DeleteFunc([][]key{keys[:events], keys[events:]}, func(part []key) bool { return len(part) == 0 })
}
