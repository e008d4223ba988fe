package sim

import (
	"testing"
	"time"

	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// Every link is black over the epoch's end, and one stays so. Their late answers look like fades.
func TestADeathInARecountAfterABlackoutHoldsNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	s, end := generated(t, generate.Surge, 3), 3*epoch.Seconds()
	for _, p := range s.Fleet.Producers {
		s.Faults = append(s.Faults, workload.Fault{AtS: end - 0.5, ForS: 3.2, Producer: p.ID, Fault: workload.Cut})
	}
	s.Faults[len(s.Faults)-len(s.Fleet.Producers)].ForS = 20
	s.Faults = append(s.Faults, workload.Fault{AtS: end + 3, ForS: 10, Producer: s.Fleet.Producers[9].ID, Fault: workload.Cut})
	if first := inEpoch(s, mustRun(t, s), 2)[0]; delay(first) > 5*time.Second {
		t.Errorf("it took %v: %s", delay(first), first.Effort.Timeline())
	}
}
