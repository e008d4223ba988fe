// Package jsondelta writes a JSON text as its differences from another, and gives it back byte for byte.
//
// It knows no schema. Members are matched by name, and elements by their "id" or their first member, so a record that has moved
// or changed one number costs a few bytes. Whole numbers are written as differences. All that is said about one field goes
// in one column, where a compressor finds like beside like. Texts must be compact, as encoding/json writes them.
//
// A delta is the text's hash in 8 bytes, the number of streams, their lengths, and the streams in the order of their first use.
// Each column has a stream of operations and a stream of operands. Deltas are stored, so this format must stay readable.
package jsondelta

import (
	"bytes"
	"strconv"
)

// An operation is a varint: the number of the base's items to copy first, shifted by opBits, and one of these.
const (
	// opEnd closes an object or an array.
	opEnd = iota
	// opJump has a signed number of the base's items to pass over.
	opJump
	// opNew says that the next operation makes an item that the base lacks, from the item before it. In an object it has the name.
	opNew
	// opBorrow is opNew from the object at an offset of the whole base.
	opBorrow
	// Each of the rest makes a value from the base's next item.
	opSame
	opAdd
	opLiteral
	opObject
	opArray
	// opBinary makes a long string of base64 from runs of its decoded bytes.
	opBinary

	opBits = 4
)

// column holds the streams of all values with one path. S is a stream that is written, or one that is read.
type column[S any] struct {
	ops, operands *S
	children      map[string]*column[S]
}

// child returns the column of a container's items with a name. The elements of an array share one, as do the entries of a map.
func (c *column[S]) child(name []byte) *column[S] {
	for _, b := range name {
		if (b < 'a' || b > 'z') && b != '_' {
			name = nil
			break
		}
	}
	found := c.children[string(name)]
	if found == nil {
		if found = new(column[S]); c.children == nil {
			c.children = map[string]*column[S]{}
		}
		c.children[string(name)] = found
	}
	return found
}

// Base is a text that deltas are from. It is safe for concurrent use.
type Base struct{ outline }

// NewBase reads a text, which may be empty, once for any number of deltas.
func NewBase(text []byte) Base { return Base{outlineOf(text)} }

// wholeNumber reads one that strconv.AppendInt would write the same. Longer ones are hashes, which differences do not shorten.
func wholeNumber(value []byte) (n int64, ok bool) {
	const mostDigits = 15
	digits := bytes.TrimPrefix(value, []byte("-"))
	if len(digits) == 0 || len(digits) > mostDigits || digits[0] == '0' && len(value) > 1 {
		return 0, false
	}
	for _, b := range digits {
		if b < '0' || b > '9' {
			return 0, false
		}
	}
	n, _ = strconv.ParseInt(string(value), 10, 64)
	return n, true
}
