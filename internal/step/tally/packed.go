package tally

import (
	"iter"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Block holds consecutive votes in about a sixth of the memory, for windows that
// are too long to keep unpacked. It is never changed.
type Block struct {
	// Last is the Seq of its newest vote.
	Last  uint64
	votes int

	extractor *feature.Extractor
	// data has the newest vote first: its distance from the one before, doubled and
	// plus one if Corrects and Forward follow the reporter, and then its features.
	data []byte
}

// Pack returns a block of some votes, by rising Seq, that the reader gave at site.
func (r *Reader) Pack(votes []Vote, site *geo.Point) *Block {
	b := &Block{Last: votes[len(votes)-1].Seq, votes: len(votes), extractor: r.Extractor}
	var w, features wire.Writer
	seq := b.Last
	for _, vote := range slices.Backward(votes) {
		gap := (seq - vote.Seq) << 1
		if vote.Replaces() {
			gap++
		}
		w.Uint(gap)
		if w.Fixed64(vote.Reporter); vote.Replaces() {
			w.Uint(vote.Corrects)
			w.Fixed32(vote.Forward)
		}
		features = features[:0]
		r.Extractor.Encode(&features, &vote.Features, site)
		w.Bytes(features)
		seq = vote.Seq
	}
	b.data = slices.Clone(w)
	return b
}

// heads yields the block's votes, newest first, with their features still encoded.
// Each vote is overwritten by the next.
func (b *Block) heads() iter.Seq2[*Vote, []byte] {
	return func(yield func(*Vote, []byte) bool) {
		r, head := wire.NewReader(b.data), &Vote{Seq: b.Last}
		for range b.votes {
			gap := r.Uint()
			head.Seq, head.Reporter, head.Corrects, head.Forward = head.Seq-gap>>1, r.Fixed64(), 0, 0
			if gap&1 == 1 {
				head.Corrects, head.Forward = r.Uint(), r.Fixed32()
			}
			if !yield(head, r.Bytes()) {
				return
			}
		}
	}
}

func (b *Block) unpack(head *Vote, features []byte, site *geo.Point) *Vote {
	vote := *head
	vote.Features = b.extractor.Decode(wire.NewReader(features), site)
	return &vote
}
