package custody

import (
	"errors"
	"slices"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

// whileCopiesMove ranks four epochs in which no errand ends, as on a thin link.
func whileCopiesMove(logs map[string]map[report.OriginID]int64) *world {
	w := &world{window: 12, epoch: 100, up: map[string]bool{}, counted: map[report.OriginID][]int64{}, logs: logs}
	for id := range logs {
		w.up[id] = true
	}
	for range 4 {
		w.decide()
		w.rank()
	}
	return w
}

func TestTwoCarriersBothCountWhileCopiesMove(t *testing.T) {
	w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, "p2": {nth(2): 100, nth(3): 100}})
	var wrong error
	if !slices.Contains(w.counted[nth(1)], 103) || !slices.Contains(w.counted[nth(2)], 103) {
		wrong = errors.New("one carrier's reports have stopped counting")
	}
	knownbug.Always(t, "second-carrier-drops-first", wrong)
}

func TestOneCloudletsReportsCountInOnePlaceWhileCopiesMove(t *testing.T) {
	w := whileCopiesMove(map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, home: {nth(2): 100}})
	var wrong error
	if w.settled[0].Carrier != "" && w.listed[home] {
		wrong = errors.New("a phone that sent both reports is two reporters")
	}
	knownbug.Always(t, "lost-disk-doubles-carried-reporters", wrong)
}
