package sim

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// everyDelay returns the Delays, and requires one for each epoch.
func everyDelay(t *testing.T, s *Scenario, result *Result) []time.Duration {
	t.Helper()
	delays, _ := result.Delays(s)
	if first, last := s.span(); int64(len(delays)) != last-first+1 {
		t.Fatalf("%d of %d epochs came to count every healthy cloudlet", len(delays), last-first+1)
	}
	return delays
}

func TestRankingsAreRightAndLaterOnSharedLines(t *testing.T) {
	t.Parallel()
	worst := func(change func(*fleet.Fleet)) time.Duration {
		s := generated(t, generate.Ordinary, 2)
		change(s.Fleet)
		delays := everyDelay(t, &s, mustRun(t, s))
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

// small is a fleet of 12 on satellite links, for so many epochs of 3,000 reports.
func small(t *testing.T, epochs time.Duration) Scenario {
	s := generated(t, generate.Ordinary, epochs)
	s.Fleet.Producers = s.Fleet.Producers[:12]
	last, n := s.Fleet.Producers[11].ID, 0
	s.Reports = slices.DeleteFunc(s.Reports, func(r workload.Line) bool { n++; return r.Producer > last || n%2 == 0 })
	return s
}

func TestAFleetThatIsMerelySlowIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{6 * time.Second, 20 * time.Second} {
		s := small(t, 3)
		for i := range s.Fleet.Producers {
			s.Fleet.Producers[i].RTTMs = float64(roundTrip.Milliseconds()) * (0.9 + float64(i)/50)
		}
		result := mustRun(t, s)
		for n := range int64(3) {
			if first := inEpoch(s, result, n)[0]; !first.Complete || delay(first) > 4*roundTrip {
				t.Errorf("at %v, a ranking lacks %d after %v: %s", roundTrip, len(first.Missing), delay(first), first.Effort.Timeline())
			}
		}
	}
}

func TestAFewSlowLinksStallNobody(t *testing.T) {
	t.Parallel()
	s := small(t, 3)
	for i := range 4 {
		s.Fleet.Producers[i].RTTMs = 12_000
	}
	revisions := inEpoch(s, mustRun(t, s), 2)
	first, last := revisions[0], revisions[len(revisions)-1]
	if len(first.Missing) != 4 || delay(first) > 4*time.Second || !last.Complete {
		t.Errorf("the first lacks %d after %v, and the last %d after %v", len(first.Missing), delay(first), len(last.Missing), delay(last))
	}
	t.Log(delay(first), delay(last), first.Effort.Timeline())
}

func TestALinkThatIsUpForHalfAMinuteBringsTheLatestRankingUpToDate(t *testing.T) {
	t.Parallel()
	s := small(t, 4)
	fitful := s.Fleet.Producers[7].ID
	s.Faults = []workload.Fault{{AtS: 130, ForS: 570, Producer: fitful, Fault: workload.Cut}, {AtS: 730, ForS: 400, Producer: fitful, Fault: workload.Cut}}
	revisions := inEpoch(s, mustRun(t, s), 1)
	if last := revisions[len(revisions)-1]; !last.Complete || delay(last) > 115*time.Second {
		t.Errorf("the link came up 100 s after the epoch's end, and the last revision lacks %d after %v", len(last.Missing), delay(last))
	}
}

func TestAMeshBehindAThinTerminalStallsNobody(t *testing.T) {
	t.Parallel()
	s := small(t, 3)
	s.Fleet.Uplinks = []fleet.Terminal{{ID: "t", Kbps: 4, RTTMs: 600}}
	for i := range 5 {
		s.Fleet.Producers[i].UplinkID, s.Fleet.Producers[i].RTTMs = "t", 0
	}
	result := mustRun(t, s)
	for n := range int64(3) {
		if first := inEpoch(s, result, n)[0]; len(first.Missing) > 5 || delay(first) > 5*time.Second {
			t.Errorf("a ranking lacks %d after %v: %s", len(first.Missing), delay(first), first.Effort.Timeline())
		}
	}
}
