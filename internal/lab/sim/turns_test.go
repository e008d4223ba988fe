package sim

import (
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/workload/generate"
)

// The hub's queue takes the answers at the epoch's end, but not all votes at once.
func TestAQuietFleetsVotesAtTheLearningCutDoNotOverflowTheHubsLine(t *testing.T) {
	t.Parallel()
	const epochs = 2
	o := generate.Options{Seed: 8, Shape: generate.Ordinary, Cloudlets: 100, ReportsPerHour: 40_000, Duration: epochs * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts, o.HubLine = 15, fleet.HubLine{InKbps: 1000, OutKbps: 200}
	s := withDistricts(t, o)
	s.Fleet.HubLine.QueueBytes = 32 << 10
	result := mustRun(t, s)
	if quiet := result.Published[0].Quiet; result.Overflowed > 0 || quiet < o.Cloudlets*9/10 {
		t.Errorf("%d quiet cloudlets overflowed the line by %d bytes", quiet, result.Overflowed)
	}
	for epoch, learnt := range result.Learnt {
		if learnt.Missing > 0 {
			t.Errorf("the Learn of epoch %d did not wait for the turns of %d", epoch, learnt.Missing)
		}
	}
}
