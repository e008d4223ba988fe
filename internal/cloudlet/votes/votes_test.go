package votes

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"crest/internal/cloudlet/store"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestAnyWindowHasItsOwnVotesAndFewAreLoose(t *testing.T) {
	const reports = 2 * looseVotes
	defer func(usual int) { blocksInMemory = usual }(blocksInMemory)
	blocksInMemory = 8
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	for first := 0; first < reports; first += 1024 {
		var batch []store.Submission
		for n := range 1024 {
			batch = append(batch, store.Submission{Report: &report.Report{Reporter: fmt.Sprint(first + n), Text: "fire"}})
		}
		if err := log.SaveAll(t.Context(), batch)[0].Err; err != nil {
			t.Fatal(err)
		}
	}

	cache, reader, random := New(log, "p", t.Fail), tally.NewReader(rules.Default()), rand.New(rand.NewPCG(1, 1))
	for range 12 {
		for range 8 {
			cache.ReadAhead(reader)
		}
		start, stop := random.Uint64N(reports*3/4), reports-random.Uint64N(reports/4)
		window, err := cache.Window(reader, ranking.Cuts{Cut: stop, Earlier: []uint64{start}}, tally.Final)
		if err != nil || len(window.Votes) > looseVotes {
			t.Fatalf("%d votes are loose: %v", len(cache.votes), err)
		}
		next := stop
		for vote := range window.Newest(tally.Final) {
			if vote.Seq != next || vote.Kind == 0 {
				t.Fatalf("from %d to %d, vote %d is %+v", start, stop, next, vote)
			}
			next--
		}
		if next != start {
			t.Fatalf("the window from %d ends at %d", start, next)
		}
	}
}

func TestSpilledBytesComeBackAndLeaveNoFile(t *testing.T) {
	dir := t.TempDir()
	fetch := spill(dir, []byte("votes"), t.Fail)
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 || string(fetch(make([]byte, 2))) != "votes" {
		t.Errorf("%q came back, and %v are left: %v", fetch(nil), left, err)
	}
	if spill(filepath.Join(dir, "missing"), []byte("votes"), t.Fail) != nil {
		t.Error("bytes that were not written are said to be on disk")
	}
}

func TestReadingAheadLeavesAWindowNothingToRead(t *testing.T) {
	const reports = 2*readAtOnce + 1
	log, err := store.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	batch := slices.Repeat([]store.Submission{{Report: &report.Report{Text: "fire"}}}, reports)
	if err := log.SaveAll(t.Context(), batch)[0].Err; err != nil {
		t.Fatal(err)
	}
	cache, reader := New(log, "p", t.Fail), tally.NewReader(rules.Default())
	for more := true; more; {
		more = cache.ReadAhead(reader)
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	window, err := cache.Window(reader, ranking.Cuts{Cut: reports - 1}, tally.Final)
	if err != nil || window.Load(tally.Final).Reports != reports-1 {
		t.Errorf("the window is %+v: %v", window, err)
	}
}
