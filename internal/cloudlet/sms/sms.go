package sms

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Path is where a cloudlet takes its gateway's requests.
const Path = "/v1/sms"

// phoneNumber is a sender who can be written to, unlike a short code or a brand's name.
var phoneNumber = regexp.MustCompile(`^\+?\d{7,15}$`)

// Log is the cloudlet's store.
type Log interface {
	Save(ctx context.Context, r *report.Report, photos [][]byte) (seq uint64, repeated bool, err error)
	FindOrigin(report.OriginID) (store.Saved, error)
	Find(reporter, id string) (store.Saved, error)
	MayHaveHad(r *report.Report, sent time.Time) (bool, error)
	Operations() (operation.List, <-chan struct{})
	CameBeforeTheDrill(*store.Saved) bool
	IsSettled(seq uint64) bool
	LeftInTheDrill(reporter string) ([]store.Saved, error)
	Now() (time.Time, bool)
	Get(seq uint64) (store.Saved, error)
	Head() uint64
	Dir() string
	Mode() (store.Mode, <-chan struct{})
	Scan(after, through uint64, fn func(store.Saved) error) error
	ScanHeld(after uint64, fn func(place uint64, saved store.Saved) error) error
	EachHeld(func(store.Saved, []store.Digest) error) error
}

// Answers gives all but the first n answers to this cloudlet's callers, and a channel that is closed when there are more.
type Answers func(n uint64) (answers []call.Reply, next uint64, changed <-chan struct{})

type message struct {
	id, from, text string
	// sent is zero unless the gateway says when the network took the message.
	sent time.Time
}

// gateway is what differs between Twilio and Kannel.
type gateway interface {
	// read returns errForged for a request that the gateway did not send.
	read(*http.Request) (message, error)
	// reply texts back nothing for "".
	reply(w http.ResponseWriter, text string)
	request(ctx context.Context, to, text string) (*http.Request, error)
}

var errForged = errors.New(`the signature or the password is wrong; check "secret" and "webhook_url" under "sms" in the cloudlet's settings`)

// Desk is one cloudlet's end of a gateway.
type Desk struct {
	// WasTexted and NoteTexted must be set before Run. They ask and tell the hubs that a gateway has taken an answer, by its key.
	WasTexted  func(answer uint64) bool
	NoteTexted func(answer uint64) error

	gateway
	// box, unless nil, brings the texts and takes the answers.
	box     *bearerbox
	secret  string
	log     Log
	rules   func() *rules.Rules
	answers Answers
	backlog backlog
	pacer   *pacer
	senders *senders

	lastReader atomic.Pointer[readerOf]
}

// New returns a desk for checked settings.
func New(settings config.SMS, log Log, current func() *rules.Rules, answers Answers) *Desk {
	d := &Desk{gateway: kannel(settings), secret: settings.Secret, log: log, rules: current, answers: answers, pacer: newPacer(), senders: &senders{log: log}}
	if settings.Gateway == config.Twilio {
		d.gateway = twilio(settings)
	}
	if settings.Bearerbox != "" {
		d.box = &bearerbox{address: settings.Bearerbox, number: settings.Number}
	}
	if hasRunBefore := log.Head() > 0; hasRunBefore {
		d.backlog.interrupt()
	}
	return d
}

// errNotSaved wraps an error after which the gateway should try again.
var errNotSaved = errors.New("it cannot be saved now")

func (d *Desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, report.MaxJSONBytes)
	m, err := d.read(r)
	var reply string
	if err == nil {
		reply, err = d.take(r.Context(), m, time.Now())
	}
	switch {
	case errors.Is(err, errForged):
		refuse(w, http.StatusForbidden, err)
	case errors.Is(err, errNotSaved):
		refuse(w, http.StatusServiceUnavailable, err)
	case err != nil:
		refuse(w, http.StatusBadRequest, err)
	default:
		d.reply(w, reply)
	}
}

