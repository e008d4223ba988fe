package photo

import (
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// Canvass asks a cloudlet whether anyone has reported an event after Since who had not between From and then. It gets one byte, a Canvassed.
// SchemeUnknown may be followed by Candidates.
type Canvass struct {
	// Question names the event, the scheme and the last report.
	Question
	From, Since time.Time
	// ClosedAt is when the event's incident was closed. A report that is older, and was carried in since, makes nobody new.
	ClosedAt time.Time
	// Matches, if Matched, are the seqs of those Candidates that are of the event. The cloudlet then needs no scheme.
	Matched bool
	Matches []uint64
}

// Canvassed answers a Canvass.
type Canvassed byte

// The answers.
const (
	SchemeUnknown Canvassed = iota
	NobodyNew
	SomeoneNew
)

// Encode returns the question.
func (c *Canvass) Encode() []byte {
	var w wire.Writer
	writeQuestion(&w, c.Question)
	for _, t := range []time.Time{c.From, c.Since, c.ClosedAt} {
		writeTime(&w, t)
	}
	w.Bool(c.Matched)
	writeList(&w, c.Matches, (*wire.Writer).Uint)
	return w
}

// DecodeCanvass is the reverse of Encode.
func DecodeCanvass(data []byte) (Canvass, error) {
	r := wire.NewReader(data)
	return Canvass{readQuestion(r), readTime(r), readTime(r), readTime(r), r.Bool(), readList(r, MostCandidates, (*wire.Reader).Uint)}, r.End()
}

// MostCandidates bounds the votes of Candidates.
const MostCandidates = 512

// Candidates are the votes on whose events a canvass depends, at a cloudlet that lacks the scheme. They have only their seqs and features.
type Candidates struct {
	// Vocabulary is the version that they were read by.
	Vocabulary string
	Site       *geo.Point
	Votes      []tally.Vote
}

// Encode returns the answer that brings them.
func (c *Candidates) Encode(readBy *feature.Extractor) []byte {
	w := wire.Writer{byte(SchemeUnknown)}
	w.Text(c.Vocabulary)
	if w.Bool(c.Site != nil); c.Site != nil {
		w.Int(int64(c.Site.Lat))
		w.Int(int64(c.Site.Lon))
	}
	writeList(&w, c.Votes, func(w *wire.Writer, vote tally.Vote) {
		w.Uint(vote.Seq)
		readBy.Encode(w, &vote.Features, c.Site)
	})
	return w
}

// DecodeCandidates reads those of an answer that begins with SchemeUnknown, given what finds a vocabulary's extractor or nil.
// It returns nil if there are none, or they cannot be read.
func DecodeCandidates(answer []byte, extractorOf func(version string) *feature.Extractor) *Candidates {
	r := wire.NewReader(answer[1:])
	c := &Candidates{Vocabulary: r.Text()}
	readBy := extractorOf(c.Vocabulary)
	if readBy == nil {
		return nil
	}
	if r.Bool() {
		c.Site = &geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())}
	}
	c.Votes = readList(r, MostCandidates, func(r *wire.Reader) tally.Vote { return tally.Vote{Seq: r.Uint(), Features: readBy.Decode(r, c.Site)} })
	if r.End() != nil {
		return nil
	}
	return c
}
