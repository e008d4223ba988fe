package intake

import (
	"errors"
	"net/http"
	"reflect"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// findBatch says of each line whether that report is saved, and saves nothing.
func (h *handler) findBatch(w http.ResponseWriter, _ *http.Request, in *body) error {
	lines, err := readBatch(in)
	if err != nil {
		return err
	}
	outcomes := make([]outcome, len(lines))
	for i, line := range lines {
		outcomes[i].Outcome = h.find(line)
	}
	writeOutcomes(w, in, outcomes)
	return nil
}

// find leaves photos out of the comparison.
func (h *handler) find(line []byte) report.Outcome {
	asked, err := report.Parse(line)
	if err != nil {
		return report.Outcome{Status: statusOf(invalid(err)), Error: err.Error()}
	}
	if mode, _ := h.Store.Mode(); mode != store.Numbering {
		return report.Outcome{Status: http.StatusServiceUnavailable, Error: "the cloudlet waits for its mirror, and cannot tell yet; ask again later"}
	}
	saved, err := h.Store.Find(asked.Reporter, asked.ID)
	saved.Report.PhotoLocation, asked.PhotoLocation = nil, nil
	switch {
	case errors.Is(err, store.ErrNotFound):
		return report.Outcome{Status: http.StatusNotFound}
	case err != nil:
		return report.Outcome{Status: statusOf(err), Error: err.Error()}
	case !reflect.DeepEqual(saved.Report, asked):
		return report.Outcome{Status: http.StatusConflict}
	}
	return report.Outcome{Status: http.StatusOK, Producer: h.Producer, Seq: saved.Seq}
}
