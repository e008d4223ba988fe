package sim

import (
	"testing"
	"time"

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
