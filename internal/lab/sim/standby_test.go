package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/rounds"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func TestASuccessorRanksAsSoonAsItIsElected(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{-500 * time.Millisecond, 200 * time.Millisecond} {
		s := generated(t, generate.Ordinary, 5)
		s.Standby, s.AllBusy = true, true
		s.FailOverAtCuts(after)
		first := inEpoch(s, mustRun(t, s), 2)[0]
		if !first.Complete || delay(first) > after+1250*time.Millisecond {
			t.Errorf("killed at %v: it took %v, lacking %d: %s", after, delay(first), len(first.Missing), first.Effort.Timeline())
		}
	}
}

// Run holds every ranking to the centralized computation.
func TestCopiesAndBriefingsThatAreMissingOrStaleChangeNoRanking(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s, err := Random(seed)
		if err != nil {
			t.Fatal(err)
		}
		s.HubCrashes, s.Standby, s.StandbyLoss = 0, true, float64(seed%4)/10
		s.FailOverAtCuts((time.Duration(seed%5) - 1) * 200 * time.Millisecond)
		if _, err := Run(s); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// unevenFailover has a light fleet, in which the first cloudlet takes an eighth of the reports on 64 kbit/s. Its third ranking
// must look closer at a leak that has just begun, and the leader dies at that cut.
func unevenFailover(t *testing.T) Scenario {
	o := generate.Options{Seed: 3, Shape: generate.Ordinary, Cloudlets: 100, ReportsPerHour: 24_000, Duration: 3 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 6
	s := withDistricts(t, o)
	s.Fleet.Producers[0].Kbps = 64
	for i := 0; i < len(s.Reports); i += 8 {
		s.Reports[i].Producer = s.Fleet.Producers[0].ID
	}
	addLeak(&s, 3*epoch-2*time.Second, 300, nil, "p097", "p098", "p099")
	first, _ := s.span()
	s.Standby, s.Failovers = true, []time.Time{s.Rules.Settings.End(first + 2)}
	return s
}

// waitsForALink returns an error unless that ranking is complete as soon as the new leader is elected, which has worked it out before.
func waitsForALink(t *testing.T, s Scenario) error {
	ranked := inEpoch(s, mustRun(t, s), 2)[0]
	isSinceElected := func(w rounds.Wait) bool { return w.Until >= delay(ranked) }
	if !ranked.Complete || delay(ranked) > 1250*time.Millisecond || slices.ContainsFunc(ranked.Effort.Waits, isSinceElected) {
		return fmt.Errorf("it took %v with %d quiet, lacking %v: %s", delay(ranked), ranked.Quiet, ranked.Missing, ranked.Effort.Timeline())
	}
	return nil
}

func TestANewLeaderOfALightFleetWaitsForNoLinkThoughOneCloudletIsHeavy(t *testing.T) {
	t.Parallel()
	if err := waitsForALink(t, unevenFailover(t)); err != nil {
		t.Error(err)
	}
}

// The surge is too much to send as votes, so the cloudlet is busy at the failover.
func TestANewLeaderWaitsForNoLinkThoughOneCloudletHasHadASurge(t *testing.T) {
	t.Parallel()
	s := unevenFailover(t)
	surge := s.Reports[len(s.Reports)/2]
	surge.Producer = "p000"
	for i := range 5000 {
		surge.ID, surge.Reporter = fmt.Sprint("surge-", i), fmt.Sprint("surge-", i)
		s.Reports = append(s.Reports, surge)
	}
	slices.SortStableFunc(s.Reports, func(a, b workload.Line) int { return a.Received.Compare(b.Received) })
	knownbug.Always(t, "busy-cloudlet-slows-a-failover", waitsForALink(t, s))
}

func TestASuccessorThatHasRankedWithoutSomeCopiesWaitsForTheirCloudlets(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		s := generated(t, generate.Ordinary, 5)
		s.Seed, s.Standby, s.StandbyLoss, s.AllBusy = seed, true, 0.1, seed%2 == 0
		s.FailOverAtCuts(0)
		if first := inEpoch(s, mustRun(t, s), 2)[0]; !first.Complete {
			t.Errorf("seed %d: it lacks %v: %s", seed, first.Missing, first.Effort.Timeline())
		}
	}
}

// failoverOnParts has p2 on parts since a surge, and the leader die at the third cut. p2's last report is for the given one of the catalog's.
func failoverOnParts(t *testing.T, last int) Scenario {
	s := largeCatalog(t, 3)
	surge(&s, epoch+time.Minute, 600)
	late := s.Reports[last]
	late.ID, late.Producer, late.Received = "last", "p2", s.Reports[len(s.Reports)-1].Received
	s.Reports = append(s.Reports, late)
	first, _ := s.span()
	s.Standby, s.Failovers = true, []time.Time{s.Rules.Settings.End(first + 2)}
	return s
}

// The others have no copies, and answer after two round trips. p2's hello would come later.
func TestANewLeaderUsesAPushThatWasMadeUnderAPart(t *testing.T) {
	t.Parallel()
	s := failoverOnParts(t, 0)
	s.Fleet.Producers[2].RTTMs = 1500
	result := mustRun(t, s)
	if ranked := inEpoch(s, result, 2)[0]; !ranked.Complete || delay(ranked) > 2500*time.Millisecond || result.Parts == 0 {
		t.Errorf("it took %v, lacking %v: %s", delay(ranked), ranked.Missing, ranked.Effort.Timeline())
	}
}

// Run holds the ranking to the centralized computation.
func TestANewLeaderAsksAgainIfACopysPartLackedAnEvent(t *testing.T) {
	t.Parallel()
	s := failoverOnParts(t, 4*600)
	if ranked := inEpoch(s, mustRun(t, s), 2)[0]; !ranked.Complete {
		t.Errorf("it lacks %v after %v: %s", ranked.Missing, delay(ranked), ranked.Effort.Timeline())
	}
}

// Some briefings are missing, so the step counts again after the hellos. The heavy cloudlet's votes would take seconds to follow its own.
func TestAHelloTakesNoStandInFromANewLeadersRanking(t *testing.T) {
	t.Parallel()
	s := unevenFailover(t)
	s.Seed, s.StandbyLoss, s.Fleet.Producers[0].Kbps = 1, 0.04, 8
	if ranked := inEpoch(s, mustRun(t, s), 2)[0]; !ranked.Complete || delay(ranked) > 3500*time.Millisecond {
		t.Errorf("it took %v, lacking %v: %s", delay(ranked), ranked.Missing, ranked.Effort.Timeline())
	}
}
