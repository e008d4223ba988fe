package sim

import (
	"testing"
	"time"

	"crest/internal/workload"
)

// The three links with the least budget take most reports, two of them return from a cut, and an epoch is three round trips long.
func TestFullLinksAndShortEpochsHoldNoRankingForFiveSeconds(t *testing.T) {
	t.Parallel()
	s, err := storm(25, 2*time.Second, 300)
	if err != nil {
		t.Fatal(err)
	}
	s.Failovers, s.Fleet.Producers[0].Kbps = nil, 64
	s.Faults = []workload.Fault{{AtS: 3, ForS: 22, Producer: "p000", Fault: workload.Cut}, {AtS: 3, ForS: 22, Producer: "p003", Fault: workload.Cut}}
	for i := 0; i < len(s.Reports); i += 3 {
		s.Reports[i].Producer = s.Fleet.Producers[[]int{0, 3, 7}[i/3%3]].ID
	}
	for _, p := range mustRun(t, s).Published {
		if p.Revision == 1 && delay(p) > 5*time.Second {
			t.Errorf("a ranking came after %v: %s", delay(p), p.Effort.Timeline())
		}
	}
}
