package photo

import (
	"bufio"
	"encoding/binary"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"

	"crest/internal/wire"
)

// The hub opens a bulk stream for each request. A request is one frame: a
// varint length, a kind byte and the fields in the order of its type. The
// cloudlet sends the reply that the type describes, and ends the stream.
const (
	kindWatch = iota + 1
	kindAsk
	kindFetch
)

// Limits of the messages.
const (
	PerEvent     = 3 // previews, and sample texts, kept for an event
	MaxQuestions = 64
	MaxTextBytes = 160

	maxFrameBytes = 8192
	maxIndex      = 1<<16 - 1
)

// The first byte of the reply to a Watch or a Fetch.
const (
	Absent  byte = 0
	Present byte = 1
)

// Request is a Watch, an Ask or a Fetch.
type Request interface {
	encode(w *wire.Writer)
}

// Watch gets the reply Present once the cloudlet has any photo at all. Until
// then the stream is silent, so a cloudlet without photos costs nothing.
type Watch struct{}

// Ask gets one Answer frame for each question, in order, as each is ready.
type Ask struct {
	// Target is the size in bytes that previews should aim for.
	Target    int
	Questions []Question
}

// Question asks what a cloudlet has about an event, as of an epoch.
type Question struct {
	Epoch int64
	Event uint64
	// Photos and Texts are how many of each the hub would like.
	Photos, Texts int
	// Have are the previews that the hub has or is fetching.
	Have []Shot
}

// Answer is the reply to a Question.
type Answer struct {
	Offers []Offer
	Texts  []string
	// More means that the cloudlet stopped looking, to answer sooner.
	More bool
}

// Source says how to make a preview, so that a restarted cloudlet can still serve it.
type Source struct {
	Seq    uint64 `json:"seq"`
	Index  int    `json:"index"` // among the report's photos
	Target int    `json:"target"`
}

// Offer is a preview that a cloudlet can send.
type Offer struct {
	Shot
	Source
	Size int `json:"size"`
}

// Fetch gets the reply Absent, or Present and the preview's bytes from Offset on.
type Fetch struct {
	ID ID
	Source
	Offset int
}

func (Watch) encode(w *wire.Writer) { w.Byte(kindWatch) }

func (a Ask) encode(w *wire.Writer) {
	w.Byte(kindAsk)
	w.Len(a.Target)
	writeList(w, a.Questions, func(w *wire.Writer, q Question) {
		w.Int(q.Epoch)
		w.Uint(q.Event)
		w.Len(q.Photos)
		w.Len(q.Texts)
		writeList(w, q.Have, writeShot)
	})
}

func (f Fetch) encode(w *wire.Writer) {
	w.Byte(kindFetch)
	w.Bytes(f.ID[:])
	writeSource(w, f.Source)
	w.Len(f.Offset)
}

// WriteRequest sends a request.
func WriteRequest(to io.Writer, request Request) error {
	var w wire.Writer
	request.encode(&w)
	return writeFrame(to, w)
}

// ReadRequest receives a request.
func ReadRequest(from *bufio.Reader) (Request, error) {
	r, err := readFrame(from)
	if err != nil {
		return nil, err
	}
	var request Request
	switch r.Byte() {
	case kindWatch:
		request = Watch{}
	case kindAsk:
		request = Ask{upTo(r, MaxBytes), readList(r, MaxQuestions, readQuestion)}
	case kindFetch:
		request = Fetch{readID(r), readSource(r), upTo(r, MaxBytes)}
	default:
		r.Fail()
	}
	return request, r.End()
}

// WriteAnswer sends an answer.
func WriteAnswer(to io.Writer, a Answer) error {
	var w wire.Writer
	writeList(&w, a.Offers, func(w *wire.Writer, o Offer) {
		writeShot(w, o.Shot)
		writeSource(w, o.Source)
		w.Len(o.Size)
	})
	writeList(&w, a.Texts, (*wire.Writer).Text)
	w.Bool(a.More)
	return writeFrame(to, w)
}

// ReadAnswer receives an answer. Its texts have passed through Excerpt.
func ReadAnswer(from *bufio.Reader) (Answer, error) {
	r, err := readFrame(from)
	if err != nil {
		return Answer{}, err
	}
	a := Answer{
		Offers: readList(r, PerEvent, func(r *wire.Reader) Offer {
			return Offer{readShot(r), readSource(r), upTo(r, MaxBytes)}
		}),
		Texts: readList(r, PerEvent, func(r *wire.Reader) string { return Excerpt(r.Text()) }),
		More:  r.Bool(),
	}
	return a, r.End()
}

// Excerpt gives a report's text as one line of at most MaxTextBytes.
func Excerpt(text string) string {
	const ellipsis = "…"
	isGap := func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }
	text = strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, "\uFFFD"), isGap), " ")
	if len(text) <= MaxTextBytes {
		return text
	}
	end := MaxTextBytes - len(ellipsis)
	for !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end] + ellipsis
}

// AddText appends text to texts, unless it is empty, they hold it already in
// any letter case, or there are PerEvent of them.
func AddText(texts []string, text string) []string {
	if text == "" || len(texts) >= PerEvent {
		return texts
	}
	for _, t := range texts {
		if strings.EqualFold(t, text) {
			return texts
		}
	}
	return append(texts, text)
}

func readQuestion(r *wire.Reader) Question {
	return Question{r.Int(), r.Uint(), upTo(r, PerEvent), upTo(r, PerEvent), readList(r, PerEvent, readShot)}
}

func writeShot(w *wire.Writer, s Shot) {
	w.Bytes(s.ID[:])
	w.Fixed64(s.Look)
}

func readShot(r *wire.Reader) Shot { return Shot{readID(r), r.Fixed64()} }

func readID(r *wire.Reader) (id ID) {
	if b := r.Bytes(); len(b) == len(id) {
		return ID(b)
	}
	r.Fail()
	return id
}

func writeSource(w *wire.Writer, s Source) {
	w.Uint(s.Seq)
	w.Len(s.Index)
	w.Len(s.Target)
}

func readSource(r *wire.Reader) Source { return Source{r.Uint(), upTo(r, maxIndex), upTo(r, MaxBytes)} }

func upTo(r *wire.Reader, limit uint64) int { return int(r.UintUpTo(limit)) }

func writeList[T any](w *wire.Writer, list []T, write func(*wire.Writer, T)) {
	w.Len(len(list))
	for _, item := range list {
		write(w, item)
	}
}

func readList[T any](r *wire.Reader, limit uint64, read func(*wire.Reader) T) []T {
	var list []T
	for range r.UintUpTo(limit) {
		list = append(list, read(r))
	}
	return list
}

func writeFrame(to io.Writer, body []byte) error {
	var frame wire.Writer
	frame.Bytes(body)
	_, err := to.Write(frame)
	return err
}

func readFrame(from *bufio.Reader) (*wire.Reader, error) {
	size, err := binary.ReadUvarint(from)
	if err != nil {
		return nil, err
	}
	if size > maxFrameBytes {
		return nil, wire.ErrMalformed
	}
	body := make([]byte, size)
	_, err = io.ReadFull(from, body)
	return wire.NewReader(body), err
}
