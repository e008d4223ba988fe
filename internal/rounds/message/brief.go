package message

import (
	"cmp"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/step/tally"
)

// Brief is what a leader tells its successor of a push that it has asked for: all that the answer builds on, but for drafts.
type Brief struct {
	// Hello is the one that the cloudlet would say now. Its Resumed is the question, under its own ID.
	Hello Hello
	// Cuts are those before the epoch's own, unless the question wants them.
	Cuts ranking.Cuts
	// Before is as in a Codec.
	Before   *bounds.Summary
	Censuses tally.Censuses
	// Part has the Events of the tally.Part that the question is under, if any.
	Part []int
}

// earlierCuts stands for a question whose answer has only the cuts before the epoch's own.
func earlierCuts(q *Question) *Question {
	return &Question{Epoch: q.Epoch, WantEarlier: !q.WantEarlier, Sample: &Sample{At: tally.Early}}
}

// Encode returns the fields in order.
func (b Brief) Encode() []byte {
	var w wire.Writer
	w.Bytes(b.Hello.Encode())
	w.Len(len(b.Cuts.Earlier))
	encodeCuts(&w, earlierCuts(b.Hello.Resumed), &Answer{Cuts: b.Cuts})
	b.Censuses.Write(&w)
	w.Len(len(b.Part))
	before := 0
	for _, event := range b.Part {
		w.Len(event - before)
		before = event
	}
	if b.Before != nil {
		var bits wire.BitWriter
		encodeSummary(&bits, b.Before, nil)
		w.Bytes(bits.Data)
	}
	return w
}

// DecodeBrief reads a Brief.
func DecodeBrief(data []byte) (b Brief, err error) {
	r := wire.NewReader(data)
	if b.Hello, err = DecodeHello(r.Bytes()); err != nil || b.Hello.Resumed == nil {
		return b, wire.ErrMalformed
	}
	var earlier Answer
	Codec{Window: int(r.UintUpTo(uint64(len(data))))}.decodeCuts(r, earlierCuts(b.Hello.Resumed), &earlier)
	b.Cuts, b.Censuses = earlier.Cuts, tally.ReadCensuses(r)
	event := 0
	for range r.Len() {
		event += readInt(r)
		b.Part = append(b.Part, event)
	}
	if r.More() {
		bits := wire.NewBitReader(r.Bytes())
		b.Before = decodeSummary(bits, nil)
		err = bits.End()
	}
	return b, cmp.Or(r.End(), err)
}

// Copy holds messages that a cloudlet has sent in a row about one push: some drafts, and then perhaps the answer.
type Copy struct {
	// Link is as in the Hello, and Drafts is how many came before the first of them.
	Link     uint32
	Drafts   int
	Messages [][]byte
}

// Encode returns the fields in order.
func (c Copy) Encode() []byte {
	var w wire.Writer
	w.Fixed32(c.Link)
	w.Len(c.Drafts)
	for _, m := range c.Messages {
		w.Bytes(m)
	}
	return w
}

// DecodeCopy reads a Copy.
func DecodeCopy(data []byte) (c Copy, _ error) {
	r := wire.NewReader(data)
	for c.Link, c.Drafts = r.Fixed32(), readInt(r); r.More() && r.Err() == nil; {
		c.Messages = append(c.Messages, r.Bytes())
	}
	return c, r.End()
}
