package call

import (
	"math"
	"time"
	"unicode/utf8"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// Messages hold their fields in the order of the code below. An empty question
// says that the last Batch is committed, and any other is a Cursor.

// The bits of a call's first number, above its Word.
const (
	wordMask = 7
	crowdBit = 4 << iota
	tickedBit
	floodBit
	atSiteBit
	correctsBit
	foldedBit
	indirectBit
	asideBit
	newBootBit
	bareBit
	reportsBit
	relayedBit
	waitedBit
	staleBit
	slackBit
	oldKeyBit
	strayBit
	unrelatedBit
	noIDBit
	correctsIDBit
	plightBit
	photosBit
)

// lastMilli is in the year 6429. JSON takes no time after 9999.
const lastMilli = 1 << 47

// longestWait is the most that a call says it has waited.
const longestWait = 365 * 24 * time.Hour

// Encode returns the question that starts a link's calls.
func (c *Cursor) Encode() []byte {
	var w wire.Writer
	for _, m := range c.Marks {
		writeMark(&w, m)
	}
	writeRising(&w, c.Done)
	writeMark(&w, c.Top)
	w.Uint(c.OldThrough)
	w.Int(milliOf(c.OldBefore))
	writeMark(&w, c.Reread)
	return w
}

// DecodeCursor is the reverse of Encode.
func DecodeCursor(data []byte) (*Cursor, error) {
	r, c := wire.NewReader(data), &Cursor{}
	for i := range c.Marks {
		c.Marks[i] = readMark(r)
	}
	c.Done, c.Top, c.OldThrough, c.OldBefore = readRising(r), readMark(r), r.Uint(), timeAt(r, r.Int())
	c.Reread = readMark(r)
	return c, r.End()
}

// Bytes is about the most that a call adds to a batch.
func (c *Call) Bytes() int {
	var w wire.Writer
	c.Write(&w)
	return len(w)
}

// Write appends a call by itself.
func (c *Call) Write(w *wire.Writer) { c.write(w, w, &Call{}) }

// Read is the reverse of Write.
func Read(r *wire.Reader) Call { return readCall(r, r, &Call{}) }

func (c *Call) texts() []*string {
	return []*string{&c.Reporter, &c.Text, &c.Contact, &c.Kind, &c.Place, &c.House, &c.Name, &c.Listed, &c.Area, &c.Unit, &c.Detail}
}

// write puts the texts apart, and gives the seq, the origin, the time and the place as steps from those in last, which it moves on.
func (c *Call) write(w, texts *wire.Writer, last *Call) {
	flags := uint64(c.Says)
	newBoot := c.Origin.Producer != last.Origin.Producer || c.Origin.Boot != last.Origin.Boot
	for i, set := range [...]bool{
		c.Crowd, c.Ticked, c.Flood, c.AtSite, c.Corrects != 0, c.More+c.Others+len(c.Senders) > 0, c.Indirect, c.Aside,
		newBoot, c.Bare, c.Reports, c.Relayed, c.Waited > 0, c.MayBeStale, c.Slack > 0, c.Key != KeyOf(c.Origin),
		c.Stray, c.Unrelated, c.ID == 0, c.CorrectsID != 0, c.Plight != plight.Plight{}, c.HasPhotos,
	} {
		if set {
			flags |= crowdBit << i
		}
	}
	w.Uint(flags)
	w.Int(int64(c.Seq - last.Seq))
	w.Int(milliOf(c.Received) - milliOf(last.Received))
	if newBoot {
		c.Origin.Write(w)
	} else if !c.Origin.IsZero() {
		w.Int(int64(c.Origin.Counter - last.Origin.Counter))
	}
	if flags&oldKeyBit != 0 {
		w.Fixed64(c.Key)
	}
	for _, span := range []time.Duration{c.Waited, c.Slack} {
		if span > 0 {
			w.Uint(uint64(min(span, longestWait) / time.Millisecond))
		}
	}
	if c.Corrects != 0 {
		w.Fixed64(c.Corrects)
	}
	for _, id := range []ShortID{c.ID, c.CorrectsID} {
		if id != 0 {
			w.Fixed32(uint32(id))
		}
	}
	if flags&plightBit != 0 {
		w.Uint(uint64(c.Plight.Signs))
		w.Uint(uint64(c.Plight.People))
		w.Uint(uint64(c.Plight.WaterCm))
	}
	for _, text := range c.texts() {
		texts.Text(*text)
	}
	if w.Uint(uint64(c.PrecisionM)); c.PrecisionM > 0 {
		w.Int(int64(c.At.Lat - last.At.Lat))
		w.Int(int64(c.At.Lon - last.At.Lon))
		last.At = c.At
	}
	if w.Uint(c.Event); flags&foldedBit != 0 {
		w.Len(c.More)
		w.Len(c.Others)
		w.Len(len(c.Senders))
		for _, sender := range c.Senders {
			w.Uint(sender)
		}
	}
	last.Seq, last.Received, last.Origin = c.Seq, c.Received, c.Origin
}

func readCall(r, texts *wire.Reader, last *Call) Call {
	flags := r.UintUpTo(2*photosBit - 1)
	if Word(flags&wordMask) > FollowUp {
		r.Fail()
	}
	c := Call{Says: Word(flags & wordMask), Seq: last.Seq + uint64(r.Int()), Received: timeAt(r, milliOf(last.Received)+r.Int())}
	c.Crowd, c.Ticked, c.Flood, c.AtSite = flags&crowdBit != 0, flags&tickedBit != 0, flags&floodBit != 0, flags&atSiteBit != 0
	c.Indirect, c.Aside, c.Bare, c.Reports = flags&indirectBit != 0, flags&asideBit != 0, flags&bareBit != 0, flags&reportsBit != 0
	c.Origin, c.Relayed, c.MayBeStale = last.Origin, flags&relayedBit != 0, flags&staleBit != 0
	if flags&newBootBit != 0 {
		c.Origin = report.ReadOriginID(r)
	} else if !c.Origin.IsZero() {
		c.Origin.Counter += uint64(r.Int())
	}
	if !fitsJSON(c.Origin) {
		r.Fail()
	}
	if c.Key = KeyOf(c.Origin); flags&oldKeyBit != 0 {
		c.Key = r.Fixed64()
	}
	if flags&waitedBit != 0 {
		c.Waited = readSpan(r)
	}
	if flags&slackBit != 0 {
		c.Slack = readSpan(r)
	}
	if flags&correctsBit != 0 {
		c.Corrects = r.Fixed64()
	}
	if c.Stray, c.Unrelated = flags&strayBit != 0, flags&unrelatedBit != 0; flags&noIDBit == 0 {
		c.ID = ShortID(r.Fixed32())
	}
	if flags&correctsIDBit != 0 {
		c.CorrectsID = ShortID(r.Fixed32())
	}
	if c.HasPhotos = flags&photosBit != 0; flags&plightBit != 0 {
		c.Plight.Signs = plight.Signs(r.UintUpTo(uint64(plight.AllSigns)))
		c.Plight.People, c.Plight.WaterCm = int32(min(r.Uint(), plight.MostPeople)), int32(min(r.Uint(), plight.MostWaterCm))
	}
	for _, text := range c.texts() {
		*text = texts.Text()
	}
	if c.PrecisionM = int32(r.UintUpTo(math.MaxInt32)); c.PrecisionM > 0 {
		if c.At = (geo.Point{Lat: last.At.Lat + int32(r.Int()), Lon: last.At.Lon + int32(r.Int())}); !geo.OnEarth(c.At.Degrees()) {
			r.Fail()
		}
		last.At = c.At
	}
	if c.Event = r.Uint(); flags&foldedBit != 0 {
		c.More, c.Others = int(r.UintUpTo(math.MaxInt32)), int(r.UintUpTo(math.MaxInt32))
		for range r.Len() {
			c.Senders = append(c.Senders, r.Uint())
		}
	}
	last.Seq, last.Received, last.Origin = c.Seq, c.Received, c.Origin
	return c
}

// fitsJSON reports whether the ledger could read an origin back.
func fitsJSON(origin report.OriginID) bool {
	if origin.IsZero() {
		return origin == report.OriginID{}
	}
	return origin.Counter <= math.MaxInt64 && utf8.ValidString(origin.Producer)
}

func readSpan(r *wire.Reader) time.Duration {
	return time.Duration(r.UintUpTo(uint64(longestWait/time.Millisecond))) * time.Millisecond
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

func milliOf(t time.Time) int64 { return max(t.UnixMilli(), 0) }

// timeAt is the reverse of milliOf. It fails r for a time out of range.
func timeAt(r *wire.Reader, milli int64) time.Time {
	if milli < 0 || milli > lastMilli {
		r.Fail()
	} else if milli > 0 {
		return time.UnixMilli(milli).UTC()
	}
	return time.Time{}
}
