package message

import (
	"math"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// Fetch is the part of a Question that asks a quiet cloudlet about its log, for its stand-in at the hub. It needs no scheme, and gets a Supply.
type Fetch struct {
	// Lookup is nil if the question is for the epoch's cuts up to At, and for the votes in their window.
	Lookup *Lookup
	At     tally.Moment
	// Standing asks the same of every later cut, until another standing fetch or a Restart comes.
	Standing bool

	// Held are the votes that the hub had, as the question reads them, after the link's first Received supplies.
	Held     replica.Spans
	Received uint64
	// Most is how many reports' votes one supply may bring.
	Most uint64
	// BookThrough asks for the labels up to that seq, from the window's start or from Lookup.BookAfter.
	BookThrough uint64
}

// WholeBook is a BookThrough that asks for all of the book's end.
const WholeBook = 1 << 39

// Lookup asks about parts of the log whose time has passed.
type Lookup struct {
	// Votes are of just the reports that entered the log late if OnlyLate is set.
	Votes    replica.Spans
	OnlyLate bool
	// CutsAt are Unix times in milliseconds.
	CutsAt    []int64
	Checks    []Check
	Censuses  []entries.Digest
	BookAfter uint64
}

// fetchByte begins a Question with a Fetch.
const fetchByte = 0x81

// encodeFetch returns fetchByte, a byte of flags, a byte with the frame's slots and the moment, and then the fields in order.
func (q *Question) encodeFetch() []byte {
	f, w := q.Fetch, wire.Writer{fetchByte}
	w.Byte(flags(q.Urgent, q.Check != nil, q.Vocabulary == 1, q.Frame.Update != nil, q.Loan != nil, f.Lookup != nil, f.Standing))
	w.Byte(byte(q.Frame.Slot | q.Frame.From<<2 | int(f.At)<<4))
	w.Uint(q.ID)
	w.Uint(uint64(q.Epoch))
	if q.Check != nil {
		writeCheck(&w, *q.Check)
	}
	if q.Frame.Update != nil {
		q.Frame.Update.encode(&w)
	}
	if q.Loan != nil {
		q.Loan.encode(&w)
	}
	writeList(&w, f.Held, writeSpan)
	w.Uint(f.Received)
	w.Uint(f.Most)
	w.Uint(f.BookThrough)
	if l := f.Lookup; l != nil {
		writeList(&w, l.Votes, writeSpan)
		w.Bool(l.OnlyLate)
		writeList(&w, l.CutsAt, (*wire.Writer).Int)
		writeList(&w, l.Checks, writeCheck)
		writeList(&w, l.Censuses, writeDigest)
		w.Uint(l.BookAfter)
	}
	return w
}

func decodeFetch(data []byte) (*Question, error) {
	r, f := wire.NewReader(data[1:]), &Fetch{}
	q := &Question{Fetch: f}
	var check, secondVocabulary, frame, loan, lookup bool
	readFlags(r, &q.Urgent, &check, &secondVocabulary, &frame, &loan, &lookup, &f.Standing)
	slots := int(r.Byte())
	q.Vocabulary, q.Frame, f.At = int(flags(secondVocabulary)), Placed{Slot: slots & 3, From: slots >> 2 & 3}, tally.Moment(slots>>4)
	q.ID, q.Epoch = readValue(r), int64(readValue(r))
	if check {
		q.Check = new(readCheck(r))
	}
	if frame {
		q.Frame.Update = decodeUpdate(r)
	}
	if loan {
		q.Loan = decodeLoan(r)
	}
	f.Held, f.Received, f.Most, f.BookThrough = readSpans(r), r.Uint(), r.UintUpTo(math.MaxInt32), readValue(r)
	if lookup {
		f.Lookup = &Lookup{readSpans(r), r.Bool(), readList(r, (*wire.Reader).Int), readList(r, readCheck), readList(r, readDigest), readValue(r)}
	}
	if f.At > tally.Late || lookup && f.Standing {
		r.Fail()
	}
	return q, r.End()
}

func writeList[T any](w *wire.Writer, list []T, write func(*wire.Writer, T)) {
	w.Len(len(list))
	for _, item := range list {
		write(w, item)
	}
}

func readList[T any](r *wire.Reader, read func(*wire.Reader) T) (list []T) {
	for n := r.Len(); n > 0 && r.Err() == nil; n-- {
		list = append(list, read(r))
	}
	return list
}

func writeCheck(w *wire.Writer, c Check) {
	w.Uint(c.Cut)
	w.Fixed64(c.Hash)
}

func readCheck(r *wire.Reader) Check { return Check{r.Uint(), r.Fixed64()} }

func writeDigest(w *wire.Writer, d entries.Digest) { w.Fixed64(uint64(d)) }

func readDigest(r *wire.Reader) entries.Digest { return entries.Digest(r.Fixed64()) }

func writeSpan(w *wire.Writer, s replica.Span) {
	w.Uint(s.After)
	w.Uint(s.Len())
}

func readSpan(r *wire.Reader) replica.Span {
	after := readValue(r)
	return replica.Span{After: after, Through: after + readValue(r)}
}

func readSpans(r *wire.Reader) replica.Spans {
	return replica.Spans(nil).With(readList(r, readSpan)...)
}
