// Package intake takes a cloudlet's reports over HTTP, from programs and from
// the citizens' form. It answers with a receipt only once the store has made the
// report and its photos durable.
package intake

import (
	"context"
	"errors"
	"fmt"
	"math"
	"mime/multipart"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Options are the parts of a cloudlet that intake works with. All but Linked and Replies are required.
type Options struct {
	Producer string
	Store    *store.Store
	Limiter  *newcomer.Limiter
	// Rules returns the current rules, whose places the form offers.
	Rules   func() *rules.Rules
	Metrics prometheus.Registerer
	// Linked reports whether a hub answers the cloudlet. It is nil if there is no link.
	Linked func() bool
	// Replies is nil if there is no link either.
	Replies *Replies
}

type handler struct {
	Options
	// arriving bounds the bytes held for requests in progress, and inspecting
	// those of photos read back to learn their type.
	arriving, inspecting *semaphore.Weighted
	searching            *semaphore.Weighted

	meter     meter
	landmarks page.Landmarks
	turns     turns
	*desk
	// readerMu keeps a crowd of senders from each making the reader of new rules.
	readerMu sync.Mutex
	reader   *reader
}

// New serves POST /v1/reports with its batch, saved and traces, and the form's pages at
// every address outside /v1.
func New(o Options) http.Handler {
	return &handler{
		Options: o, desk: newDesk(o.Store.Dir()), meter: newMeter(o.Metrics),
		arriving: semaphore.NewWeighted(maxArrivingBytes), inspecting: semaphore.NewWeighted(report.MaxPhotoBytes),
		searching: semaphore.NewWeighted(1),
	}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	in := newBody(w, r, h.arriving)
	defer in.release()
	drill := h.Rules().Settings.Drill
	if drill {
		w.Header().Set("Crest-Exercise", "true")
	}
	if r.URL.Path == page.CoverPath && r.Method == http.MethodGet {
		h.cover(w, r)
	} else if forCitizens(r) {
		status, p := h.citizenPage(w, r, in)
		answerEarly(w, in, func() { page.Write(w, r, status, p, drill) })
	} else if err := h.route(w, r, in); err != nil {
		refuse(w, in, err)
	}
}

func (h *handler) route(w http.ResponseWriter, r *http.Request, in *body) error {
	if code, isReceipt := strings.CutPrefix(r.URL.Path, receiptsPath); isReceipt {
		return h.getReceipt(w, r, code)
	}
	var serve func(http.ResponseWriter, *http.Request, *body) error
	switch r.URL.Path {
	case "/v1/reports":
		serve = h.saveOne
	case "/v1/reports/batch":
		serve = h.saveBatch
	case "/v1/reports/saved":
		serve = h.findBatch
	case "/v1/reports/traces":
		serve = h.traces
	default:
		return refusal{http.StatusNotFound, "there is nothing at this address; POST reports to /v1/reports"}
	}
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		return refusal{http.StatusMethodNotAllowed, fmt.Sprintf("%s only takes reports; use POST", r.URL.Path)}
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return refusal{http.StatusUnsupportedMediaType, "a compressed body cannot be read; send it without Content-Encoding"}
	}
	return serve(w, r, in)
}

// forCitizens tells the form's requests from those of a program, which gets JSON
// even at a wrong address.
func forCitizens(r *http.Request) bool {
	if strings.HasPrefix(r.URL.Path, "/v1/") {
		return false
	}
	_, isMultipart := boundaryOf(r)
	isForm := isMultipart || strings.HasPrefix(r.Header.Get("Content-Type"), "application/x-www-form-urlencoded")
	return r.Method == http.MethodGet || r.Method == http.MethodHead || r.Method == http.MethodPost && isForm
}

