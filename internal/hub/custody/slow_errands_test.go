package custody

import (
	"cmp"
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

// Exports with any gaps reach three carriers at any time, and errands may take any time. The first cloudlet is gone.
func TestNoCopyStopsCountingBeforeItHasFaded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		carriers := []string{"p1", "p2", "p3"}
		w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {}, "p2": {}, "p3": {}})
		w.window = rapid.Int64Range(2, 12).Draw(t, "window")
		fadesAfter := map[report.OriginID]int64{}
		for range 12 {
			log := w.logs[rapid.SampledFrom(carriers).Draw(t, "carrier")]
			for _, n := range rapid.SliceOfN(rapid.IntRange(1, reports), 0, 3).Draw(t, "export") {
				log[nth(n)] = cmp.Or(log[nth(n)], w.epoch)
			}
			w.gathers = rapid.IntRange(0, 3).Draw(t, "errands") == 3
			w.decide()
			for _, c := range w.settled {
				for id := c.First; c.Carrier != "" && id != c.End(); id.Counter++ {
					fadesAfter[id] = min(cmp.Or(fadesAfter[id], c.Until), c.Until)
				}
			}
			w.rank()
			for id, last := range fadesAfter {
				if _, counts := w.latest[id]; !counts && w.epoch-1 <= last {
					t.Fatalf("%s has dropped out in epoch %d, and fades after %d: %+v", id, w.epoch-1, last, w.settled)
				}
			}
		}
	})
}

func TestASmallCarrierCountsUntilALargeOneHasItsCopies(t *testing.T) {
	w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, "p2": {}})
	w.logs["p2"] = map[report.OriginID]int64{nth(2): w.epoch, nth(3): w.epoch}
	w.decide()
	if w.rank(); w.latest[nth(1)].counter != "p1" || w.isComplete() {
		t.Errorf("before the errand the ranking has %v: %+v", w.latest, w.settled)
	}
	w.gathers = true
	w.decide()
	if w.rank(); len(w.latest) != 3 || w.latest[nth(1)].counter != "p2" || len(w.logs["p1"]) != 1 || !w.isComplete() {
		t.Errorf("after the errand the ranking has %v, and the logs %v", w.latest, w.logs)
	}
}

// A cloudlet loses its disk. Its reports come back at any time, by an errand or by an import there.
func TestAReportThatHasCountedNeverGainsValueByComingHome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := whileCopiesMove(map[string]map[report.OriginID]int64{home: {}, "p1": {}})
		w.window, w.cameBack = rapid.Int64Range(2, 8).Draw(t, "window"), map[report.OriginID]int64{}
		// lastEpoch ends the window in which a report first counted.
		lastEpoch, countedAtHome := map[report.OriginID]int64{}, map[report.OriginID]int64{}
		for n := 1; n <= reports; n++ {
			if rapid.Bool().Draw(t, "counted before the loss") {
				countedAtHome[nth(n)] = w.epoch + rapid.Int64Range(0, w.window-1).Draw(t, "left")
				lastEpoch[nth(n)] = countedAtHome[nth(n)]
			}
		}
		w.up[home] = false
		for range 3 * w.window {
			w.up[home] = w.up[home] || rapid.IntRange(0, 2).Draw(t, "new disk") == 0
			log := w.logs[rapid.SampledFrom([]string{home, "p1"}).Draw(t, "cloudlet")]
			for _, n := range rapid.SliceOfN(rapid.IntRange(1, reports), 0, 2).Draw(t, "export") {
				log[nth(n)] = cmp.Or(log[nth(n)], w.epoch)
			}
			w.gathers = rapid.Bool().Draw(t, "errands")
			for range 2 {
				for id := range w.logs[home] {
					w.cameBack[id] = countedAtHome[id]
				}
				w.decide()
			}
			w.rank()
			for id, got := range w.latest {
				left := lastEpoch[id] - w.epoch + 2
				if lastEpoch[id] == 0 {
					lastEpoch[id] = w.epoch - 2 + got.value
				} else if got.counter == home && got.value > left {
					t.Fatalf("%s has the value %d in epoch %d, and its window ends with %d: %+v", id, got.value, w.epoch-1, lastEpoch[id], w.settled)
				}
			}
		}
		for id := range w.logs[home] {
			if w.up[home] && lastEpoch[id] == 0 && len(w.counted[id]) == 0 {
				t.Fatalf("%s has never counted: %+v", id, w.settled)
			}
		}
	})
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
