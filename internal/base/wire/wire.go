// Package wire holds the primitives that crest's binary encodings are made of.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that bytes do not follow the encoding that was expected.
var ErrMalformed = errors.New("malformed message")

// Writer appends values to a byte slice.
type Writer []byte

// Uint appends n as a varint.
func (w *Writer) Uint(n uint64) { *w = binary.AppendUvarint(*w, n) }

// Int appends n as a zigzag varint.
func (w *Writer) Int(n int64) { *w = binary.AppendVarint(*w, n) }

// Len appends a length or count.
func (w *Writer) Len(n int) { w.Uint(uint64(n)) }

// Byte appends b.
func (w *Writer) Byte(b byte) { *w = append(*w, b) }

// Bool appends one byte.
func (w *Writer) Bool(b bool) {
	if b {
		w.Byte(1)
	} else {
		w.Byte(0)
	}
}

// Fixed32 appends four bytes.
func (w *Writer) Fixed32(n uint32) { *w = binary.BigEndian.AppendUint32(*w, n) }

// Fixed64 appends eight bytes.
func (w *Writer) Fixed64(n uint64) { *w = binary.BigEndian.AppendUint64(*w, n) }

// Text appends the length of s and its bytes.
func (w *Writer) Text(s string) {
	w.Len(len(s))
	*w = append(*w, s...)
}

// Bytes appends the length of b and b.
func (w *Writer) Bytes(b []byte) {
	w.Len(len(b))
	*w = append(*w, b...)
}

// Reader consumes what a Writer wrote. After the first fault every read
// returns zero, so a decoder checks Err or End once, when it is done.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.rest, r.failed = nil, true }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// More reports whether any bytes are left.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// End is Err, and also fails if input is left over.
func (r *Reader) End() error {
	if len(r.rest) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Uint reads a varint.
func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

// UintUpTo reads a varint, and fails if it is above limit.
func (r *Reader) UintUpTo(limit uint64) uint64 {
	n := r.Uint()
	if n > limit {
		r.Fail()
		return 0
	}
	return n
}

// Int reads a zigzag varint.
func (r *Reader) Int() int64 {
	n := r.Uint()
	return int64(n>>1) ^ -int64(n&1)
}

// Len reads a count of things that each take at least a byte, so a false count
// cannot make the caller allocate much more than the input's size.
func (r *Reader) Len() int { return int(r.UintUpTo(uint64(len(r.rest)))) }

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.fixed(1)[0] }

// Bool reads one byte.
func (r *Reader) Bool() bool { return r.UintUpTo(1) == 1 }

// Fixed32 reads four bytes.
func (r *Reader) Fixed32() uint32 { return binary.BigEndian.Uint32(r.fixed(4)) }

// Fixed64 reads eight bytes.
func (r *Reader) Fixed64() uint64 { return binary.BigEndian.Uint64(r.fixed(8)) }

// Bytes reads a length and that many bytes, which alias the input.
func (r *Reader) Bytes() []byte { return r.fixed(r.Len()) }

// Text reads a length and that many bytes.
func (r *Reader) Text() string { return string(r.Bytes()) }

// Rest reads all that is left. The result aliases the input.
func (r *Reader) Rest() []byte { return r.fixed(len(r.rest)) }

func (r *Reader) fixed(n int) []byte {
	if n > len(r.rest) {
		r.Fail()
		return make([]byte, n)
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}
