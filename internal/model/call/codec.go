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

// Codec is one end of the batches that follow one Cursor. Each is written against those before it,
// so the other end must decode them all, in order. After an error it is unusable.
type Codec struct {
	texts []byte
	last  Call
}

var (
	deflaters = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.BestCompression) // fails only for an unknown level
		return w
	}}
	inflaters = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// Encode returns the batch as an answer: its texts, deflated, and then its numbers.
func (c *Codec) Encode(b *Batch) []byte {
	var w, texts wire.Writer
	writeMark(&w, b.Through)
	writeRising(&w, b.Done)
	writeMark(&w, b.Top)
	w.Bool(b.Parted)
	w.Len(len(b.Calls))
	for i := range b.Calls {
		b.Calls[i].write(&w, &texts, &c.last)
	}
	var packed bytes.Buffer
	deflater := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(deflater)
	deflater.ResetDict(&packed, c.texts)
	_, _ = deflater.Write(texts) // a Buffer takes everything
	_ = deflater.Close()
	c.recall(texts)
	var answer wire.Writer
	answer.Bytes(packed.Bytes())
	return append(answer, w...)
}

// Decode is the reverse of Encode.
func (c *Codec) Decode(data []byte) (*Batch, error) {
	r, inflater := wire.NewReader(data), inflaters.Get().(io.Reader)
	defer inflaters.Put(inflater)
	_ = inflater.(flate.Resetter).Reset(bytes.NewReader(r.Bytes()), c.texts) // never fails
	plain, err := io.ReadAll(io.LimitReader(inflater, maxTexts))
	if err != nil {
		return nil, wire.ErrMalformed
	}
	c.recall(plain)
	b, texts := &Batch{Through: readMark(r), Done: readRising(r), Top: readMark(r), Parted: r.Bool()}, wire.NewReader(plain)
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		b.Calls = append(b.Calls, readCall(r, texts, &c.last))
	}
	return b, cmp.Or(r.End(), texts.End())
}

func (c *Codec) recall(texts []byte) {
	texts = texts[max(len(texts)-recalled, 0):]
	c.texts = append(slices.Delete(c.texts, 0, max(len(c.texts)+len(texts)-recalled, 0)), texts...)
}
