package votes

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

func TestVotesThatTheDiskLosesAreReportedAndThenKeptInMemory(t *testing.T) {
	defer func(usual int) { blocksInMemory = usual }(blocksInMemory)
	defer diskLostVotes.Store(false)
	blocksInMemory = 1
	log := logOf(t, slices.Repeat([]*report.Report{{Text: "fire"}}, looseVotes+blockVotes)...)
	scheme, err := tally.NewScheme(rules.Default(), &catalog.Catalog{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, wantLoss := range []bool{true, false} {
		var lost atomic.Bool
		window := wholeWindow(t, log, func() { lost.Store(true) })
		open, _ := filepath.Glob("/proc/self/fd/*")
		for _, file := range open {
			if name, _ := os.Readlink(file); strings.HasPrefix(name, filepath.Join(log.Dir(), "votes-")) {
				_ = os.Truncate(file, 0) // The collector may have closed it.
			}
		}
		if window.Count(scheme); lost.Load() != wantLoss {
			t.Errorf("a loss was reported: %t", lost.Load())
		}
	}
}
