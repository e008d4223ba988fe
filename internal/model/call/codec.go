package call

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"

	"crest/internal/base/wire"
)

const (
	// recalled is how much of a link's earlier texts a batch may refer to.
	recalled = 16 << 10
	// maxTexts is many times what a cloudlet puts in one batch.
	maxTexts = 1 << 20
)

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
)

// Codec is one end of a stream. Each frame is written against those before it,
// so the other end must decode them all, in order. After an error it is unusable.
type Codec struct {
	texts        []byte
	last         Call
	through, top Mark
	minute       int64
}

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.BestCompression) // fails only for an unknown level
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// Encode returns a frame's flags, the texts of its batch, deflated, and then its numbers.
func (c *Codec) Encode(f *Frame) []byte {
	var w, texts wire.Writer
	b := cmp.Or(f.Batch, &Batch{Through: c.through, Top: c.top})
	flags := bitsOf(f.Batch != nil, b.Through != c.through, len(b.Done) > 0, b.Top != c.top, f.Names != nil, f.Confirm, f.Standing != nil, b.Parted)
	if w.Uint(flags); f.Standing != nil {
		w.Uint(f.Standing.Through)
		w.Int(milliOf(f.Standing.DoneUntil))
	}
	if f.Names != nil {
		f.Names.write(&w, &c.minute)
	}
	if f.Batch == nil {
		return w
	}
	w.Len(len(b.Calls))
	for i := range b.Calls {
		b.Calls[i].write(&w, &texts, &c.last)
	}
	c.writeMark(&w, b.Through, &c.through)
	if c.writeMark(&w, b.Top, &c.top); len(b.Done) > 0 {
		writeRising(&w, b.Done)
	}
	var frame wire.Writer
	frame.Uint(flags)
	head := len(frame)
	frame.Bytes(c.deflate(texts))
	return append(frame, w[head:]...)
}

// Decode is the reverse of Encode.
func (c *Codec) Decode(data []byte) (*Frame, error) {
	r, texts := wire.NewReader(data), wire.NewReader(nil)
	flags := r.UintUpTo(2*isParted - 1)
	f := &Frame{Confirm: flags&asksConfirm != 0}
	if flags&hasBatch != 0 {
		plain, err := c.inflate(r.Bytes())
		if err != nil {
			return nil, wire.ErrMalformed
		}
		f.Batch, texts = &Batch{Parted: flags&isParted != 0}, wire.NewReader(plain)
	}
	if flags&hasStanding != 0 {
		f.Standing = &Standing{r.Uint(), timeAt(r, r.Int())}
	}
	if flags&hasNames != 0 {
		f.Names = readNames(r, &c.minute)
	}
	if b := f.Batch; b != nil {
		for n := r.Len(); n > 0 && r.Err() == nil; n-- {
			b.Calls = append(b.Calls, readCall(r, texts, &c.last))
		}
		b.Through, b.Top = c.readMark(r, flags&hasThrough != 0, &c.through), c.readMark(r, flags&hasTop != 0, &c.top)
		if flags&hasDone != 0 {
			b.Done = readRising(r)
		}
	}
	return f, cmp.Or(r.End(), texts.End())
}

// writeMark leaves out one that has not changed.
func (c *Codec) writeMark(w *wire.Writer, m Mark, was *Mark) {
	if m != *was {
		w.Int(int64(m.Seq - c.last.Seq))
		w.Fixed32(uint32(m.Hash))
		*was = m
	}
}

func (c *Codec) readMark(r *wire.Reader, changed bool, was *Mark) Mark {
	if changed {
		*was = Mark{c.last.Seq + uint64(r.Int()), uint64(r.Fixed32())}
	}
	return *was
}

// Deflate ends each flush with flushEnd, so that need not travel. lastBlock then ends the data for a reader.
const flushEnd, lastBlock = "\x00\x00\xff\xff", "\x03\x00"

func (c *Codec) deflate(texts []byte) []byte {
	var packed bytes.Buffer
	deflater := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(deflater)
	deflater.ResetDict(&packed, c.texts)
	_, _ = deflater.Write(texts) // a Buffer takes everything
	_ = deflater.Flush()
	c.recall(texts)
	return bytes.TrimSuffix(packed.Bytes(), []byte(flushEnd))
}

func (c *Codec) inflate(packed []byte) ([]byte, error) {
	inflater := inflaters.Get().(io.Reader)
	defer inflaters.Put(inflater)
	_ = inflater.(flate.Resetter).Reset(bytes.NewReader(append(slices.Clip(packed), flushEnd+lastBlock...)), c.texts) // never fails
	plain, err := io.ReadAll(io.LimitReader(inflater, maxTexts))
	c.recall(plain)
	return plain, err
}

func (c *Codec) recall(texts []byte) {
	texts = texts[max(len(texts)-recalled, 0):]
	c.texts = append(slices.Delete(c.texts, 0, max(len(c.texts)+len(texts)-recalled, 0)), texts...)
}
