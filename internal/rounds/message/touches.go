package message

import (
	"math"

	"crest/internal/base/wire"
	"crest/internal/step/tally"
)

// Parts goes with each question of a link, but for fetches, once one has had a tally.Part for its scheme.
type Parts struct {
	// Heard is how many of the link's Touches the hub had had when it made the question's parts.
	Heard uint64
	// MostBytes is the longest update that Touches may bring. It is zero if the hub wants no more.
	MostBytes int
}

// Touches tells the hub what a cloudlet's votes touch in any catalog. It comes before any answer that rests on those votes.
type Touches struct {
	// Update changes the link's set of touches, which starts empty. It is nil if that would take too many bytes, and the cloudlet needs whole schemes.
	Update *Update
	// Declines, unless zero, is a question that will get no answer, since its part is likely to lack something.
	Declines uint64
	// Rewinds means that the cloudlet has dropped all of its tasks, scopes and notes, since a part for one of the last two lacks
	// something. It ignores questions until the hub has heard this. Book is then the last ranking that it has taken in.
	Rewinds bool
	Book    tally.Stamp
	// Then, unless empty, is the next message.
	Then []byte
}

// WantsTouches reports whether the answer must come after the touches of its window.
func (q *Question) WantsTouches() bool { return q.Parts != nil && q.Parts.MostBytes > 0 }

// Heard is as in Parts, which the question may lack.
func (q *Question) Heard() uint64 {
	if q.Parts == nil {
		return 0
	}
	return q.Parts.Heard
}

// Matches reports whether the answer depends on which events the votes match.
func (q *Question) Matches() bool { return q.Sums != nil || q.Sample != nil && q.Sample.Unmatched }

// partsByte begins a Question that has Parts.
const partsByte = 0x83

func (p *Parts) encode() wire.Writer {
	if p == nil {
		return nil
	}
	w := wire.Writer{partsByte}
	w.Uint(p.Heard)
	w.Len(p.MostBytes)
	return w
}

func decodeWithParts(data []byte) (*Question, error) {
	r := wire.NewReader(data[1:])
	parts := &Parts{r.Uint(), int(r.UintUpTo(math.MaxInt32))}
	if r.Err() != nil {
		return nil, r.Err()
	}
	q, err := decodeQuestion(r.Rest(), MostNotes)
	q.Parts = parts
	return q, err
}

// touchesStart begins Touches. In an Answer it would mean an empty body, which none has.
const touchesStart = "\x00\x00"

// IsTouches tells Touches from a cloudlet's other messages.
func IsTouches(data []byte) bool { return len(data) >= 2 && string(data[:2]) == touchesStart }

// AfterTouches returns the Then of Touches, which may be nil, and any other message as it is.
func AfterTouches(data []byte) []byte {
	if !IsTouches(data) {
		return data
	}
	t, _ := DecodeTouches(data) // A broken one has none.
	return t.Then
}

// Encode returns touchesStart, a byte of flags, and the fields in order.
func (t Touches) Encode() []byte {
	w := wire.Writer(touchesStart)
	if w.Byte(flags(t.Update != nil, t.Rewinds)); t.Update != nil {
		t.Update.encode(&w)
	}
	if w.Uint(t.Declines); t.Rewinds {
		t.Book.Write(&w)
	}
	return append(w, t.Then...)
}

// DecodeTouches reads a message of which IsTouches is true.
func DecodeTouches(data []byte) (t Touches, _ error) {
	r := wire.NewReader(data[len(touchesStart):])
	var update bool
	if readFlags(r, &update, &t.Rewinds); update {
		t.Update = decodeUpdate(r)
	}
	if t.Declines = r.Uint(); t.Rewinds {
		t.Book = tally.ReadStamp(r)
	}
	if r.More() {
		t.Then = r.Rest()
	}
	return t, r.Err()
}
