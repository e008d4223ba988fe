package carrier

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"crest/internal/base/serve"
	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// The addresses that Routes adds.
const (
	ExportPath   = "/v1/export"
	TransferPath = "/v1/transfer"
	PhotoPath    = TransferPath + "/photo"
)

// ErrorTrailer follows an export that is not whole, and says why.
const ErrorTrailer = "Crest-Error"

// Limits on one request to TransferPath.
const (
	MaxTransferBytes = 4 << 20
	MaxTransferLines = 1000
)

// hubPatience is how long a transfer waits for the hubs to say whether a cloudlet is retired.
const hubPatience = 10 * time.Second

var errRewritten = errors.New("the log was checked against its mirror, or repaired, while it was read; export it again")

// Options are the parts of a cloudlet that the routes work with.
type Options struct {
	Log   *store.Store
	Rules func() *rules.Rules
	// HasToken reports whether a request has the cloudlet's token, and Linked whether a hub answers the cloudlet.
	HasToken func(*http.Request) bool
	Linked   func() bool
	// IsGone asks the hubs whether a cloudlet is retired.
	IsGone func(ctx context.Context, cloudlet string) bool
	// The rest is for bundles.
	Cluster string
	HubKeys func() []string
	Outbox  *outbox.Box

	denials *denials
}

// Receipts answer a transfer, with an outcome for each line.
type Receipts struct {
	Outcomes []report.Outcome `json:"outcomes"`
	// Linked means that a hub answers the cloudlet, and has not retired it.
	Linked bool `json:"linked"`
	// Lapsed lists, by their places among the outcomes, the lines that were saved before as reports that do not count here.
	Lapsed []int `json:"lapsed,omitempty"`
}

// Routes adds the operator's addresses for an export and for a transfer.
func Routes(mux *http.ServeMux, o Options) {
	o.denials = newDenials(o.Log, o.Rules)
	// An export shows what people wrote, so it needs the token even on the cloudlet's own machine.
	mux.Handle("GET "+ExportPath, only(o.HasToken, o.export))
	isOperator := func(r *http.Request) bool { return o.HasToken(r) || fromLocalProgram(r) }
	mux.Handle("PUT "+TransferPath, only(isOperator, withBody(MaxTransferBytes, o.transfer)))
	mux.Handle("PUT "+PhotoPath, only(isOperator, withBody(report.MaxPhotoBytes, o.keepPhoto)))
	mux.Handle("PUT "+NewsPath, only(isOperator, withBody(MaxTransferBytes, o.takeNews)))
	mux.Handle("PUT "+ReturnPath, only(isOperator, withBody(MaxReturnBytes, o.takeReturn)))
}

// fromLocalProgram is true of a request from this machine that shows no sign of a proxy or of a web page.
func fromLocalProgram(r *http.Request) bool {
	return lan.FromThisMachine(r) && r.Header["Origin"] == nil
}

func only(allowed func(*http.Request) bool, next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Cache-Control", "no-store"); !allowed(r) {
			refuse(w, http.StatusUnauthorized, errors.New(`only the cloudlet's operator may do this; give --token the "token" in its settings file`))
			return
		}
		next(w, r)
	}
}

func withBody(limit int64, next func(http.ResponseWriter, *http.Request, []byte)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
		if err != nil {
			refuse(w, http.StatusBadRequest, fmt.Errorf("nothing was saved: %w; send at most %d bytes", err, limit))
			return
		}
		next(w, r, body)
	}
}

func refuse(w http.ResponseWriter, status int, err error) {
	serve.JSON(w, status, map[string]string{"error": err.Error()})
}

func (o Options) export(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("Trailer", ErrorTrailer)
	lines := json.NewEncoder(w)
	if err := Export(r.Context(), o.Log, o.Rules(), func(line *Line) error { return lines.Encode(line) }); err != nil {
		w.Header().Set(ErrorTrailer, err.Error())
	}
}

func (o Options) keepPhoto(w http.ResponseWriter, _ *http.Request, photo []byte) {
	if err := o.Log.KeepPhoto(photo); err != nil {
		refuse(w, http.StatusInsufficientStorage, err)
		return
	}
	serve.JSON(w, http.StatusOK, struct{}{})
}

func (o Options) transfer(w http.ResponseWriter, r *http.Request, body []byte) {
	if bytes.Count(body, []byte("\n")) > MaxTransferLines {
		refuse(w, http.StatusRequestEntityTooLarge, fmt.Errorf("nothing was saved; send at most %d lines at a time", MaxTransferLines))
		return
	}
	outcomes, err := saveLines(r.Context(), o.Log, o.denials, o.IsGone, body)
	if err != nil {
		refuse(w, http.StatusServiceUnavailable, err)
		return
	}
	receipts := Receipts{Outcomes: outcomes, Linked: o.Linked()}
	for i, outcome := range outcomes {
		if outcome.Status != http.StatusOK {
			continue
		}
		// A report that is held has no seq to be read by.
		if saved, err := o.Log.Get(outcome.Seq); err == nil && saved.Report.CountedElsewhere {
			receipts.Lapsed = append(receipts.Lapsed, i)
		}
	}
	serve.JSON(w, http.StatusOK, receipts)
}

func saveLines(ctx context.Context, log *store.Store, denials *denials, isGone func(context.Context, string) bool, body []byte) ([]report.Outcome, error) {
	asking, stop := context.WithTimeout(ctx, hubPatience)
	defer stop()
	fates := map[string]bool{}
	askOnce := func(cloudlet string) bool {
		if _, asked := fates[cloudlet]; !asked {
			fates[cloudlet] = isGone(asking, cloudlet)
		}
		return fates[cloudlet]
	}
	operations, _ := log.Operations()
	outcomes, deniers := []report.Outcome{}, deniersIn(body, operations)
	var copies []store.Submission
	var places []int
	for text := range bytes.Lines(body) {
		line, err := ParseLine(text)
		if err == nil {
			err = line.checkFor(log.Producer(), askOnce)
		}
		if err == nil && line.staysBehind(operations, denials.rules) && !deniers[line.Reporter] {
			// It stays in its operation. A refusal would hold up the real reports of the same bundle.
			outcomes = append(outcomes, report.Outcome{Status: http.StatusOK, Producer: log.Producer(), Origin: line.Origin.ID})
			continue
		}
		if err == nil {
			err = WithPreviews{log}.keep(line)
		}
		if err != nil {
			outcomes = append(outcomes, report.Outcome{Status: http.StatusBadRequest, Error: err.Error()})
			continue
		}
		copies, places = append(copies, line.submissionTo(log)), append(places, len(outcomes))
		outcomes = append(outcomes, report.Outcome{Status: http.StatusCreated, Producer: log.Producer()})
	}
	var seqs []uint64
	for i, result := range log.SaveAll(ctx, copies) {
		if result.Err != nil { // No copy is refused for what it says.
			return nil, result.Err
		}
		outcome := &outcomes[places[i]]
		seqs = append(seqs, result.Seq)
		if outcome.Seq, outcome.Origin = result.Seq, result.Origin; result.Repeated {
			outcome.Status = http.StatusOK
		}
	}
	return outcomes, denials.follow(ctx, seqs)
}
