package store

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/operation"
)

// A purge deletes only what the switch has left with the ended operation.
func TestACountedReportEndsWithItsOperationThoughItsSenderHasCorrectedAnother(t *testing.T) {
	goesOn := func(last string) error {
		s := logOf(t, "bo: hello", "bo: hello there", last)
		handOver(t, s, operation.Handover{Counted: 3, Cut: 3})
		return wrongIfShown(t, s, 1, 2, "goes on, although its sender has never called")
	}
	must(t, goesOn("bo: hello once more"))
	knownbug.Always(t, "purge-keeps-a-correctors-reports", goesOn("bo: word again"))
}
