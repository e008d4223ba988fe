package call

import (
	"math"
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
)

// Messages hold their fields in the order of the code below. An empty question
// says that the last Batch is committed, and any other is a Cursor.

// The bits of a call's first byte, above its Word.
const (
	wordMask = 3
	crowdBit = 2 << iota
	tickedBit
	floodBit
	atSiteBit
	correctsBit
)

// lastMilli is in the year 6429. JSON takes no time after 9999.
const lastMilli = 1 << 47

// Encode returns the question that starts a link's calls.
func (c *Cursor) Encode() []byte {
	var w wire.Writer
	for _, m := range c.Marks {
		writeMark(&w, m)
	}
	writeRising(&w, c.Done)
	writeMark(&w, c.Top)
	w.Uint(c.OldThrough)
	writeTime(&w, c.OldBefore)
	return w
}

// DecodeCursor is the reverse of Encode.
func DecodeCursor(data []byte) (*Cursor, error) {
	r, c := wire.NewReader(data), &Cursor{}
	for i := range c.Marks {
		c.Marks[i] = readMark(r)
	}
	c.Done, c.Top, c.OldThrough, c.OldBefore = readRising(r), readMark(r), r.Uint(), readTime(r)
	return c, r.End()
}

// Encode returns the batch as an answer.
func (b *Batch) Encode() []byte {
	var w wire.Writer
	writeMark(&w, b.Through)
	writeRising(&w, b.Done)
	writeMark(&w, b.Top)
	w.Bool(b.Parted)
	for i := range b.Calls {
		b.Calls[i].write(&w)
	}
	return w
}

// DecodeBatch is the reverse of Encode.
func DecodeBatch(data []byte) (*Batch, error) {
	r := wire.NewReader(data)
	b := &Batch{Through: readMark(r), Done: readRising(r), Top: readMark(r), Parted: r.Bool()}
	for r.More() && r.Err() == nil {
		b.Calls = append(b.Calls, readCall(r))
	}
	return b, r.End()
}

// Bytes is what a call adds to a batch.
func (c *Call) Bytes() int {
	var w wire.Writer
	c.write(&w)
	return len(w)
}

func (c *Call) texts() []*string {
	return []*string{&c.Reporter, &c.Text, &c.Contact, &c.Kind, &c.Place, &c.House, &c.Name}
}

func (c *Call) write(w *wire.Writer) {
	flags := byte(c.Says)
	for bit, set := range map[byte]bool{crowdBit: c.Crowd, tickedBit: c.Ticked, floodBit: c.Flood, atSiteBit: c.AtSite, correctsBit: c.Corrects != 0} {
		if set {
			flags |= bit
		}
	}
	w.Byte(flags)
	w.Uint(c.Seq)
	w.Fixed64(c.Key)
	writeTime(w, c.Received)
	if c.Corrects != 0 {
		w.Fixed64(c.Corrects)
	}
	for _, text := range c.texts() {
		w.Text(*text)
	}
	if w.Uint(uint64(c.PrecisionM)); c.PrecisionM > 0 {
		w.Int(int64(c.At.Lat))
		w.Int(int64(c.At.Lon))
	}
	w.Uint(c.Event)
	w.Len(c.More)
	w.Len(c.Others)
}

func readCall(r *wire.Reader) Call {
	flags := r.Byte()
	c := Call{Says: Word(flags & wordMask), Seq: r.Uint(), Key: r.Fixed64(), Received: readTime(r)}
	c.Crowd, c.Ticked, c.Flood, c.AtSite = flags&crowdBit != 0, flags&tickedBit != 0, flags&floodBit != 0, flags&atSiteBit != 0
	if flags&correctsBit != 0 {
		c.Corrects = r.Fixed64()
	}
	for _, text := range c.texts() {
		*text = r.Text()
	}
	if c.PrecisionM = int32(r.UintUpTo(math.MaxInt32)); c.PrecisionM > 0 {
		if c.At = (geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())}); !geo.OnEarth(c.At.Degrees()) {
			r.Fail()
		}
	}
	c.Event, c.More, c.Others = r.Uint(), int(r.UintUpTo(math.MaxInt32)), int(r.UintUpTo(math.MaxInt32))
	return c
}

func writeMark(w *wire.Writer, m Mark) {
	if w.Uint(m.Seq); m.Seq > 0 {
		w.Fixed64(m.Hash)
	}
}

func readMark(r *wire.Reader) (m Mark) {
	if m.Seq = r.Uint(); m.Seq > 0 {
		m.Hash = r.Fixed64()
	}
	return m
}

func writeRising(w *wire.Writer, seqs []uint64) {
	w.Len(len(seqs))
	var last uint64
	for _, seq := range seqs {
		w.Uint(seq - last)
		last = seq
	}
}

func readRising(r *wire.Reader) (seqs []uint64) {
	var last uint64
	for range r.Len() {
		last += r.Uint()
		seqs = append(seqs, last)
	}
	return seqs
}

func writeTime(w *wire.Writer, t time.Time) { w.Uint(uint64(max(t.UnixMilli(), 0))) }

func readTime(r *wire.Reader) time.Time {
	if milli := r.UintUpTo(lastMilli); milli > 0 {
		return time.UnixMilli(int64(milli)).UTC()
	}
	return time.Time{}
}
