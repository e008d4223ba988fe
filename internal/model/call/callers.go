package call

import (
	"time"

	"crest/internal/base/wire"
)

const (
	// RetellAfter is how long one Caller stands for all the calls of its sender.
	RetellAfter = 10 * time.Minute
	// LongestCut is how long callers at other cloudlets matter, since a cloudlet that was cut off hears of them late.
	LongestCut = 24 * time.Hour
	// CallerBytes is about what a Caller adds to a question.
	CallerBytes = 9
	// WriterBytes is what a Writer adds to an answer.
	WriterBytes = 4
)

// Caller is a device that has called at some time, which is rounded down to a second.
type Caller struct {
	// Sender is its SenderKey.
	Sender uint64
	At     time.Time
}

// Writer stands for a device that has sent a report, by the top of its SenderKey.
type Writer uint32

const bitsBelowWriter = 16

// WriterOf shortens a SenderKey.
func WriterOf(sender uint64) Writer { return Writer(sender >> bitsBelowWriter) }

// FirstSender is the lowest SenderKey that w stands for.
func (w Writer) FirstSender() uint64 { return uint64(w) << bitsBelowWriter }

// Stretch is the reports of a log after one seq, through another.
type Stretch struct{ After, Through uint64 }

// Callers tells a cloudlet who has called elsewhere, since a phone may move between two messages, and is also its answer.
// Where a fleet has too many callers for that, the cloudlet names those who write to it, and is told which of them have called.
// An empty question begins an exchange.
type Callers struct {
	// Through marks how far the cloudlet has been told. It is about the Unix millisecond at which the hubs got the last of those calls.
	Through uint64
	List    []Caller

	// LeftOut, unless zero, means that List lacks callers up to Through, none of whom called before that time.
	LeftOut time.Time
	// Room is how many Writers the answer may have.
	Room int
	// Stretch, in an answer, is all that the cloudlet has named the writers of. A question gives it back once the hub is done with them.
	Stretch Stretch

	Writers []Writer
	// Naming means that the cloudlet has writers to name or to hear about, or may get some.
	Naming bool
	// DoneUntil is the time of the newest report that a hub is done with. It must be told of anyone who called before that.
	DoneUntil time.Time
}

// Begins reports whether a question is the first of an exchange.
func (c *Callers) Begins() bool { return c.Through == 0 && len(c.List) == 0 }

// Encode returns the question, or the answer.
func (c *Callers) Encode() []byte {
	var w wire.Writer
	w.Uint(c.Through)
	w.Int(milliOf(c.LeftOut))
	w.Int(milliOf(c.DoneUntil))
	w.Len(c.Room)
	w.Uint(c.Stretch.After)
	w.Uint(c.Stretch.Through)
	w.Bool(c.Naming)
	w.Len(len(c.Writers))
	for _, writer := range c.Writers {
		w.Fixed32(uint32(writer))
	}
	WriteCallers(&w, c.List)
	return w
}

// DecodeCallers is the reverse of Encode.
func DecodeCallers(data []byte) (*Callers, error) {
	const mostRoom = 1 << 20
	r := wire.NewReader(data)
	c := &Callers{
		Through: r.Uint(), LeftOut: timeAt(r, r.Int()), DoneUntil: timeAt(r, r.Int()), Room: int(r.UintUpTo(mostRoom)), Stretch: Stretch{r.Uint(), r.Uint()}, Naming: r.Bool(),
	}
	for range r.Len() {
		c.Writers = append(c.Writers, Writer(r.Fixed32()))
	}
	c.List = ReadCallers(r)
	return c, r.End()
}

// WriteCallers ends a message with some callers.
func WriteCallers(w *wire.Writer, list []Caller) {
	var last int64
	for _, caller := range list {
		w.Uint(caller.Sender)
		w.Int(caller.At.Unix() - last)
		last = caller.At.Unix()
	}
}

// ReadCallers is the reverse of WriteCallers.
func ReadCallers(r *wire.Reader) (list []Caller) {
	for last := int64(0); r.More(); {
		sender := r.Uint()
		last += r.Int()
		list = append(list, Caller{sender, time.Unix(last, 0)})
	}
	return list
}
