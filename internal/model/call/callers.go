package call

import (
	"time"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

const (
	// RetellAfter is how long one Caller stands for all the calls of its sender.
	RetellAfter = 10 * time.Minute
	// CallerBytes is about what a Caller adds to News.
	CallerBytes = 9
)

// A cloudlet sends a report that is no call only if it knows that its sender has called, and a phone may move between two
// messages. A fleet has far more callers than one cloudlet has writers. So each names its writers, and hears which have called.

// Pace returns how often a link may carry writers or callers, and how many bytes of them each time. That is an eighth of its budget.
func Pace(epoch time.Duration, budget int64) (gap time.Duration, bytes int) {
	const mostPerEpoch, leastBytes, mostBytes = 20, 400, 6000
	share := budget / 8
	times := max(min(share/leastBytes, mostPerEpoch, int64(epoch/time.Second)), 1)
	return epoch / time.Duration(times), int(min(max(share/times, leastBytes), mostBytes))
}

// Caller is a device that has called at some time, which is rounded down to a second.
type Caller struct {
	// Sender is its SenderKey.
	Sender uint64
	At     time.Time
	// Doubt means that it has only written what may be a plea.
	Doubt bool `json:",omitempty"`
	// Former means that its calls are in an ended operation. Two such give the first and the last time at which a report goes with those.
	Former bool `json:",omitempty"`
}

// formerBit lies above any SenderKey, and so costs other callers no byte.
const formerBit = keyBits + 1

// Standing is what a cloudlet has from earlier links.
type Standing struct {
	// Through is that of the last News that it has heard.
	Through uint64
	// DoneUntil is a time up to which it will name no writers again. It must be told of any earlier call that comes late.
	DoneUntil time.Time
}

// News is all that a hub says after its Cursor. Any of it may be zero.
type News struct {
	// Confirmed counts the frames that are committed.
	Confirmed uint64
	// Found has callers whom the cloudlet may have named, and Late those whose calls came after the hubs were done with its names.
	Found, Late []Caller
	// Through marks how far the cloudlet has been told of late callers. It is about the Unix millisecond at which the last came.
	Through uint64
	// Done counts the Names that the hub is done with.
	Done uint64
	// Bits is how long a name must be, among so many callers.
	Bits int
	// Wanted asks for the messages that some Stubs stand for.
	Wanted []report.OriginID
}

// Encode returns the news as a note.
func (n *News) Encode() []byte {
	var w wire.Writer
	for _, number := range []uint64{n.Confirmed, n.Through, n.Done, uint64(n.Bits)} {
		w.Uint(number)
	}
	WriteCallers(&w, n.Found)
	if WriteCallers(&w, n.Late); len(n.Wanted) > 0 {
		WriteOrigins(&w, n.Wanted, report.OriginID{})
	}
	return w
}

// DecodeNews is the reverse of Encode.
func DecodeNews(data []byte) (*News, error) {
	r := wire.NewReader(data)
	n := &News{Confirmed: r.Uint(), Through: r.Uint(), Done: r.Uint(), Bits: int(r.UintUpTo(MostBits)), Found: ReadCallers(r), Late: ReadCallers(r)}
	if r.More() {
		n.Wanted = ReadOrigins(r, report.OriginID{})
	}
	return n, r.End()
}

// WriteCallers appends some callers.
func WriteCallers(w *wire.Writer, list []Caller) {
	var last int64
	w.Len(len(list))
	for _, caller := range list {
		w.Uint(bitsOf(caller.Former)<<formerBit | caller.Sender<<1 | bitsOf(caller.Doubt))
		w.Int(caller.At.Unix() - last)
		last = caller.At.Unix()
	}
}

// ReadCallers is the reverse of WriteCallers.
func ReadCallers(r *wire.Reader) (list []Caller) {
	var last int64
	for range r.Len() {
		sender := r.Uint()
		last += r.Int()
		list = append(list, Caller{sender &^ (1 << formerBit) >> 1, time.Unix(last, 0), sender&1 == 1, sender>>formerBit&1 == 1})
	}
	return list
}
