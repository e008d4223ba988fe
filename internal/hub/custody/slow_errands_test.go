package custody

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
	"crest/internal/hub/ledger"
	"crest/internal/model/report"
)

// whileCopiesMove ranks four epochs in which no errand ends, as on a thin link.
func whileCopiesMove(logs map[string]map[report.OriginID]int64) *world {
	w := &world{window: 1000, epoch: 100, up: map[string]bool{}, counted: map[report.OriginID][]int64{}, logs: logs}
	for id := range logs {
		w.up[id] = true
	}
	for range 4 {
		w.decide()
		w.rank()
	}
	return w
}

func (w *world) isComplete() bool {
	return !slices.ContainsFunc(w.settled, func(c ledger.Custody) bool { return c.Moving })
}

func TestTwoCarriersBothCountWhileCopiesMove(t *testing.T) {
	w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, "p2": {nth(2): 100, nth(3): 100}})
	var wrong error
	if !slices.Contains(w.counted[nth(1)], 103) || !slices.Contains(w.counted[nth(2)], 103) {
		wrong = errors.New("one carrier's reports have stopped counting")
	}
	knownbug.Always(t, "second-carrier-drops-first", wrong)
}

func TestNoRankingIsCompleteUntilBothCarriersReportsCount(t *testing.T) {
	w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, "p2": {nth(2): 100, nth(3): 100}})
	if w.isComplete() {
		t.Error("a ranking is complete without one carrier's reports")
	}
	w.gathers = true
	w.decide()
	if w.rank(); !w.isComplete() || !slices.Contains(w.counted[nth(1)], 104) || !slices.Contains(w.counted[nth(2)], 104) {
		t.Errorf("after the errand: %+v", w.settled)
	}
}

func TestOneCloudletsReportsCountInOnePlaceWhileCopiesMove(t *testing.T) {
	w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, home: {nth(2): 100}})
	if w.isComplete() || !slices.Contains(w.counted[nth(1)], 103) {
		t.Errorf("the copy must count, in a partial ranking: %+v", w.settled)
	}
	var wrong error
	if w.settled[0].Carrier != "" && w.listed[home] {
		wrong = errors.New("a phone that sent both reports is two reporters")
	}
	knownbug.Always(t, "lost-disk-doubles-carried-reporters", wrong)
}

func TestCopiesThatAnErrandLeftBehindKeepNoRankingPartial(t *testing.T) {
	run := report.Runs{{First: nth(1), Count: 1}}
	fleet := map[string]cloudlet{home: {listed: true, present: true, asked: run, brought: run}, "p1": {listed: true, present: true, held: run}}
	if c := (situation{fleet, 99, 100, 6}).decide(nil)[0]; c.Moving || c.Carrier != "" {
		t.Errorf("it is settled as %+v", c)
	}
}

func TestACompleteRankingCountsEveryReportAndAllInOneLog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet, logs := []string{home, "p1", "p2", "p3"}[rapid.IntRange(0, 1).Draw(t, "retired"):], map[string]map[report.OriginID]int64{}
		for _, id := range fleet {
			logs[id] = map[report.OriginID]int64{}
		}
		w := whileCopiesMove(logs)
		for range 30 {
			log := logs[rapid.SampledFrom(fleet).Draw(t, "cloudlet")]
			if n := rapid.IntRange(0, reports).Draw(t, "report"); n == 0 {
				clear(log)
			} else {
				log[nth(n)] = w.epoch
			}
			w.gathers = rapid.IntRange(0, 3).Draw(t, "errands") == 3
			w.decide()
			if w.rank(); !w.isComplete() {
				continue
			}
			for _, log := range logs {
				for origin := range log {
					if !slices.Contains(w.counted[origin], w.epoch-1) {
						t.Fatalf("it lacks %s: %+v", origin, w.settled)
					}
				}
			}
			if w.up[home] && slices.ContainsFunc(w.settled, func(c ledger.Custody) bool { return c.Carrier != "" }) {
				t.Fatalf("copies count beside their cloudlet: %+v", w.settled)
			}
		}
	})
}
