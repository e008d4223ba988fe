package photo

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// The hub opens a bulk stream for each request. A request is one frame: a
// varint length, a byte with the version in its high half and the kind in its
// low half, and the fields in the order of its type. The cloudlet sends the
// reply that the type describes, and ends the stream.
const (
	version = 5

	kindWatch = version<<4 + iota
	kindAsk
	kindFetch
	kindSlice
	kindAlbum
)

// ErrVersion refuses a request of another version.
var ErrVersion = errors.New("the hub asks for photos in another version of the messages; run the same release on hubs and cloudlets")

// Limits of the messages.
const (
	PerEvent     = 3            // previews, and sample texts, shown for an event
	MaxShown     = 4 * PerEvent // reports in a question's Shown
	MaxQuestions = 64
	MaxTextBytes = 500 // holds 99 in 100 real reports whole

	maxFrameBytes = 1 << 20 // holds the largest report, or a large scheme
	maxIndex      = 1<<16 - 1
)

// The first byte of the reply to a Fetch.
const (
	Absent  byte = 0
	Present byte = 1
)

// Request is a Watch, an Ask, a Fetch, a Slice or an Album.
type Request interface {
	encode(w *wire.Writer)
}

// Watch gets a Stock frame whenever the cloudlet has counted its reports anew. The
// stream is silent while it has no photo at all, so a cloudlet without photos costs nothing.
type Watch struct {
	// Most is how many photos may be listed, over all events.
	Most int
}

// Ask gets one Answer frame for each question, in order, as each is ready.
type Ask struct{ Questions []Question }

// Question asks what a cloudlet has about an event, as of an epoch.
type Question struct {
	Epoch int64
	// Scheme is the one that gave the event its ID. Under another, a new ID may name another event.
	Scheme entries.Digest
	Event  uint64
	// Through is the last report that may be given, or 0 before the epoch's cut.
	Through uint64
	// Shown are the reports whose texts or photos the hub shows under the event.
	Shown []uint64
	// Basis is sent to a cloudlet that has answered Uncounted.
	Basis *Basis

	// Photos asks for a list of the event's newest photos.
	Photos bool

	// Texts is how many the hub would like, of reports received after
	// TextsAfter. HaveTexts are the reports whose texts it shows.
	Texts      int
	TextsAfter time.Time
	HaveTexts  []uint64
}

// Basis is what a cloudlet needs to count an epoch again.
type Basis struct {
	Cuts ranking.Cuts
	// Scheme is the entries of the scheme, or of its part for the window, as their difference from none. If it is empty, the answer has the window's Touches.
	Scheme []byte
	// Report LogCut has the hash LogHash in the log that the cuts are of. Another log must not be counted. Zero means unknown.
	LogCut, LogHash uint64
	Senders         Senders
}

// Senders says whose reports an epoch counted at each cloudlet. Today's rules may differ.
type Senders struct {
	Muted   []string        `json:"muted,omitempty"`
	Carried []rules.Carried `json:"carried,omitempty"`
}

// Answer is the reply to a Question.
type Answer struct {
	Photos []Original
	Texts  []Report
	// Withdrawn are those of Shown that no longer count for the event, because
	// a later report corrected them, took them back or forwarded them again.
	Withdrawn []uint64
	// Uncounted means that it does not hold a count of that epoch under that scheme.
	Uncounted bool
	// Touches answers a Basis without a Scheme. It is empty if they are too many.
	Touches []byte
}

// Report is a saved report. From it the hub works out under which events its
// text and its photos belong.
type Report struct {
	Seq uint64 `json:"seq,omitempty"`
	// Received is zero if the cloudlet had no clock.
	Received time.Time     `json:"received,omitzero"`
	Content  report.Report `json:"content,omitzero"`
}

// Source says how to make a preview, so that a restarted cloudlet can still serve it.
type Source struct {
	Seq    uint64 `json:"seq"`
	Index  int    `json:"index"` // among the report's photos
	Target int    `json:"target"`
}

// Offer describes a preview.
type Offer struct {
	Shot
	Source
	Size int `json:"size"`
	// Digest is that of the Original.
	Digest uint32 `json:"digest,omitempty"`
}

// Fetch gets the reply Absent, or Present, a frame with the preview's Offer and its Report,
// and then its bytes: from Offset on if it has that ID, and otherwise all.
type Fetch struct {
	ID ID
	Source
	Offset int
}

// Slice gets a Sheet frame, and then up to Length bytes of a full-size photo from Offset on.
type Slice struct {
	// Shot and Source are the preview's. A log that was replaced may have another photo there.
	Shot
	Source
	FullTarget, Offset, Length int
}

// Sheet describes a full-size photo, or says why there is none.
type Sheet struct {
	Sum     ID     `json:"sum"`
	Size    int    `json:"size"`
	Refusal string `json:"refusal,omitempty"`
}

func (r Watch) encode(w *wire.Writer) {
	w.Byte(kindWatch)
	w.Len(r.Most)
}

func (a Ask) encode(w *wire.Writer) {
	w.Byte(kindAsk)
	writeList(w, a.Questions, writeQuestion)
}

func (f Fetch) encode(w *wire.Writer) {
	w.Byte(kindFetch)
	w.Bytes(f.ID[:])
	writeSource(w, f.Source)
	w.Len(f.Offset)
}

