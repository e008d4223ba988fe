package call

import (
	"cmp"

	"crest/internal/base/squeeze"
	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// These are many times what a cloudlet puts in one batch.
const maxTexts, maxCalls = 1 << 20, 1 << 14

// Frame is one message of the stream that follows a Cursor. It may lack any of its parts.
type Frame struct {
	// Standing is in the first.
	Standing *Standing
	Batch    *Batch
	Names    *Names
	// Confirm asks for News once the frame is committed.
	Confirm bool
}

// The bits of a frame's first number say what follows it.
const (
	hasBatch = 1 << iota
	hasThrough
	hasDone
	hasTop
	hasNames
	asksConfirm
	hasStanding
	isParted
	hasStubs
)

// Codec is one end of a stream. Each frame is written against those before it,
// so the other end must decode them all, in order. After an error it is unusable.
type Codec struct {
	// model is nil until there is a batch.
	model        *squeeze.Model
	last         Call
	lastStub     report.OriginID
	through, top Mark
	minute       int64
}

// Encode returns a frame's flags, its batch as far as that is compressed, and then the rest.
func (c *Codec) Encode(f *Frame) []byte {
	var head, w wire.Writer
	b := cmp.Or(f.Batch, &Batch{Through: c.through, Top: c.top})
	head.Uint(bitsOf(f.Batch != nil, b.Through != c.through, len(b.Done) > 0, b.Top != c.top, f.Names != nil, f.Confirm, f.Standing != nil, b.Parted, len(b.Stubs) > 0))
	if f.Standing != nil {
		w.Uint(f.Standing.Through)
		w.Int(milliOf(f.Standing.DoneUntil))
	}
	if f.Names != nil {
		f.Names.write(&w, &c.minute)
	}
	if f.Batch != nil {
		head.Bytes(c.writeBatch(&w, b))
	}
	return append(head, w...)
}

func (c *Codec) writeBatch(w *wire.Writer, b *Batch) []byte {
	m := c.squeezer()
	m.BeginWriting()
	choice(m, countField, uint64(len(b.Calls)))
	for i := range b.Calls {
		b.Calls[i].write(w, m, &c.last)
	}
	c.writeMark(w, b.Through, &c.through)
	if c.writeMark(w, b.Top, &c.top); len(b.Done) > 0 {
		writeRising(w, b.Done)
	}
	if len(b.Stubs) > 0 {
		b.Stubs.write(w, c.lastStub)
		c.lastStub = b.Stubs[len(b.Stubs)-1].Origin
	}
	packed, _ := m.End() // only reading fails
	return packed
}

// Decode is the reverse of Encode.
func (c *Codec) Decode(data []byte) (*Frame, error) {
	r := wire.NewReader(data)
	flags := r.UintUpTo(2*hasStubs - 1)
	f := &Frame{Confirm: flags&asksConfirm != 0}
	if flags&hasBatch != 0 {
		c.squeezer().BeginReading(r.Bytes(), maxTexts)
	}
	if flags&hasStanding != 0 {
		f.Standing = &Standing{r.Uint(), timeAt(r, r.Int())}
	}
	if flags&hasNames != 0 {
		f.Names = readNames(r, &c.minute)
	}
	if flags&hasBatch != 0 {
		f.Batch = c.readBatch(r, flags)
	}
	return f, r.End()
}

func (c *Codec) readBatch(r *wire.Reader, flags uint64) *Batch {
	b := &Batch{Parted: flags&isParted != 0}
	left := choice(c.model, countField, 0)
	for ; left > 0 && left <= maxCalls && r.Err() == nil && !c.model.Failed(); left-- {
		b.Calls = append(b.Calls, readCall(r, c.model, &c.last))
	}
	b.Through, b.Top = c.readMark(r, flags&hasThrough != 0, &c.through), c.readMark(r, flags&hasTop != 0, &c.top)
	if flags&hasDone != 0 {
		b.Done = readRising(r)
	}
	if flags&hasStubs != 0 {
		if b.Stubs = readStubs(r, c.lastStub); len(b.Stubs) > 0 {
			c.lastStub = b.Stubs[len(b.Stubs)-1].Origin
		}
	}
	if _, err := c.model.End(); err != nil || left > 0 {
		r.Fail()
	}
	return b
}

// writeMark leaves out one that has not changed.
func (c *Codec) writeMark(w *wire.Writer, m Mark, was *Mark) {
	if m != *was {
		step(c.model, markField, int64(m.Seq-c.last.Seq))
		w.Fixed32(uint32(m.Hash))
		*was = m
	}
}

func (c *Codec) readMark(r *wire.Reader, changed bool, was *Mark) Mark {
	if changed {
		*was = Mark{c.last.Seq + uint64(step(c.model, markField, 0)), uint64(r.Fixed32())}
	}
	return *was
}

func (c *Codec) squeezer() *squeeze.Model {
	if c.model == nil {
		c.model = squeeze.New()
	}
	return c.model
}
