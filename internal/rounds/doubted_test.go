package rounds

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
)

// A ranking counted p0 and p2, and lacked p1. Since then p2's loss was accepted, and its log has given another cut.
func TestARevisionDropsADoubtedProducerOnlyForUncountedReports(t *testing.T) {
	f := newIdleFleet(t, 3)
	f.runUntil(45 * time.Second)
	epoch, kept, late, doubted := f.epoch(1), f.byID["p0"], f.byID["p1"], f.byID["p2"]
	doubted.epochs[epoch] = &knowledge{refusal: ranking.DataLost, otherCut: true}
	j := &job{epoch: epoch, revision: 1, counted: map[*peer]uint64{kept: 0}, doubted: map[*peer]ranking.StepProducer{doubted: {}}}
	if f.improves(j, []*peer{kept, late}) {
		t.Error("a producer is dropped for one whose reports have all counted")
	}
	late.mark.Gaps = []ranking.Gap{{Through: 1, Epoch: epoch}}
	if !f.improves(j, []*peer{kept, late}) {
		t.Error("uncounted reports wait for a log that is given up")
	}
}
