package ranked

import (
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

func TestOnlyReportsInTheWindowOfACommittedRankingAreRanked(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() *store.Store {
		log, err := store.Open(t.TempDir())
		must(err)
		t.Cleanup(func() { log.Close() })
		return log
	}
	dir, log, start := t.TempDir(), open(), time.Now()
	// Each day has two reports. The hub is away on the second, and the last one has no cut yet.
	for day, marked := range []bool{true, false, true, true, false} {
		must(log.SetClock(start.AddDate(0, 0, day), time.Now(), 0))
		for range 2 {
			_, _, err := log.Save(t.Context(), &report.Report{Text: "Fire"}, nil)
			must(err)
		}
		if marked {
			must(Note(dir, log, log.Head()-2, log.Head()))
		}
	}
	runs := Load(dir, log)
	for i, want := range []bool{true, true, false, false, true, true, true, true, false, false} {
		if runs.Has(uint64(i+1)) != want {
			t.Errorf("report %d is ranked: %v, by %v", i+1, !want, runs)
		}
	}
	if len(runs) != 2 || Load(dir, open()) != nil || Load(t.TempDir(), log) != nil {
		t.Errorf("the runs are %v, and another log's %v", runs, Load(dir, open()))
	}
	must(Note(dir, log, 1, 4)) // A revision fills the gap.
	if runs := Load(dir, log); len(runs) != 1 || runs[0].Through != 8 {
		t.Errorf("the runs are %v", runs)
	}
}