// take saves a message, and returns what to text back, or "". It was written at some time up to writtenBy.
func (d *Desk) take(ctx context.Context, m message, writtenBy time.Time) (reply string, _ error) {
	if m.id == "" || m.from == "" {
		return "", errors.New("the message lacks its ID or its sender; set the gateway up as in docs/sms.md")
	}
	told := d.reportOf(m)
	if m.isEmpty() {
		return d.paced(m, noWords, told), nil
	}
	if err := told.Validate(0); err != nil {
		return "", err
	}
	saved, err := d.save(ctx, m, *told, writtenBy)
	if err != nil {
		d.backlog.interrupt()
		return "", fmt.Errorf("%w: %w", errNotSaved, err)
	}
	sort, about := d.replyTo(&saved)
	return d.paced(m, sort, about), nil
}

// paced returns the words of a reply, and notes that it is sent, or else "".
func (d *Desk) paced(m message, sort sortOfReply, about *report.Report) string {
	if sort == noReply || !phoneNumber.MatchString(m.from) || !d.pacer.allows(m, sort, time.Now()) {
		return ""
	}
	if sort.asks() {
		d.pacer.noteAsked(m.from, about.ID, time.Now())
	}
	return textOf(sort, d.languageOf(about), sort == realReceipt || d.takesForAnActor(m.from))
}

func (m message) isEmpty() bool { return strings.TrimSpace(m.text) == "" }

func (d *Desk) reportOf(m message) *report.Report {
	told := &report.Report{ID: m.id, Reporter: d.reporterOf(m.from), Text: strings.ToValidUTF8(m.text, "\uFFFD"), Contact: m.from, Relayed: true, Time: d.backlog.timeOf(m)}
	if _, fetchesLate := d.gateway.(twilio); fetchesLate && told.Time == "" {
		told.Time = time.Now().UTC().Format(time.RFC3339)
	}
	return told
}

// refuse also logs, since no person reads a gateway's reply.
func refuse(w http.ResponseWriter, status int, err error) {
	slog.Warn("a text message was not saved", "error", err)
	http.Error(w, err.Error(), status)
}

// save returns a message's turn as it is saved. It keeps both messages if a gateway has given two the same ID.
func (d *Desk) save(ctx context.Context, m message, told report.Report, writtenBy time.Time) (turn, error) {
	saved, err := d.saveOnce(ctx, m, told, writtenBy)
	if errors.Is(err, store.ErrConflict) {
		told.ID = fmt.Sprintf("%x", sha256.Sum256([]byte(told.ID+"\n"+told.Text)))
		return d.saveOnce(ctx, m, told, writtenBy)
	}
	return saved, err
}

// saveOnce saves a turn's call first, so that none is lost once its text is saved.
func (d *Desk) saveOnce(ctx context.Context, m message, told report.Report, writtenBy time.Time) (t turn, err error) {
	if first, unknown := d.log.Find(told.Reporter, told.ID); unknown != nil {
		t = d.turnOf(m, told, writtenBy)
	} else {
		t = d.repeatOf(m, told, &first.Report)
	}
	if t.call != nil {
		_, _, err = d.log.Save(ctx, new(*t.call), nil)
	}
	if err == nil {
		_, _, err = d.log.Save(ctx, new(t.text), nil)
	}
	return t, err
}

// repeatOf makes of a retry just what was made of the first try.
func (d *Desk) repeatOf(m message, told report.Report, was *report.Report) turn {
	told.Time = was.Time
	if isAnswerIn(was, told.Text) {
		told.Text, told.Remarks, told.Danger, told.NoDanger, told.CorrectsID = was.Text, was.Remarks, was.Danger, was.NoDanger, was.CorrectsID
	}
	if made, err := d.log.Find(told.Reporter, told.ID+unclearSuffix); err == nil {
		return turn{text: told, call: new(unclearCall(told, made.Report.CorrectsID, made.Report.Text))}
	}
	if asked, err := d.log.Find(told.Reporter, d.pacer.promptsTo(m.from).asked); err == nil && d.pacer.gotAgain(m) {
		return turn{text: told, again: &asked.Report}
	}
	return turn{text: told}
}

// reporterOf cannot be worked out from the number, or anybody could send another's all-clear, or read their answers.
func (d *Desk) reporterOf(number string) string {
	name := hmac.New(sha256.New, []byte(d.secret))
	name.Write([]byte(number))
	return fmt.Sprintf("%s%x", call.TextPrefix, name.Sum(nil)[:12])
}
