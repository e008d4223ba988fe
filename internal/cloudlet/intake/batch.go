package intake

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// Limits on one request to /v1/reports/batch.
const (
	MaxBatchBytes   = 8 << 20
	MaxBatchReports = 10_000
)

// saveBatch answers each line that is not blank with one report.Outcome.
func (h *handler) saveBatch(w http.ResponseWriter, r *http.Request, in *body) error {
	lines, err := readBatch(in)
	if err != nil {
		return err
	}
	outcomes := make([]outcome, len(lines))
	var submissions []store.Submission
	var places []int
	omitted := make([]report.Omitted, len(lines))
	from := h.Limiter.Sender(r)
	for i, line := range lines {
		parsed, left, err := report.ParseWithOmitted(line)
		if omitted[i] = left; err == nil {
			err = parsed.Validate(0)
		}
		if err != nil {
			err = invalid(err)
		} else {
			err = h.accept(from, &parsed)
		}
		if err != nil {
			outcomes[i] = h.outcome(store.Result{Err: err})
			setRetryAfter(w, err)
			continue
		}
		submissions, places = append(submissions, store.Submission{Report: &parsed}), append(places, i)
	}
	asks := r.URL.Query().Has("ask") // Reading a report takes longer than saving it, and most batches have no sender at hand.
	for i, result := range h.Store.SaveAll(r.Context(), submissions) {
		if outcomes[places[i]] = h.outcome(result); result.Err == nil {
			var said remarks
			if asks {
				said = h.remarksOn(r, submissions[i].Report, result)
			} else {
				said = h.remarksOnPin(submissions[i].Report)
			}
			outcomes[places[i]].Warnings, outcomes[places[i]].Ask = warningsOf(said.doubt, omitted[places[i]], result), said.question
		}
	}
	writeOutcomes(w, in, outcomes)
	return nil
}

func writeOutcomes(w http.ResponseWriter, in *body, outcomes []outcome) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	_ = in.control.SetWriteDeadline(time.Now().Add(stallTimeout))
	out := bufio.NewWriter(w)
	encoder := json.NewEncoder(out)
	for _, outcome := range outcomes {
		_ = encoder.Encode(outcome) // A client that has gone will retry.
	}
	_ = out.Flush()
}

func readBatch(in *body) ([][]byte, error) {
	in.limit(MaxBatchBytes, "split the batch")
	data, err := in.readAll(in)
	if err != nil {
		return nil, err
	}
	var lines [][]byte
	for line := range bytes.Lines(data) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if lines = append(lines, line); len(lines) > MaxBatchReports {
			return nil, refusal{http.StatusRequestEntityTooLarge, fmt.Sprintf("the batch has more than %d reports; split it", MaxBatchReports)}
		}
	}
	if len(lines) == 0 {
		return nil, refusal{http.StatusBadRequest, "the batch is empty; send one JSON report a line"}
	}
	return lines, nil
}

type outcome struct {
	report.Outcome
	Code string `json:"code,omitempty"`
	safety
	Warnings []string `json:"warnings,omitempty"`
	Ask      string   `json:"ask,omitempty"`
}

func (h *handler) outcome(result store.Result) outcome {
	h.meter.count(result)
	if result.Err != nil {
		return outcome{Outcome: report.Outcome{Status: statusOf(result.Err), Error: result.Err.Error()}}
	}
	saved := report.Outcome{Status: savedStatus(result), Producer: h.Producer, Seq: result.Seq, Origin: result.Origin}
	return outcome{Outcome: saved, Code: h.codeOf(result.Seq, result.Origin), safety: h.safetyOf(result)}
}
