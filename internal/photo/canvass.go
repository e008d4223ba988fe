package photo

import (
	"time"

	"crest/internal/base/wire"
)

// Canvass asks a cloudlet whether anyone has reported an event after Since who had not between From and then. It gets one byte, a Canvassed.
type Canvass struct {
	// Question names the event, the scheme and the last report.
	Question
	From, Since time.Time
	// ClosedAt is when the event's incident was closed. A report that is older, and was carried in since, makes nobody new.
	ClosedAt time.Time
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
	return w
}

// DecodeCanvass is the reverse of Encode.
func DecodeCanvass(data []byte) (Canvass, error) {
	r := wire.NewReader(data)
	return Canvass{readQuestion(r), readTime(r), readTime(r), readTime(r)}, r.End()
}
