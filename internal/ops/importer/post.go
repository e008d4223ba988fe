package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/model/report"
)

const (
	reportsPath = "/v1/reports"
	batchPath   = reportsPath + "/batch"
	savedPath   = reportsPath + "/saved"
	batchType   = "application/x-ndjson"

	firstPause, longestPause = 100 * time.Millisecond, 2 * time.Second
	// A request may take requestTime, and a second more for each slowestBytesPerSecond.
	requestTime           = 30 * time.Second
	slowestBytesPerSecond = 2000
	maxAnswerBytes        = 4 << 20
)

// errNoCloudlet is an answer that sending again will not change.
var errNoCloudlet = errors.New("it does not answer as a cloudlet does; check the address, and that it runs this release")

// errLimited ends an import at once, since waiting out the limit would take hours.
var errLimited = errors.New(`it limits new reporters from this address; give --token the "token" in its settings file`)

// request is reports on their way to one cloudlet.
type request struct {
	url, token, contentType string
	body                    []byte
	reports                 int
}

func newBatch(to Cloudlet, path string) request {
	return request{url: to.URL + path, token: to.Token, contentType: batchType}
}

func (r *request) add(line []byte) {
	r.body, r.reports = append(append(r.body, line...), '\n'), r.reports+1
}

func (r request) isBatch() bool { return r.contentType == batchType }

func (r request) full() bool { return r.reports == batchReports || len(r.body) >= batchBytes }

// outcome is a cloudlet's answer for one report.
type outcome struct {
	report.Outcome
	Held     bool     `json:"held"`
	Warnings []string `json:"warnings"`
}

// post returns a final outcome for each report. It sends the request again
// while the cloudlet fails, for as long as patience lasts.
func (r request) post(ctx context.Context, client *http.Client, patience time.Duration, waiting func(error)) ([]outcome, error) {
	var deadline time.Time
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		outcomes, err := r.try(ctx, client)
		if err == nil || errors.Is(err, errNoCloudlet) || ctx.Err() != nil {
			return outcomes, err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
			waiting(err)
		}
		if time.Now().After(deadline) || !sleep.For(ctx, pause) {
			return nil, err
		}
	}
}

func (r request) try(ctx context.Context, client *http.Client) ([]outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime+time.Duration(len(r.body)/slowestBytesPerSecond)*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", r.contentType)
	if r.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	response, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err != nil {
		return nil, err
	}
	return r.outcomes(response.StatusCode, answer)
}

// outcomes reads the answer to a batch, or to one report, whose status is the response's.
func (r request) outcomes(status int, answer []byte) ([]outcome, error) {
	var outcomes []outcome
	for line := range bytes.Lines(answer) {
		outcome := outcome{Outcome: report.Outcome{Status: status}}
		if json.Unmarshal(line, &outcome) != nil {
			break
		}
		if outcome.Status == http.StatusTooManyRequests && outcome.Error != "" {
			outcomes = append(outcomes, outcome)
			continue
		}
		if passing(outcome.Status) {
			return nil, errors.New(cmp.Or(outcome.Error, http.StatusText(outcome.Status)))
		}
		// A batch that is answered has a line for each report, whatever became of it.
		isLine := status == http.StatusOK && outcome.Status >= http.StatusBadRequest
		if outcome.Seq > 0 || outcome.Held || isLine || refused(outcome.Status) && !r.isBatch() {
			outcomes = append(outcomes, outcome)
		}
	}
	switch {
	case len(outcomes) == r.reports:
		return outcomes, nil
	case passing(status):
		return nil, errors.New(http.StatusText(status))
	}
	return nil, fmt.Errorf("%w (status %d, %.120q)", errNoCloudlet, status, bytes.TrimSpace(answer))
}

// passing reports whether the same request may get a receipt later.
func passing(status int) bool {
	switch status {
	case http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	}
	return status >= http.StatusInternalServerError
}

// refused reports whether the fault lies with the report.
func refused(status int) bool {
	switch status {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnsupportedMediaType:
		return true
	}
	return false
}
