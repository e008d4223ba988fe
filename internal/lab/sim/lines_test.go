package sim

import (
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func TestRankingsAreRightAndLaterOnSharedLines(t *testing.T) {
	t.Parallel()
	worst := func(change func(*fleet.Fleet)) time.Duration {
		s := generated(t, generate.Ordinary, 2)
		change(s.Fleet)
		delays, _ := mustRun(t, s).Delays(&s)
		return delays[len(delays)-1]
	}
	apart := worst(func(*fleet.Fleet) {})
	meshed := worst(func(f *fleet.Fleet) {
		f.Uplinks = []fleet.Terminal{{ID: "t", Kbps: 512, RTTMs: 600, Loss: 0.02}}
		for i := range f.Producers {
			p := &f.Producers[i]
			p.UplinkID, p.RTTMs, p.Loss = "t", 0, 0
		}
	})
	thin := worst(func(f *fleet.Fleet) { f.HubLine = &fleet.HubLine{InKbps: 512, OutKbps: 512} })
	if t.Log(apart, meshed, thin); meshed <= apart || thin <= apart {
		t.Errorf("the slowest ranking took %v on links of their own, %v behind one terminal and %v behind a thin line", apart, meshed, thin)
	}
}

func TestAStalledCloudletIsRevisedInWhenItsLinkLetsGo(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 3)
	s.Faults = []workload.Fault{{AtS: 599, ForS: 71, Producer: s.Fleet.Producers[7].ID, Fault: workload.Stall}}
	revisions := inEpoch(s, mustRun(t, s), 1)
	first, last := revisions[0], revisions[len(revisions)-1]
	if first.Complete || !last.Complete || delay(last) < 70*time.Second || delay(last) > 80*time.Second {
		t.Errorf("the first lacks %d after %v, and the last %d after %v", len(first.Missing), delay(first), len(last.Missing), delay(last))
	}
}
