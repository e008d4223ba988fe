package photo

import (
	"time"

	"crest/internal/base/wire"
)

// A commander who asks for an event's reports gets them in two steps, on the dispatch lane. A Listing
// asks each cloudlet for the times of its newest, and a Pick fetches those that are the newest of all.

// MaxListed is the most reports that one step names.
const MaxListed = 200

// Stamp names a report, and says when it came.
type Stamp struct {
	Seq      uint64
	Received time.Time
}

// Listing gets a Listed.
type Listing struct {
	// Question names the event and the count. It asks for no photos and no texts.
	Question
	// Before, unless it is zero, leaves out the reports from that stamp on.
	Before Stamp
	Limit  int
}

// Listed holds the stamps of an event's reports, newest first.
type Listed struct {
	// Uncounted and Touches are as in Answer, and Total counts all of the event's reports here.
	Uncounted bool
	Touches   []byte
	Total     int
	Stamps    []Stamp
}

// Pick gets the first of some reports, as many as fit into Bytes, and at least one.
type Pick struct {
	Seqs  []uint64
	Bytes int
}

// Encode returns the question.
func (l *Listing) Encode() []byte {
	var w wire.Writer
	writeQuestion(&w, l.Question)
	w.Uint(l.Before.Seq)
	writeTime(&w, l.Before.Received)
	w.Len(l.Limit)
	return w
}

// DecodeListing is the reverse of Encode.
func DecodeListing(data []byte) (Listing, error) {
	r := wire.NewReader(data)
	return Listing{readQuestion(r), Stamp{r.Uint(), readTime(r)}, upTo(r, MaxListed)}, r.End()
}

// Encode gives each stamp as its difference from the last.
func (l *Listed) Encode() []byte {
	var w wire.Writer
	var seq, milli int64
	writeUncounted(&w, l.Uncounted, l.Touches)
	w.Len(l.Total)
	writeList(&w, l.Stamps, func(w *wire.Writer, s Stamp) {
		w.Int(int64(s.Seq) - seq)
		w.Int(s.Received.UnixMilli() - milli)
		seq, milli = int64(s.Seq), s.Received.UnixMilli()
	})
	return w
}

// DecodeListed is the reverse of Encode.
func DecodeListed(data []byte) (Listed, error) {
	var seq, milli int64
	r := wire.NewReader(data)
	uncounted, touches := readUncounted(r)
	return Listed{uncounted, touches, upTo(r, 1<<40), readList(r, MaxListed, func(r *wire.Reader) Stamp {
		seq, milli = seq+r.Int(), milli+r.Int()
		return Stamp{uint64(seq), time.UnixMilli(milli).UTC()}
	})}, r.End()
}

// Encode returns the question.
func (p *Pick) Encode() []byte {
	var w wire.Writer
	writeList(&w, p.Seqs, (*wire.Writer).Uint)
	w.Len(p.Bytes)
	return w
}

// DecodePick is the reverse of Encode.
func DecodePick(data []byte) (Pick, error) {
	r := wire.NewReader(data)
	return Pick{readList(r, MaxListed, (*wire.Reader).Uint), upTo(r, maxFrameBytes)}, r.End()
}

// Picked is a report in the answer to a Pick.
type Picked struct {
	Report
	// Shortened means that it is only an excerpt, which may not read as the whole does.
	Shortened bool
}

// AppendReport adds a report to the answer to a Pick.
func AppendReport(answer []byte, saved Picked) []byte {
	w := wire.Writer(answer)
	writeReport(&w, saved.Report)
	w.Bool(saved.Shortened)
	return w
}

// DecodeReports reads the answer to a Pick.
func DecodeReports(data []byte) (reports []Picked, _ error) {
	r := wire.NewReader(data)
	for r.More() && r.Err() == nil {
		reports = append(reports, Picked{readReport(r), r.Bool()})
	}
	return reports, r.End()
}
