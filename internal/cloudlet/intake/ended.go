package intake

import (
	"errors"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// A call that was closed with an answer stays behind at a switch of operations. Its receipt still shows that answer, and nothing else can be done with it.

// ifAnswered passes on an ended operation's report only if it has an answer.
func (h *handler) ifAnswered(saved store.Saved, err error) (store.Saved, error) {
	if err == nil && (h.Replies == nil || h.Replies.Box == nil || !h.Replies.WasAnswered(saved.Report.Origin.ID)) {
		return store.Saved{}, store.ErrNotFound
	}
	return saved, err
}

func (h *handler) isEnded(saved *store.Saved) bool {
	return saved.Seq != 0 && h.Store.IsOfAnEndedOperation(saved.Seq)
}

// answeredOfForm returns the newest such version that a form has saved, if there is one.
func (h *handler) answeredOfForm(reporter, form string) (newest []store.Saved, _ error) {
	for version := 1; version <= maxVersions; version++ {
		saved, err := h.Store.FindEnded(reporter, report.VersionID(form, version))
		if errors.Is(err, store.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
		if _, err := h.ifAnswered(saved, nil); err == nil {
			newest = []store.Saved{saved}
		}
	}
	return newest, nil
}
