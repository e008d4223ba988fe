package torture

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/lab/history"
)

// openBug tells the violations of one known bug from all others.
type openBug struct {
	name     string
	explains func(*history.Record, history.Violation) bool
}

// mark returns the violations that are not the bug's.
func (b openBug) mark(t *testing.T, record *history.Record, all []history.Violation) (others []history.Violation) {
	t.Helper()
	for _, v := range all {
		if b.explains(record, v) {
			knownbug.Sometimes(t, b.name, errors.New(v.Detail))
		} else {
			others = append(others, v)
		}
	}
	return others
}

var (
	leadBeforeSplit = openBug{"lead-before-split", isLeadBeforeSplit}
	leadToUnusedID  = regexp.MustCompile(`^announcement (\d+) leads P-\S+ to (E-\d+), which is not in use$`)
)

// isLeadBeforeSplit holds only if a revision led to an ID that a split in the very next epoch brought back.
func isLeadBeforeSplit(record *history.Record, v history.Violation) bool {
	said := leadToUnusedID.FindStringSubmatch(v.Detail)
	if v.Promise != history.IDs || said == nil {
		return false
	}
	isLead := func(c history.Change) bool { return strconv.FormatUint(c.Seq, 10) == said[1] }
	for _, revision := range record.Rankings {
		if !slices.ContainsFunc(revision.Value.Changes, isLead) {
			continue
		}
		newest := revision.Value.Epoch
		for _, r := range record.Rankings {
			if r.Value.PublishedAt.Before(revision.Value.PublishedAt) {
				newest = max(newest, r.Value.Epoch)
			}
		}
		return newest > revision.Value.Epoch && slices.ContainsFunc(record.Changes, func(r history.Reading[history.Change]) bool {
			c := r.Value
			return c.Type == "split" && c.Epoch == newest+1 && slices.Contains(c.To, said[2]) && !slices.Contains(c.From, said[2])
		})
	}
	return false
}
