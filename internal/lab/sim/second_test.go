package sim

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// risingInALongLead has a top event begin a minute before the second epoch's end, which is a minute after its learning cut.
func risingInALongLead(t *testing.T) Scenario {
	s := generated(t, generate.Ordinary, 2)
	s.Rules.HubKbps = 32 // only declared
	addLeak(&s, 2*epoch-time.Minute, 300, nil, "p005", "p006", "p007")
	return s
}

func TestAnEventThatRisesInALongLeadCostsNoSecondCount(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		faults     []workload.Fault
		leaderDies bool
		limit      time.Duration
	}{
		"no fault": {limit: 1250 * time.Millisecond},
		"deaths around the second Learn": {limit: 1250 * time.Millisecond, faults: []workload.Fault{
			{AtS: 569, ForS: 60, Producer: "p000", Fault: workload.Cut}, {AtS: 571, ForS: 60, Producer: "p001", Fault: workload.Kill},
			{AtS: 571, ForS: 1, Producer: "p005", Fault: workload.Cut},
		}},
		"the leader dies at the cut": {leaderDies: true, limit: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := risingInALongLead(t)
			if s.Faults = c.faults; c.leaderDies {
				_, last := s.span()
				s.Failovers = []time.Time{s.Rules.Settings.End(last)}
			}
			first := inEpoch(s, mustRun(t, s), 1)[0]
			if err := lacksLeak(first.Events); err != nil || first.Effort.Rounds > 1 || delay(first) > c.limit {
				t.Errorf("it came after %v: %s; %v", delay(first), first.Effort.Timeline(), err)
			}
		})
	}
}

func TestRoundsEqualStepThroughSecondLearns(t *testing.T) {
	t.Parallel()
	committed := 0
	for seed := range uint64(3) {
		s := risingInALongLead(t)
		s.Seed, s.Mishap, s.HubCrashes = seed, 0.02, int(seed)
		committed += len(slices.DeleteFunc(mustRun(t, s).Steps, func(step ranking.Step) bool { return !step.Second }))
	}
	if committed == 0 {
		t.Error("no second Learn was committed")
	}
}

// Four cloudlets behind terminals, and one on a slow link, are cut off just before an epoch's end.
func TestAFewSilentLinksOfALargeFleetAreNotWaitedOut(t *testing.T) {
	t.Parallel()
	o := generate.Options{Seed: 9, Shape: generate.Ordinary, Cloudlets: 160, ReportsPerHour: 480_000, Duration: epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts, o.Meshed = 4, 0.5
	s := withDistricts(t, o)
	var meshed, apart []*fleet.Producer
	for i := range s.Fleet.Producers {
		if p := &s.Fleet.Producers[i]; p.UplinkID != "" {
			meshed = append(meshed, p)
		} else {
			apart = append(apart, p)
		}
	}
	for _, p := range apart[:4] {
		p.Kbps, p.RTTMs = 22, 1800
	}
	for _, p := range append(meshed[:4], apart[0]) {
		s.Faults = append(s.Faults, workload.Fault{AtS: 299.9, ForS: 20, Producer: p.ID, Fault: workload.Cut})
	}
	if first := inEpoch(s, mustRun(t, s), 0)[0]; len(first.Missing) != 5 || delay(first) > 1600*time.Millisecond {
		t.Errorf("it came after %v, with %+v missing: %s", delay(first), first.Missing, first.Effort.Timeline())
	}
}
