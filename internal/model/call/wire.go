package call

import (
	"math"
	"time"
	"unicode/utf8"

	"crest/internal/base/squeeze"
	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// Messages hold their fields in the order of the code below.

// The bits of a call's first number, above its Word.
const (
	wordMask  = 7
	plightBit = 4 << iota
	placedBit
	bareBit
	eventBit
	// The rest are rarer, and cost a byte more.
	atSiteBit
	indirectBit
	crowdBit
	asideBit
	reportsBit
	unrelatedBit
	photosBit
	tickedBit
	floodBit
	correctsBit
	foldedBit
	noIDBit
	newBootBit
	skipsBit
	relayedBit
	waitedBit
	staleBit
	slackBit
	oldKeyBit
	strayBit
	correctsIDBit
	personalBit
	lateBit
	endsBit
	ofSenderBit
	vagueBit
	uncountedBit
	ofOtherBit
	overtakenBit
	handledBit
	pleaChanceBit
	senderAtBit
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
	if writeMark(&w, c.Reread); c.Earlier != 0 {
		w.Uint(c.Earlier)
	}
	return w
}

// DecodeCursor is the reverse of Encode.
func DecodeCursor(data []byte) (*Cursor, error) {
	r, c := wire.NewReader(data), &Cursor{}
	for i := range c.Marks {
		c.Marks[i] = readMark(r)
	}
	c.Done, c.Top, c.OldThrough, c.OldBefore = readRising(r), readMark(r), r.Uint(), timeAt(r, r.Int())
	if c.Reread = readMark(r); r.More() {
		c.Earlier = r.Uint()
	}
	return c, r.End()
}

// Bytes is about the most that a call adds to a batch.
func (c *Call) Bytes() int {
	var w wire.Writer
	c.Write(&w)
	return len(w)
}

// Write appends a call by itself.
func (c *Call) Write(w *wire.Writer) { c.write(w, plainWriter{w}, &Call{}) }

// Read is the reverse of Write.
func Read(r *wire.Reader) Call { return readCall(r, plainReader{r}, &Call{}) }

// fields takes or gives what is worth compressing, as a squeeze.Model does.
type fields interface {
	Number(field squeeze.Field, learnt int, n uint64) uint64
	Text(field squeeze.Field, text string) string
}

type plainWriter struct{ w *wire.Writer }

func (p plainWriter) Number(_ squeeze.Field, _ int, n uint64) uint64 { p.w.Uint(n); return n }

func (p plainWriter) Text(_ squeeze.Field, text string) string { p.w.Text(text); return text }

type plainReader struct{ r *wire.Reader }

func (p plainReader) Number(squeeze.Field, int, uint64) uint64 { return p.r.Uint() }

func (p plainReader) Text(squeeze.Field, string) string { return p.r.Text() }

// The fields of numbers.
const (
	flagsField squeeze.Field = iota
	textsField
	seqField
	timeField
	placeField
	precisionField
	eventField
	signsField
	peopleField
	waterField
	countField
	markField
	factsField
	hazardsField
	nounField
	writtenField
)

// choice codes a number that often has the very same value, and step one of which only the size is alike.
func choice(f fields, field squeeze.Field, n uint64) uint64 { return f.Number(field, 16, n) }

func step(f fields, field squeeze.Field, n int64) int64 {
	folded := f.Number(field, 1, uint64(n<<1^n>>63))
	return int64(folded>>1) ^ -int64(folded&1)
}

// texts gives each one's squeeze.Field by its place.
func (c *Call) texts() [11]*string {
	return [...]*string{squeeze.Prose: &c.Text, &c.Reporter, &c.Kind, &c.Place, &c.House, &c.Name, &c.Detail, &c.Listed, &c.Area, &c.Contact, &c.Unit}
}

// write gives w what is rare or random. It gives the seq, the origin, the time and the place as steps from those in last, which it moves on.
func (c *Call) write(w *wire.Writer, f fields, last *Call) {
	newBoot := c.Origin.Producer != last.Origin.Producer || c.Origin.Boot != last.Origin.Boot || c.Origin.IsZero() != last.Origin.IsZero()
	skipped := c.Origin.Counter - last.Origin.Counter - (c.Seq - last.Seq) // an origin's counter mostly keeps step with the seq
	flags := uint64(c.Says) | plightBit*bitsOf(
		c.Plight != plight.Plight{}, c.PrecisionM > 0, c.WasBare, c.Event != 0,
		c.AtSite, c.Indirect, c.Crowd, c.WasAside, c.WasReport, c.WasUnrelated, c.HasPhotos,
		c.Ticked, c.Flood, c.Corrects != 0, c.More+c.Others+len(c.Senders) > 0, c.ID == 0, newBoot, !newBoot && !c.Origin.IsZero() && skipped != 0,
		c.Relayed, c.Waited > 0, c.MayBeStale, c.Slack > 0, c.Key != KeyOf(c.Origin), c.Stray, c.CorrectsID != 0, c.Personal,
		c.WasLate, len(c.Ends) > 0, c.WasOfSender, c.WasVague, c.WasUncounted, c.WasOfOther, c.WasOvertaken, c.Handled, c.PleaChance > 0,
		c.SenderAt != geo.Point{},
	)
	choice(f, flagsField, flags)
	step(f, seqField, int64(c.Seq-last.Seq))
	step(f, timeField, milliOf(c.Received)-milliOf(last.Received))
	if newBoot {
		c.Origin.Write(w)
	} else if flags&skipsBit != 0 {
		w.Int(int64(skipped))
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
		choice(f, signsField, uint64(c.Plight.Signs))
		choice(f, peopleField, uint64(c.Plight.People))
		choice(f, waterField, uint64(c.Plight.WaterCm))
	}
	if c.writeTexts(f); c.PleaChance > 0 {
		w.Uint(uint64(c.PleaChance))
	}
	if c.PrecisionM > 0 {
		choice(f, precisionField, uint64(c.PrecisionM-1))
		step(f, placeField, int64(c.At.Lat-last.At.Lat))
		step(f, placeField, int64(c.At.Lon-last.At.Lon))
		last.At = c.At
	}
	if flags&senderAtBit != 0 {
		w.Int(int64(c.SenderAt.Lat - c.At.Lat))
		w.Int(int64(c.SenderAt.Lon - c.At.Lon))
	}
	if c.Event != 0 {
		choice(f, eventField, c.Event)
	}
	if flags&endsBit != 0 {
		w.Len(len(c.Ends))
		for _, key := range c.Ends {
			w.Fixed64(key)
		}
	}
	if flags&foldedBit != 0 {
		w.Len(c.More)
		w.Len(c.Others)
		w.Len(len(c.Senders))
		for _, sender := range c.Senders {
			w.Uint(sender)
		}
		WriteOrigins(w, c.Named, c.Origin)
		WriteOrigins(w, c.Nameless, c.Origin)
	}
	last.Seq, last.Received, last.Origin = c.Seq, c.Received, c.Origin
}

func readCall(r *wire.Reader, f fields, last *Call) Call {
	flags := choice(f, flagsField, 0)
	if Word(flags&wordMask) > FollowUp || flags >= 2*senderAtBit {
		r.Fail()
	}
	c := Call{Says: Word(flags & wordMask), Seq: last.Seq + uint64(step(f, seqField, 0)), Received: timeAt(r, milliOf(last.Received)+step(f, timeField, 0))}
	c.Crowd, c.Ticked, c.Flood, c.AtSite = flags&crowdBit != 0, flags&tickedBit != 0, flags&floodBit != 0, flags&atSiteBit != 0
	c.Indirect, c.WasAside, c.WasBare, c.WasReport = flags&indirectBit != 0, flags&asideBit != 0, flags&bareBit != 0, flags&reportsBit != 0
	c.Origin, c.Relayed, c.MayBeStale = last.Origin, flags&relayedBit != 0, flags&staleBit != 0
	if c.Personal = flags&personalBit != 0; flags&newBootBit != 0 {
		c.Origin = report.ReadOriginID(r)
	} else if !c.Origin.IsZero() {
		c.Origin.Counter += c.Seq - last.Seq
	}
	if flags&skipsBit != 0 {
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
	if c.Stray, c.WasUnrelated = flags&strayBit != 0, flags&unrelatedBit != 0; flags&noIDBit == 0 {
		c.ID = ShortID(r.Fixed32())
	}
	if flags&correctsIDBit != 0 {
		c.CorrectsID = ShortID(r.Fixed32())
	}
	if c.HasPhotos = flags&photosBit != 0; flags&plightBit != 0 {
		c.Plight = readPlight(f)
	}
	if c.readTexts(f); flags&pleaChanceBit != 0 {
		c.PleaChance = uint8(r.UintUpTo(MostPleaChance))
	}
	if flags&placedBit != 0 {
		c.PrecisionM = 1 + int32(min(choice(f, precisionField, 0), math.MaxInt32-1))
		if c.At = (geo.Point{Lat: last.At.Lat + int32(step(f, placeField, 0)), Lon: last.At.Lon + int32(step(f, placeField, 0))}); !geo.OnEarth(c.At.Degrees()) {
			r.Fail()
		}
		last.At = c.At
	}
	if flags&senderAtBit != 0 {
		c.SenderAt = geo.Point{Lat: c.At.Lat + int32(r.Int()), Lon: c.At.Lon + int32(r.Int())}
		if !geo.OnEarth(c.SenderAt.Degrees()) {
			r.Fail()
		}
	}
	if flags&eventBit != 0 {
		c.Event = choice(f, eventField, 0)
	}
	c.WasOfSender, c.WasOfOther, c.WasOvertaken = flags&ofSenderBit != 0, flags&ofOtherBit != 0, flags&overtakenBit != 0
	c.WasVague, c.WasUncounted, c.Handled = flags&vagueBit != 0, flags&uncountedBit != 0, flags&handledBit != 0
	if c.WasLate = flags&lateBit != 0; flags&endsBit != 0 {
		for range r.Len() {
			c.Ends = append(c.Ends, r.Fixed64())
		}
	}
	if flags&foldedBit != 0 {
		c.More, c.Others = int(r.UintUpTo(math.MaxInt32)), int(r.UintUpTo(math.MaxInt32))
		for range r.Len() {
			c.Senders = append(c.Senders, r.Uint())
		}
		c.Named, c.Nameless = ReadOrigins(r, c.Origin), ReadOrigins(r, c.Origin)
	}
	last.Seq, last.Received, last.Origin = c.Seq, c.Received, c.Origin
	return c
}

// factsBit follows those of the texts.
const factsBit = 1 << 11

// writeTexts says which are not empty and whether there are Facts, and gives those.
func (c *Call) writeTexts(f fields) {
	present := factsBit * bitsOf(c.bits() != 0)
	for i, text := range c.texts() {
		present |= bitsOf(*text != "") << i
	}
	choice(f, textsField, present)
	for i, text := range c.texts() {
		if *text != "" {
			f.Text(squeeze.Field(i), *text)
		}
	}
	if present&factsBit != 0 {
		c.Facts.write(f, c.Received)
	}
}

func (c *Call) readTexts(f fields) {
	present := choice(f, textsField, 0)
	for i, text := range c.texts() {
		if present>>i&1 == 1 {
			*text = f.Text(squeeze.Field(i), "")
		}
	}
	if present&factsBit != 0 {
		c.Facts = readFacts(f, c.Received)
	}
}

func readPlight(f fields) plight.Plight {
	return plight.Plight{
		Signs:   plight.Signs(choice(f, signsField, 0)) & (plight.AllSigns | plight.NoDrill),
		People:  int32(min(choice(f, peopleField, 0), plight.MostPeople)),
		WaterCm: int32(min(choice(f, waterField, 0), plight.MostWaterCm)),
	}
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

// bitsOf returns a number with one bit for each flag, the first lowest.
func bitsOf(flags ...bool) (bits uint64) {
	for i, set := range flags {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}
