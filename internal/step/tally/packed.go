package tally

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Block holds consecutive votes in about a quarter of the memory, for windows that
// are too long to keep unpacked. Its votes never change.
type Block struct {
	// Last is the Seq of its newest vote.
	Last  uint64
	votes int

	// lastLate is the last of them that entered the log late, or zero.
	lastLate  uint64
	extractor *feature.Extractor
	// data has the newest vote first: its distance from the one before, doubled and
	// plus one if its extras follow the reporter and the lot, and then its features.
	data []byte
	// fetch, unless it is nil, holds the data instead.
	fetch func(room []byte) []byte
	// guarded holds the votes that count under the guards of the scheme that it was last narrowed by.
	guarded atomic.Pointer[guardedPart]
}

type guardedPart struct {
	scheme *Scheme
	// block is nil if there are none.
	block *Block
}

// Pack returns a block of some votes, by rising Seq, that the reader gave at site.
func (r *Reader) Pack(votes []Vote, site *geo.Point) *Block { return pack(r.Extractor, votes, site) }

func pack(extractor *feature.Extractor, votes []Vote, site *geo.Point) *Block {
	b := &Block{Last: votes[len(votes)-1].Seq, votes: len(votes), extractor: extractor}
	var w, features wire.Writer
	seq := b.Last
	for _, vote := range slices.Backward(votes) {
		if vote.Precedes != 0 {
			b.lastLate = max(b.lastLate, vote.Seq)
		}
		gap := (seq - vote.Seq) << 1
		if vote.HasExtras() {
			gap++
		}
		w.Uint(gap)
		w.Fixed64(vote.Reporter)
		if w.Fixed32(vote.lot()); vote.HasExtras() {
			vote.WriteExtras(&w)
		}
		features = features[:0]
		extractor.Keep(&features, &vote.Features, site)
		w.Bytes(features)
		seq = vote.Seq
	}
	b.data = slices.Clone(w)
	return b
}

// MoveOut offers a new block's bytes to put, which returns what copies them back, or nil to decline.
func (b *Block) MoveOut(put func(data []byte) (fetch func(room []byte) []byte)) {
	if b.fetch = put(b.data); b.fetch != nil {
		b.data = nil
	}
}

var spareRoom = sync.Pool{New: func() any { return new([]byte) }}

// head is a vote that may still lack its features.
type head struct {
	*Vote
	// features are still encoded. They are nil, and packedLot is unset, for a vote that has its own.
	features  []byte
	packedLot uint32
}

func (h head) lot() uint32 {
	if h.features == nil {
		return h.Vote.lot()
	}
	return h.packedLot
}

// heads yields the block's votes, newest first. Each is overwritten by the next.
func (b *Block) heads() iter.Seq[head] {
	return func(yield func(head) bool) {
		data := b.data
		if b.fetch != nil {
			room := spareRoom.Get().(*[]byte)
			defer spareRoom.Put(room)
			*room = b.fetch(*room)
			data = *room
		}
		r, h := wire.NewReader(data), head{Vote: &Vote{Seq: b.Last}}
		for range b.votes {
			gap := r.Uint()
			h.Seq, h.Reporter, h.packedLot = h.Seq-gap>>1, r.Fixed64(), r.Fixed32()
			h.Corrects, h.Forward, h.CameMs, h.Precedes, h.Aged, h.Roaming, h.TextedAt, h.Renewed = 0, 0, 0, 0, 0, 0, 0, false
			if gap&1 == 1 {
				h.ReadExtras(r)
			}
			if h.features = r.Bytes(); !yield(h) {
				return
			}
		}
	}
}

// unpack gives a head's vote its features.
func (b *Block) unpack(h head, site *geo.Point) *Vote {
	h.Features = b.extractor.Kept(h.Phrases, h.features, site)
	return h.Vote
}

// narrowed returns a window that gives the same sample, without the packed votes that cannot be
// in it. A sample of every unmatched vote would otherwise match the whole log again in each epoch.
func (w *Window) narrowed(q Query) *Window {
	if !q.Guarded() || q.Stride != 1 || q.after > 0 || q.Unmatched.Filtered() {
		return w
	}
	narrow := *w
	narrow.Older = nil
	for _, b := range w.Older {
		if part := b.under(q.Unmatched, w.Site); part != nil {
			narrow.Older = append(narrow.Older, part)
		}
	}
	return &narrow
}

func (b *Block) under(s *Scheme, site *geo.Point) *Block {
	if kept := b.guarded.Load(); kept != nil && kept.scheme == s {
		return kept.block
	}
	var votes []Vote
	for h := range b.heads() {
		if vote := b.unpack(h, site); s.Guards(&vote.Features, site) {
			votes = append(votes, *vote)
			vote.Phrases = nil // or the next would overwrite them
		}
	}
	part := &guardedPart{scheme: s}
	if slices.Reverse(votes); len(votes) > 0 {
		part.block = pack(b.extractor, votes, site)
	}
	b.guarded.Store(part)
	return part.block
}
