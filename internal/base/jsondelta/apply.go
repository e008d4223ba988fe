package jsondelta

import (
	"encoding/binary"
	"errors"
	"math"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// ErrMismatch means that a delta is damaged, or was made from another base.
var ErrMismatch = errors.New("the differences do not fit the text that they are from")

// Apply returns the text that a delta was made for.
func Apply(base, delta []byte) ([]byte, error) { return NewBase(base).Apply(delta) }

// Apply is the function of that name.
func (b Base) Apply(delta []byte) ([]byte, error) {
	const hashBytes = 8
	base := b.text
	p, rest := &patcher{base: b, text: make([]byte, 0, len(base)+len(base)/16+len(delta))}, stream(delta)
	hash := p.take(&rest, hashBytes)
	lengths := make([]int, min(p.length(&rest), len(rest)))
	for i := range lengths {
		lengths[i] = p.length(&rest)
	}
	for _, length := range lengths {
		p.unused = append(p.unused, p.take(&rest, length))
	}
	root := new(column[stream])
	p.value(root.child(nil), p.length(p.stream(&root.ops)), base)
	if p.failed || binary.BigEndian.Uint64(hash) != xxhash.Sum64(p.text) {
		return nil, ErrMismatch
	}
	return p.text, nil
}

// stream is what is left to read.
type stream []byte

type patcher struct {
	base   Base
	text   []byte
	unused []stream
	// items is a stack, with the base's of each container that is open.
	items  []item
	failed bool
}

func (p *patcher) stream(s **stream) *stream {
	if *s == nil && len(p.unused) > 0 {
		*s, p.unused = &p.unused[0], p.unused[1:]
	} else if *s == nil {
		*s, p.failed = new(stream), true
	}
	return *s
}

func (p *patcher) take(s *stream, n int) (taken []byte) {
	if n <= len(*s) {
		taken, *s = (*s)[:n], (*s)[n:]
	} else {
		p.failed = true
	}
	return taken
}

func (p *patcher) length(s *stream) int {
	n, size := binary.Uvarint(*s)
	if size <= 0 || n > math.MaxInt32 {
		p.failed = true
		return 0
	}
	*s = (*s)[size:]
	return int(n)
}

func (p *patcher) signed(s *stream) int64 {
	n, size := binary.Varint(*s)
	p.failed, *s = p.failed || size <= 0, (*s)[max(size, 0):]
	return n
}

func (p *patcher) bytes(s *stream) []byte { return p.take(s, p.length(s)) }

func (p *patcher) value(own *column[stream], op int, was []byte) {
	switch op {
	case opSame:
		p.text = append(p.text, was...)
	case opObject:
		p.container(own, was, '{', '}')
	case opArray:
		p.container(own, was, '[', ']')
	case opAdd:
		before, _ := wholeNumber(was)
		p.text = strconv.AppendInt(p.text, before+p.signed(p.stream(&own.operands)), 10)
	case opBinary:
		p.binary(p.stream(&own.ops), p.stream(&own.operands), binaryIn(was))
	case opLiteral:
		p.text = append(p.text, p.bytes(p.stream(&own.operands))...)
	default:
		p.failed = true
	}
}

func (p *patcher) container(c *column[stream], was []byte, bracket, end byte) {
	open := len(p.items)
	p.items, p.text = p.base.appendItems(p.items, was, bracket), append(p.text, bracket)
	old, next, ops := p.items[open:], 0, p.stream(&c.ops)
	// previous is the last value that was made.
	var previous []byte
	add := func(from item, op int) {
		if previous != nil {
			p.text = append(p.text, ',')
		}
		if bracket == '{' {
			p.text = append(append(append(p.text, '"'), from.name...), '"', ':')
		}
		start := len(p.text)
		if op == opSame {
			p.text = append(p.text, from.value...)
		} else {
			p.value(c.child(from.name), op, from.value)
		}
		previous = p.text[start:]
	}
	addNext := func(op int) {
		if p.failed = p.failed || next < 0 || next >= len(old); !p.failed {
			add(old[next], op)
			next++
		}
	}
	for op := -1; op != opEnd && !p.failed; {
		both := p.length(ops)
		for copied := both >> opBits; copied > 0 && !p.failed; copied-- {
			addNext(opSame)
		}
		switch op = both & (1<<opBits - 1); {
		case op == opEnd:
		case op == opJump:
			next += int(p.signed(ops))
		case op == opNew && bracket == '{':
			add(item{name: p.bytes(p.stream(&c.operands))}, p.length(ops))
		case op == opNew:
			add(item{value: previous}, p.length(ops))
		case op == opBorrow:
			from := p.base.text[min(p.length(p.stream(&c.operands)), len(p.base.text)):]
			add(item{value: from[:p.base.valueEnd(from)]}, p.length(ops))
		default:
			addNext(op)
		}
	}
	p.items, p.text = p.items[:open], append(p.text, end)
}
