package intake

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

const waitsForMirror = "the cloudlet waits for its mirror, and cannot tell yet; ask again later"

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
		return report.Outcome{Status: http.StatusServiceUnavailable, Error: waitsForMirror}
	}
	// A report that would be refused as another's correction is compared as it is.
	var seq uint64
	if err = h.checkCorrection(&asked); err == nil || statusOf(err) == http.StatusForbidden {
		seq, err = h.Store.Compare(&asked)
	}
	sameWords := err == nil
	if cellsMayDiffer := sameWords && (asked.Marks.Any() || asked.Remarks != ""); !cellsMayDiffer && !errors.Is(err, store.ErrConflict) {
		return h.finding(seq, err)
	}
	saved, err := h.Store.Find(asked.Reporter, asked.ID)
	if errors.Is(err, store.ErrNotFound) {
		err = store.ErrPaused // It is held, and about to get a seq.
	}
	answer := h.finding(saved.Seq, err)
	answer.Unmarked = saved.Report.Marks == "" && saved.Report.Row != 0 && saved.Report.Row != asked.Row
	if answer.Namesake = asked.Marks.Contradict(saved.Report.Marks); err == nil && (answer.Namesake || !sameWords) {
		answer.Status, answer.Copy = http.StatusConflict, asked.IsCopyOf(&saved.Report)
	}
	if isTheRow := answer.Status == http.StatusOK || answer.Copy; isTheRow && asked.Remarks != "" && saved.Report.Row != 0 {
		if err := h.compareNotes(&asked, &saved, &answer); err != nil {
			return h.finding(0, err)
		}
	}
	return answer
}

// compareNotes says whether a saved row has an asked one's notes. Notes that it once had may be back, or be those of an older file.
// Nothing tells which, so they count as new only if that is the safe side.
func (h *handler) compareNotes(asked *report.Report, saved *store.Saved, answer *report.Outcome) error {
	reader := h.currentReader()
	isAsSaved := saved.Report.Row == asked.Row || !asked.HasRemarksBeyond(&saved.Report)
	if isAsSaved && (saved.Report.Reporter == "" || !reader.getsARow(&saved.Report)) { // Only a call's notes are ever replaced.
		return nil
	}
	versions, err := h.Store.Versions(*saved)
	if err != nil || versions[len(versions)-1].Report.Withdraws {
		return err
	}
	versions = slices.DeleteFunc(versions, func(v store.Saved) bool { return v.Report.Remarks == "" })
	hasThem := func(v store.Saved) bool { return v.Seq == saved.Seq && isAsSaved || !asked.HasRemarksBeyond(&v.Report) }
	if answer.Unnoted = !isAsSaved && !slices.ContainsFunc(versions, hasThem); answer.Unnoted || len(versions) == 0 || hasThem(versions[len(versions)-1]) {
		return nil
	}
	answer.NotedOver = len(versions)
	for remark := range strings.SplitSeq(asked.Remarks, "; ") {
		isReplaced := (&report.Report{Remarks: remark}).HasRemarksBeyond(&versions[len(versions)-1].Report)
		answer.Unnoted = answer.Unnoted || isReplaced && reader.Extract(&report.Report{Text: report.WordsOfRemarks(remark)[0]}, nil).Danger
	}
	return nil
}

func (h *handler) finding(seq uint64, err error) report.Outcome {
	switch {
	case errors.Is(err, store.ErrNotFound):
		return report.Outcome{Status: http.StatusNotFound, Producer: h.Producer}
	case err != nil:
		return report.Outcome{Status: statusOf(err), Error: err.Error()}
	}
	return report.Outcome{Status: http.StatusOK, Producer: h.Producer, Seq: seq}
}
