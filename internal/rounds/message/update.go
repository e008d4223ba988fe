package message

import (
	"bytes"
	"io"
	"sync"

	"github.com/klauspost/compress/flate"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
)

// Update turns the set of entries that a cloudlet holds into another.
type Update struct {
	// Whole means that the hub does not know the cloudlet's set, and starts
	// from an empty one.
	Whole  bool
	packed []byte
}

// NewUpdate returns the update from one set to another. A nil from is unknown.
func NewUpdate(from, to entries.Set) *Update {
	packed := pack(entries.Diff(from, to))
	if added, ok := mixable(from, to); ok && len(packed) >= mixFrom {
		if shorter := mixChange(from, to, added); len(shorter) < len(packed) {
			packed = shorter
		}
	}
	return &Update{Whole: from == nil, packed: packed}
}

// NewQuickUpdate is NewUpdate for one that only a single cloudlet gets. It is longer, and takes far less time to make.
func NewQuickUpdate(from, to entries.Set) *Update {
	return &Update{Whole: from == nil, packed: pack(entries.Diff(from, to))}
}

// Size returns the bytes that it takes on a link.
func (u *Update) Size() int { return len(u.packed) }

// Key is the same for two updates that make the same of one set.
func (u *Update) Key() string { return string(u.packed) }

// Common returns the longest update of a question or its notes, as its encoding holds it, or nil.
func (q *Question) Common() (packed []byte) {
	for _, u := range []*Update{q.Frame.Update, q.Scheme.Update} {
		if u != nil && u.Size() > len(packed) {
			packed = u.packed
		}
	}
	for _, n := range q.Notes {
		if noted := n.Under.Common(); len(noted) > len(packed) {
			packed = noted
		}
	}
	return packed
}

// Apply returns the updated set.
func (u *Update) Apply(held entries.Set) (entries.Set, error) {
	if u.Whole {
		held = nil
	}
	if len(u.packed) > 0 && u.packed[0] == mixed {
		return applyMixed(held, u.packed[1:])
	}
	diff, err := unpack(u.packed)
	if err != nil {
		return nil, err
	}
	return entries.Patch(held, diff)
}

const (
	// Shorter data is not worth the time that compression takes.
	packFrom, mixFrom = 160, 60
	// maxUnpacked bounds the memory that one message can claim.
	maxUnpacked = 16 << 20
)

// Packed data starts with one of these bytes.
const (
	plain byte = iota
	deflated
	mixed
)

var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestCompression) // fails only for an unknown level
	return w
}}

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// pack compresses data if that makes it shorter.
func pack(data []byte) []byte {
	if len(data) >= packFrom {
		out := bytes.NewBuffer([]byte{deflated})
		w := compressors.Get().(*flate.Writer)
		defer compressors.Put(w)
		w.Reset(out)
		if _, err := w.Write(data); err == nil && w.Close() == nil && out.Len() <= len(data) {
			return out.Bytes()
		}
	}
	return append([]byte{plain}, data...)
}

func unpack(packed []byte) ([]byte, error) { return unpackUpTo(packed, maxUnpacked) }

func unpackUpTo(packed []byte, limit int) ([]byte, error) {
	switch {
	case len(packed) > 0 && packed[0] == plain:
		return packed[1:], nil
	case len(packed) > 0 && packed[0] == deflated:
		r := decompressors.Get().(io.Reader)
		defer decompressors.Put(r)
		_ = r.(flate.Resetter).Reset(bytes.NewReader(packed[1:]), nil) // never fails
		data, err := io.ReadAll(io.LimitReader(r, int64(limit)+1))
		if err == nil && len(data) <= limit {
			return data, nil
		}
	}
	return nil, wire.ErrMalformed
}
