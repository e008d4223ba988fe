package intake

import (
	"errors"
	"slices"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// A call that was closed with an answer stays behind at a switch of operations. Its receipt still shows that answer, and nothing else can be done with it.

// ifAnswered passes on an ended operation's report only if it has an answer.
func (h *handler) ifAnswered(saved store.Saved, err error) (store.Saved, error) {
	hasAnswer := func(version store.Saved) bool { return h.Replies.WasAnswered(version.Report.Origin.ID) }
	if err == nil && (h.Replies == nil || h.Replies.Box == nil || !slices.ContainsFunc(h.endedVersions(saved), hasAnswer)) {
		return store.Saved{}, store.ErrNotFound
	}
	return saved, err
}

// endedVersions returns such a report with those that it corrects, as far as they can be read, the oldest first.
func (h *handler) endedVersions(newest store.Saved) []store.Saved {
	versions := []store.Saved{newest}
	for len(versions) < maxVersions {
		earlier, err := h.Store.Ended(versions[0].Report.Corrects)
		if err != nil {
			break
		}
		versions = slices.Insert(versions, 0, earlier)
	}
	return versions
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
