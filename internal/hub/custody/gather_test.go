package custody

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
)

func afterFourEpochs(logs map[string]map[report.OriginID]int64) *world {
	w := &world{window: 12, epoch: 100, up: map[string]bool{}, counted: map[report.OriginID][]int64{}, logs: logs, gathers: true}
	for id := range logs {
		w.up[id] = true
	}
	for range 4 {
		w.decide()
		w.rank()
	}
	return w
}

func TestTwoCarriersOfDifferentReportsBothCount(t *testing.T) {
	w := afterFourEpochs(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, "p2": {nth(2): 100, nth(3): 100}})
	if !slices.Contains(w.counted[nth(1)], 103) || !slices.Contains(w.counted[nth(2)], 103) {
		t.Error("one carrier's reports have stopped counting")
	}
}

func TestOneCloudletsReportsCountInOnePlaceAfterItsDiskIsLost(t *testing.T) {
	w := afterFourEpochs(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, home: {nth(2): 100}})
	if w.settled[0].Carrier != "" || !slices.Contains(w.counted[nth(1)], 103) {
		t.Errorf("a phone that sent both reports is not one reporter: %+v", w.settled)
	}
}

// run does what the hub and the two cloudlets do with an errand.
func (w *world) run(way route, runs report.Runs) {
	for id, saved := range w.logs[way.from] {
		if staysBehind := way.counted && saved+w.window <= w.epoch; runs.Has(id) && !staysBehind && w.logs[way.to][id] == 0 {
			w.logs[way.to][id] = w.epoch
		}
	}
}

// checkOnePlace fails if a copy has just counted beside the first cloudlet, although errands succeed.
func (w *world) checkOnePlace(t *rapid.T) {
	for _, c := range w.settled {
		for id := c.First; id != c.End(); id.Counter++ {
			if w.gathers && w.up[home] && c.Carrier != "" && slices.Contains(w.counted[id], w.epoch-1) {
				t.Fatalf("%s counts away from its cloudlet: %+v", id, w.settled)
			}
		}
	}
}
