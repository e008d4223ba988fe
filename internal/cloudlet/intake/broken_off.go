package intake

import (
	"context"
	"slices"
	"strings"

	"crest/internal/cloudlet/page"
	"crest/internal/model/report"
)

// Changed words whose upload breaks off are saved as a report of their own, since they may be another
// person's. Their sender has no receipt for that report, so a correction of the form can take it back.

// brokenOff is such a report, under its own form's ID.
type brokenOff struct {
	id   string
	past history
}

// branchesOf returns those of a form that nobody has completed or taken back.
func (h *handler) branchesOf(form, reporter string) (all []brokenOff, _ error) {
	for _, id := range strings.Fields(h.book.read(form).Branches) {
		past, err := h.historyOf(reporter, id)
		if err != nil {
			return nil, err
		}
		if past.versions == 1 && h.book.read(id).BrokeOff {
			all = append(all, brokenOff{id, past})
		}
	}
	return all, nil
}

// offerBranches returns those that say something which the form does not. Only its sender knows whether they are theirs.
func (h *handler) offerBranches(f *filled, reporter string) (offered []page.BrokenOff) {
	branches, _ := h.branchesOf(f.ID, reporter) // One that cannot be read stays.
	for _, b := range branches {
		if said := &b.past.newest.Report; !isDraftOf(wordsOf(*said), f.words()) {
			offered = append(offered, page.BrokenOff{ID: b.id, Text: said.Typed()})
		}
	}
	return offered
}

// withdrawBranches takes back those that say nothing more than a correction, and those that its sender has ticked.
func (h *handler) withdrawBranches(ctx context.Context, f filled, reporter string) error {
	branches, err := h.branchesOf(f.ID, reporter)
	f.photos, f.notes, f.Version, f.Photos = nil, nil, 0, 0
	for _, b := range branches {
		if f.ID = b.id; err == nil && (slices.Contains(f.takesBack, b.id) || isDraftOf(wordsOf(b.past.newest.Report), f.words())) {
			err = h.saveVersion(ctx, reporter, report.Report{Withdraws: true}, &f, &b.past).Err
		}
	}
	return err
}
