// Package sms saves text messages as reports, and texts commanders' answers back.
//
// A gateway gets its reply only once the report is durable, and sends a message again until it has one.
// The gateway's ID of the message is the report's, so a retry counts once.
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
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Path is where a cloudlet takes its gateway's requests.
const Path = "/v1/sms"

const (
	// Each reply fits one message in GSM's alphabet.
	savedReply = "Saved, but help is not promised. If you have not said where, text the address. / Guardado, sin promesa de ayuda. Si falta, escriba la direccion."
	emptyReply = "No words came, and pictures are not taken. Text what is wrong and where. / No llego texto. Escriba que pasa y donde."
	// In a drill, drillReply replaces both, and drillNote begins each answer.
	drillReply = "EXERCISE: no help is sent. In a real emergency, call emergency services. / SIMULACRO: no se envia ayuda. En una emergencia real, llame a emergencias." //nolint:misspell // It is Spanish.
	drillNote  = "EXERCISE / SIMULACRO: "
	// replyGap keeps a machine that answers every message from talking to the cloudlet for ever.
	replyGap    = 10 * time.Minute
	keptSenders = 1 << 14
)

// phoneNumber is a sender who can be written to, unlike a short code or a brand's name.
var phoneNumber = regexp.MustCompile(`^\+?\d{7,15}$`)

// Log is the cloudlet's store.
type Log interface {
	Save(ctx context.Context, r *report.Report, photos [][]byte) (seq uint64, repeated bool, err error)
	FindOrigin(report.OriginID) (store.Saved, error)
	Find(reporter, id string) (store.Saved, error)
	Head() uint64
	Dir() string
	Mode() (store.Mode, <-chan struct{})
	Scan(after, through uint64, fn func(store.Saved) error) error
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
	secret  string
	log     Log
	rules   func() *rules.Rules
	answers Answers
	backlog backlog
	// replied has the last message of each sender that was replied to.
	replied *lru.Cache[string, lastReply]
}

type lastReply struct {
	id, text string
	at       time.Time
}

// New returns a desk for checked settings.
func New(settings config.SMS, log Log, current func() *rules.Rules, answers Answers) *Desk {
	d := &Desk{gateway: kannel(settings), secret: settings.Secret, log: log, rules: current, answers: answers}
	if settings.Gateway == config.Twilio {
		d.gateway = twilio(settings)
	}
	d.replied, _ = lru.New[string, lastReply](keptSenders) // only a size below 1 fails
	if hasRunBefore := log.Head() > 0; hasRunBefore {
		d.backlog.interrupt()
	}
	return d
}

func (d *Desk) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, report.MaxJSONBytes)
	m, err := d.read(r)
	if err == nil && (m.id == "" || m.from == "") {
		err = errors.New("the message lacks its ID or its sender; set the gateway up as in docs/sms.md")
	}
	told, isEmpty := d.reportOf(m), m.isEmpty()
	if err == nil && !isEmpty {
		err = told.Validate(0)
	}
	switch {
	case errors.Is(err, errForged):
		refuse(w, http.StatusForbidden, err)
	case err != nil:
		refuse(w, http.StatusBadRequest, err)
	case isEmpty:
		d.reply(w, d.unlessLately(m, emptyReply))
	default:
		if err := d.save(r.Context(), told); err != nil {
			d.backlog.interrupt()
			refuse(w, http.StatusServiceUnavailable, err)
			return
		}
		d.reply(w, d.unlessLately(m, savedReply))
	}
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

// save keeps both messages if a gateway has given two the same ID.
func (d *Desk) save(ctx context.Context, told *report.Report) error {
	err := d.saveOnce(ctx, *told)
	if errors.Is(err, store.ErrConflict) {
		told.ID = fmt.Sprintf("%x", sha256.Sum256([]byte(told.ID+"\n"+told.Text)))
		err = d.saveOnce(ctx, *told)
	}
	return err
}

// saveOnce gives a retry the time with which it was first saved.
func (d *Desk) saveOnce(ctx context.Context, told report.Report) error {
	if first, err := d.log.Find(told.Reporter, told.ID); err == nil {
		told.Time = first.Report.Time
	}
	_, _, err := d.log.Save(ctx, &told, nil)
	return err
}

// reporterOf cannot be worked out from the number, or anybody could send another's all-clear, or read their answers.
func (d *Desk) reporterOf(number string) string {
	name := hmac.New(sha256.New, []byte(d.secret))
	name.Write([]byte(number))
	return fmt.Sprintf("%s%x", call.TextPrefix, name.Sum(nil)[:12])
}

// unlessLately gives a retry its reply again, since the first cannot have arrived.
func (d *Desk) unlessLately(m message, text string) string {
	if d.rules().Settings.Drill {
		text = drillReply
	}
	last, _ := d.replied.Get(m.from)
	if toldLately := last.text == text && time.Since(last.at) < replyGap; toldLately && last.id != m.id || !phoneNumber.MatchString(m.from) {
		return ""
	}
	d.replied.Add(m.from, lastReply{m.id, text, time.Now()})
	return text
}