func (s Slice) encode(w *wire.Writer) {
	w.Byte(kindSlice)
	writeShot(w, s.Shot)
	writeSource(w, s.Source)
	w.Len(s.FullTarget)
	w.Len(s.Offset)
	w.Len(s.Length)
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
	switch kind := r.Byte(); kind {
	case kindWatch:
		request = Watch{upTo(r, MaxStock)}
	case kindAsk:
		request = Ask{readList(r, MaxQuestions, readQuestion)}
	case kindFetch:
		request = Fetch{readID(r), readSource(r), upTo(r, MaxBytes)}
	case kindSlice:
		request = Slice{readShot(r), readSource(r), upTo(r, MaxFullBytes), upTo(r, MaxFullBytes), upTo(r, MaxFullBytes)}
	case kindAlbum:
		request = Album{readSource(r), report.ReadOriginID(r), r.Text()}
	default:
		if kind>>4 != version {
			return nil, ErrVersion
		}
		r.Fail()
	}
	return request, r.End()
}

// WriteAnswer sends an answer.
func WriteAnswer(to io.Writer, a Answer) error {
	var w wire.Writer
	writeList(&w, a.Photos, writeOriginal)
	writeList(&w, a.Texts, writeReport)
	writeList(&w, a.Withdrawn, (*wire.Writer).Uint)
	writeUncounted(&w, a.Uncounted, a.Touches)
	return writeFrame(to, w)
}

// ReadAnswer receives an answer.
func ReadAnswer(from *bufio.Reader) (Answer, error) {
	r, err := readFrame(from)
	if err != nil {
		return Answer{}, err
	}
	a := Answer{
		Photos:    readList(r, MaxListedPhotos, readOriginal),
		Texts:     readList(r, PerEvent, readReport),
		Withdrawn: readList(r, MaxShown, (*wire.Reader).Uint),
	}
	a.Uncounted, a.Touches = readUncounted(r)
	return a, r.End()
}

// WriteOffer describes a fetched preview, and gives the report that it belongs to.
func WriteOffer(to io.Writer, o Offer, saved Report) error {
	var w wire.Writer
	writeShot(&w, o.Shot)
	writeSource(&w, o.Source)
	w.Len(o.Size)
	w.Fixed32(o.Digest)
	writeReport(&w, saved)
	return writeFrame(to, w)
}

// ReadOffer is the reverse of WriteOffer.
func ReadOffer(from *bufio.Reader) (Offer, Report, error) {
	r, err := readFrame(from)
	if err != nil {
		return Offer{}, Report{}, err
	}
	return Offer{readShot(r), readSource(r), upTo(r, MaxBytes), r.Fixed32()}, readReport(r), r.End()
}

// WriteSheet starts the reply to a Slice.
func WriteSheet(to io.Writer, s Sheet) error {
	var w wire.Writer
	w.Bytes(s.Sum[:])
	w.Len(s.Size)
	w.Text(s.Refusal)
	return writeFrame(to, w)
}

// ReadSheet receives the start of the reply to a Slice.
func ReadSheet(from *bufio.Reader) (Sheet, error) {
	r, err := readFrame(from)
	if err != nil {
		return Sheet{}, err
	}
	s := Sheet{readID(r), upTo(r, MaxFullBytes), Excerpt(r.Text())}
	if s.Size == 0 && s.Refusal == "" {
		r.Fail()
	}
	return s, r.End()
}

func writeQuestion(w *wire.Writer, q Question) {
	w.Int(q.Epoch)
	w.Fixed64(uint64(q.Scheme))
	w.Uint(q.Event)
	w.Uint(q.Through)
	writeList(w, q.Shown, (*wire.Writer).Uint)
	if w.Bool(q.Basis != nil); q.Basis != nil {
		writeJSON(w, q.Basis.Cuts)
		w.Bytes(q.Basis.Scheme)
		w.Uint(q.Basis.LogCut)
		w.Fixed64(q.Basis.LogHash)
		writeJSON(w, q.Basis.Senders)
	}
	w.Bool(q.Photos)
	w.Len(q.Texts)
	writeTime(w, q.TextsAfter)
	writeList(w, q.HaveTexts, (*wire.Writer).Uint)
}

func readQuestion(r *wire.Reader) Question {
	q := Question{Epoch: r.Int(), Scheme: entries.Digest(r.Fixed64()), Event: r.Uint(), Through: r.Uint()}
	q.Shown = readList(r, MaxShown, (*wire.Reader).Uint)
	if r.Bool() {
		q.Basis = &Basis{readJSON[ranking.Cuts](r), r.Bytes(), r.Uint(), r.Fixed64(), readJSON[Senders](r)}
	}
	q.Photos = r.Bool()
	q.Texts, q.TextsAfter, q.HaveTexts = upTo(r, PerEvent), readTime(r), readList(r, PerEvent, (*wire.Reader).Uint)
	return q
}

func writeReport(w *wire.Writer, saved Report) {
	w.Uint(saved.Seq)
	writeTime(w, saved.Received)
	writeJSON(w, saved.Content)
}

func readReport(r *wire.Reader) Report {
	return Report{r.Uint(), readTime(r), readJSON[report.Report](r)}
}

// A time travels as Unix milliseconds, or 0 for none.
func writeTime(w *wire.Writer, t time.Time) { w.Uint(uint64(max(t.UnixMilli(), 0))) }

func readTime(r *wire.Reader) time.Time {
	const lastMilli = 1 << 47 // in the year 6429; JSON takes none after 9999
	if milli := r.UintUpTo(lastMilli); milli > 0 {
		return time.UnixMilli(int64(milli)).UTC()
	}
	return time.Time{}
}

func writeJSON(w *wire.Writer, v any) {
	data, _ := json.Marshal(v) // cuts and saved reports always encode
	w.Bytes(data)
}

func readJSON[T any](r *wire.Reader) (v T) {
	if json.Unmarshal(r.Bytes(), &v) != nil {
		r.Fail()
	}
	return v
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
