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
	maxTracesBytes        = 1 << 30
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

// lacksRoom says nothing of other reports, since a low disk still takes texts, and a full one calls.
func (o outcome) lacksRoom() bool { return o.Status == http.StatusInsufficientStorage }

// post returns a final outcome for each report.
func (r request) post(ctx context.Context, client *http.Client, patience time.Duration, waiting func(error)) (outcomes []outcome, err error) {
	err = persist(ctx, patience, waiting, func() error {
		status, answer, err := r.exchange(ctx, client, maxAnswerBytes)
		if err == nil {
			outcomes, err = r.outcomes(status, answer)
		}
		return err
	})
	return outcomes, err
}

// persist tries again while a cloudlet fails, for as long as patience lasts.
func persist(ctx context.Context, patience time.Duration, waiting func(error), try func() error) error {
	var deadline time.Time
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		err := try()
		if err == nil || errors.Is(err, errNoCloudlet) || ctx.Err() != nil || patience <= 0 {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(patience)
			waiting(err)
		}
		if time.Now().After(deadline) || !sleep.For(ctx, pause) {
			return err
		}
	}
}

// exchange sends the request once, and reads up to limit bytes of the answer.
func (r request) exchange(ctx context.Context, client *http.Client, limit int64) (status int, answer []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTime+time.Duration(len(r.body)/slowestBytesPerSecond)*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url, bytes.NewReader(r.body))
	if err != nil {
		return 0, nil, err
	}
	req.Header.Set("Content-Type", r.contentType)
	if r.token != "" {
		req.Header.Set("Authorization", "Bearer "+r.token)
	}
	response, err := client.Do(req)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(response.Body, limit))
	return response.StatusCode, answer, err
}

// outcomes reads the answer to a batch, or to one report, whose status is the response's.
func (r request) outcomes(status int, answer []byte) ([]outcome, error) {
	var outcomes []outcome
	for line := range bytes.Lines(answer) {
		outcome := outcome{Outcome: report.Outcome{Status: status}}
		if json.Unmarshal(line, &outcome) != nil {
			break
		}
		if isOfThisReport := outcome.Status == http.StatusTooManyRequests || outcome.lacksRoom() && (status == http.StatusOK || !r.isBatch()); isOfThisReport && outcome.Error != "" {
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
	if len(outcomes) == r.reports {
		return outcomes, nil
	}
	return nil, failure(status, answer)
}

// failure explains an answer that is not the one asked for.
func failure(status int, answer []byte) error {
	if passing(status) {
		var refusal report.Outcome
		_ = json.Unmarshal(answer, &refusal) // The status will do.
		return errors.New(cmp.Or(refusal.Error, http.StatusText(status)))
	}
	return fmt.Errorf("%w (status %d, %.120q)", errNoCloudlet, status, bytes.TrimSpace(answer))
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
