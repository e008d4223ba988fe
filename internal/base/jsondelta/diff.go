package jsondelta

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
)

// Diff returns the delta that makes text from the base. It comes in pieces, which Apply takes joined.
// A compressor does best to begin a new block at each large one.
func (b Base) Diff(text []byte) (pieces [][]byte) {
	d := &differ{base: b, now: outlineOf(text)}
	root := new(column[wire.Writer])
	d.value(root, root.child(nil), 0, b.text, text)
	head := wire.Writer(binary.BigEndian.AppendUint64(nil, xxhash.Sum64(text)))
	head.Len(len(d.streams))
	pieces = make([][]byte, 1, 1+len(d.streams))
	for _, s := range d.streams {
		head.Len(len(*s))
		pieces = append(pieces, *s)
	}
	pieces[0] = head
	return pieces
}

type differ struct {
	base    Base
	now     outline
	streams []*wire.Writer
	// items is a stack, with those of each container that is open.
	items []item
	// records gives the offset in base of an object with each recordKey. It is nil until one is needed.
	records map[string]int
}

func (d *differ) stream(s **wire.Writer) *wire.Writer {
	if *s == nil {
		*s = new(wire.Writer)
		d.streams = append(d.streams, *s)
	}
	return *s
}

func (d *differ) op(c *column[wire.Writer], copied int, op uint64) {
	d.stream(&c.ops).Uint(uint64(copied)<<opBits | op)
}

// value writes the operation in its container's column, and the rest in its own.
func (d *differ) value(container, own *column[wire.Writer], copied int, was, now []byte) {
	if bytes.Equal(was, now) {
		d.op(container, copied, opSame)
	} else if startsWith(now, '{') {
		d.op(container, copied, opObject)
		d.container(own, was, now, '{')
	} else if startsWith(now, '[') {
		d.op(container, copied, opArray)
		d.container(own, was, now, '[')
	} else if n, ok := wholeNumber(now); ok {
		before, _ := wholeNumber(was)
		d.op(container, copied, opAdd)
		d.stream(&own.operands).Int(n - before)
	} else if data := binaryIn(now); data != nil {
		d.op(container, copied, opBinary)
		diffBinary(d.stream(&own.ops), d.stream(&own.operands), binaryIn(was), data)
	} else {
		d.op(container, copied, opLiteral)
		d.stream(&own.operands).Bytes(now)
	}
}

func (d *differ) container(c *column[wire.Writer], was, now []byte, bracket byte) {
	open := len(d.items)
	d.items = d.base.appendItems(d.items, was, bracket)
	middle := len(d.items)
	d.items = d.now.appendItems(d.items, now, bracket)
	old, fresh := d.items[open:middle], d.items[middle:]
	m, next, copied := newMatcher(old, fresh, bracket), 0, 0
	for i, it := range fresh {
		at := m.find(i, next)
		if at >= 0 && at != next {
			d.op(c, copied, opJump)
			d.stream(&c.ops).Int(int64(at - next))
			copied = 0
		}
		switch {
		case at < 0:
			from := d.introduce(c, copied, fresh[:i+1], bracket)
			d.value(c, c.child(it.name), 0, from, it.value)
			copied = 0
		case bytes.Equal(old[at].value, it.value):
			next, copied = at+1, copied+1
		default:
			d.value(c, c.child(it.name), copied, old[at].value, it.value)
			next, copied = at+1, 0
		}
	}
	d.op(c, copied, opEnd)
	d.items = d.items[:open]
}

// introduce announces the last of some items as new, and returns the value to make it from.
func (d *differ) introduce(c *column[wire.Writer], copied int, items []item, bracket byte) (from []byte) {
	it := items[len(items)-1]
	if bracket == '{' {
		d.op(c, copied, opNew)
		d.stream(&c.operands).Bytes(it.name)
		return nil
	}
	if offset, found := d.elsewhere(it.value); found {
		d.op(c, copied, opBorrow)
		d.stream(&c.operands).Len(offset)
		return d.base.text[offset:][:d.base.valueEnd(d.base.text[offset:])]
	}
	if d.op(c, copied, opNew); len(items) > 1 {
		return items[len(items)-2].value
	}
	return nil
}

// elsewhere finds a record that has come from another array.
func (d *differ) elsewhere(value []byte) (offset int, found bool) {
	const worthAnOffset = 100
	key := recordKey(value)
	if key == nil || len(value) < worthAnOffset {
		return 0, false
	}
	if d.records == nil {
		d.records = map[string]int{}
		for _, s := range d.base.spans {
			if key := recordKey(d.base.text[s.start:]); key != nil {
				d.records[string(key)] = int(s.start)
			}
		}
	}
	offset, found = d.records[string(key)]
	return offset, found
}
