package sim

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/workload"
)

func TestARevisionKeepsADeadProducerAfterAFailover(t *testing.T) {
	t.Parallel()
	for _, reports := range []int{40, 150} {
		s := paced(t, 2*time.Second, reports)
		heldUp, dead := s.Fleet.Producers[0].ID, s.Fleet.Producers[1].ID
		s.Faults = []workload.Fault{{AtS: 5, ForS: 22, Producer: heldUp, Fault: workload.Cut}, {AtS: 21, ForS: 100, Producer: dead, Fault: workload.Cut}}
		start := s.Reports[0].Received.Truncate(2 * time.Second)
		s.Failovers = []time.Time{start.Add(23 * time.Second)}
		countedDead, kept := map[int64]bool{}, 0
		for _, p := range mustRun(t, s).Published {
			counts := func(id string) bool {
				return slices.ContainsFunc(p.Producers, func(producer ranking.Producer) bool { return producer.ID == id })
			}
			if countedDead[p.Epoch] && !counts(dead) {
				t.Errorf("%d reports an epoch: revision %d of epoch %d drops %s", reports, p.Revision, p.Epoch, dead)
			}
			if countedDead[p.Epoch] && counts(heldUp) && p.PublishedAt.Before(start.Add(70*time.Second)) {
				kept++
			}
			countedDead[p.Epoch] = counts(dead)
		}
		if kept == 0 {
			t.Errorf("%d reports an epoch: the held-up ones wait for %s", reports, dead)
		}
	}
}