func (h *handler) saveOne(w http.ResponseWriter, r *http.Request, in *body) error {
	var p posting
	defer p.photos.discard()
	warnings, err := h.receive(r, in, &p)
	if err != nil {
		h.meter.count(store.Result{Err: err})
		return err
	}
	result := h.save(r.Context(), store.Submission{Report: &p.report, Photos: p.photos})
	if result.Err != nil {
		return result.Err
	}
	said := h.remarksOn(r, &p.report, result)
	serve.JSON(w, savedStatus(result), struct {
		Producer string          `json:"producer"`
		Seq      uint64          `json:"seq,omitempty"`
		Origin   report.OriginID `json:"origin"`
		Code     string          `json:"code,omitempty"`
		safety
		Warnings []string `json:"warnings,omitempty"`
		Ask      string   `json:"ask,omitempty"`
	}{h.Producer, result.Seq, result.Origin, h.codeOf(result.Seq, result.Origin), h.safetyOf(result), append(warnings, warningsOf(said.doubt, p.omitted, result)...), said.question})
	return nil
}

// receive reads a posting, and returns an error unless it is fit to be saved.
func (h *handler) receive(r *http.Request, in *body, p *posting) (warnings []string, err error) {
	if boundary, ok := boundaryOf(r); ok {
		in.limit(maxPostingBytes, "send fewer or smaller photos")
		err = readParts(in, boundary, func(part *multipart.Part) error { return p.readPart(in, part, h.Store) })
	} else {
		in.limit(report.MaxJSONBytes, "send photos as multipart file parts")
		err = p.readReport(in, in)
	}
	if err != nil {
		return nil, err
	}
	if err := p.report.Validate(len(p.photos)); err != nil {
		return nil, invalid(err)
	}
	if warnings, err = h.inspect(r.Context(), p); err != nil {
		return nil, err
	}
	return warnings, h.accept(h.Limiter.Sender(r), &p.report)
}

// accept says why a program's valid report cannot be saved, if so.
func (h *handler) accept(from newcomer.Sender, r *report.Report) error {
	if err := h.checkCorrection(r); err != nil {
		return err
	}
	return h.admit(from, r)
}

// checkCorrection refuses one that names another sender's report by its seq. An id or an origin
// can name only the sender's own, and the store looks it up. So it does with a seq
// that it cannot confirm while it holds reports, or whose operation has ended.
//
// Anyone may send as the crowd, and guess an origin. So only a form's id, which is a secret, names a report of the crowd's.
func (h *handler) checkCorrection(r *report.Report) error {
	if r.Reporter == crowd && r.CorrectsID != "" {
		r.Corrects, r.CorrectsOrigin = 0, report.OriginID{}
	} else if r.Reporter == crowd && !r.CorrectsOrigin.IsZero() {
		return refusal{http.StatusForbidden, fmt.Sprintf("%q is no one sender, so nothing was saved; give the report's id as corrects_id", crowd)}
	}
	if r.Corrects == 0 || r.CorrectsID != "" || !r.CorrectsOrigin.IsZero() {
		return nil
	}
	mode, ended := h.Store.Mode()
	earlier, err := h.Store.Get(r.Corrects)
	own := err == nil && earlier.Report.Reporter == r.Reporter
	switch {
	case r.Reporter == crowd:
	case mode == store.Paused || closed(ended):
		return store.ErrPaused
	case own:
		r.CorrectsID, r.CorrectsOrigin = earlier.Report.ID, earlier.Report.Origin.ID
		return nil
	case mode == store.Holding, h.Store.IsOfAnEndedOperation(r.Corrects):
		return nil
	case err != nil && !errors.Is(err, store.ErrNotFound):
		return err
	}
	return refusal{http.StatusForbidden, fmt.Sprintf(
		"report %d at this cloudlet is not this reporter's, so nothing was saved; give the seq of your own receipt, or leave corrects out", r.Corrects)}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// admit applies the limit on new reporters. A retry is free, so a report that
// was saved always gets its receipt.
func (h *handler) admit(from newcomer.Sender, r *report.Report) error {
	if from.Exempt {
		return nil
	}
	if _, err := h.Store.Find(r.Reporter, r.ID); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if wait := h.Limiter.Admit(from, r.Reporter); wait > 0 {
		return limited{int(math.Ceil(wait.Seconds()))}
	}
	return nil
}

func (h *handler) save(ctx context.Context, s store.Submission) store.Result {
	began := time.Now()
	result := h.Store.SaveAll(ctx, []store.Submission{s})[0]
	h.meter.saving.Observe(time.Since(began).Seconds())
	h.meter.count(result)
	return result
}
