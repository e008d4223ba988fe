package call

import (
	"time"

	"crest/internal/base/wire"
)

const (
	// RetellAfter is how long one Caller stands for all the calls of its sender.
	RetellAfter = 10 * time.Minute
	// CallerBytes is about what a Caller adds to a question.
	CallerBytes = 9
)

// Caller is a device that has called at some time, which is rounded down to a second.
type Caller struct {
	// Sender is its SenderKey.
	Sender uint64
	At     time.Time
}

// Callers tells a cloudlet who has called at the cloudlets around it, since a phone may move between two messages.
// The answer is a Callers that has only Through.
type Callers struct {
	// Through marks how far the cloudlet has been told. It is about the Unix millisecond at which the hubs got the last of those calls.
	Through uint64
	List    []Caller
}

// Encode returns the question, or the answer.
func (c *Callers) Encode() []byte {
	var w wire.Writer
	var last int64
	w.Uint(c.Through)
	for _, caller := range c.List {
		w.Uint(caller.Sender)
		w.Int(caller.At.Unix() - last)
		last = caller.At.Unix()
	}
	return w
}

// DecodeCallers is the reverse of Encode.
func DecodeCallers(data []byte) (*Callers, error) {
	r := wire.NewReader(data)
	c := &Callers{Through: r.Uint()}
	for last := int64(0); r.More(); {
		sender := r.Uint()
		last += r.Int()
		c.List = append(c.List, Caller{sender, time.Unix(last, 0)})
	}
	return c, r.End()
}
