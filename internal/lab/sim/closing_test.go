package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// withClosings gives a random scenario many closings, among other rulings and new words.
func withClosings(s Scenario) Scenario {
	d, settings := dice{rand.New(rand.NewPCG(s.Seed, 3))}, s.Rules.Settings
	first, _ := s.span()
	event := func() string { return fmt.Sprint("E-", 1+d.IntN(4)) }
	at := settings.End(first)
	s.Rulings = nil
	for n := range uint64(2 + d.IntN(7)) {
		ruling := pick(d,
			rules.Ruling{Action: rules.Resolve, Events: []string{event()}},
			rules.Ruling{Action: rules.Resolve, Events: []string{event()}},
			rules.Ruling{Action: rules.MarkFalse, Events: []string{event()}},
			rules.Ruling{Action: rules.Merge, Events: []string{"E-5", event()}},
			rules.Ruling{Action: rules.Mute, Reporter: "phone 1"})
		if n > 0 && d.IntN(5) == 0 {
			ruling = rules.Ruling{Action: rules.Undo, Undoes: n}
		}
		at = at.Add(time.Duration(d.Int64N(int64(settings.Epoch())))).Truncate(time.Millisecond)
		// As in a ledger, none that holds from an epoch is made after its learning cut.
		if epoch := settings.EpochOf(at); !at.Before(settings.LearnAt(epoch)) {
			at = settings.End(epoch)
		}
		ruling.By, ruling.At = "commander", at
		s.Rulings = append(s.Rulings, ruling)
	}
	if d.IntN(3) == 0 {
		s.Gazetteers = []Gazetteer{{At: pick(d, s.Rulings...).At, Places: []rules.Place{{Name: "Finch Wharf", At: geo.FromDegrees(29, -90)}}}}
	}
	return s
}

func TestRoundsEqualStepUnderManyClosings(t *testing.T) {
	var group errgroup.Group
	var closed, reread atomic.Int64
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range *seeds / 3 {
		group.Go(func() error {
			s, err := Random(*firstSeed + n)
			if err != nil {
				return err
			}
			result, err := Run(withClosings(s))
			if err != nil {
				return err
			}
			for _, total := range result.Published[len(result.Published)/2].Totals {
				closed.Add(int64(total.Closed))
			}
			for _, step := range result.Steps {
				for _, p := range step.Producers {
					if slices.ContainsFunc(p.Censuses, func(c ranking.Census) bool { return c.SeenBy != "" }) {
						reread.Add(1)
					}
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	if *seeds >= 300 && (closed.Load() == 0 || reread.Load() == 0) {
		t.Errorf("%d reports were closed, and %d censuses were read by two vocabularies", closed.Load(), reread.Load())
	}
}

// The hub fetches the votes for so many requests, and has only the outlines of the censuses.
func TestFetchedVotesAreCountedByTheCensusesOfClosings(t *testing.T) {
	t.Parallel()
	s := smallFleet(t, 40_000, 3)
	s.Rules.Settings.EvidencePerEvent = 4 // so that no ranking takes all the votes
	first, _ := s.span()
	for n := range 4 {
		at := s.Rules.Settings.End(first).Add(time.Minute)
		s.Rulings = append(s.Rulings, rules.Ruling{By: "commander", At: at, Action: rules.Resolve, Events: []string{fmt.Sprint("E-", n+1)}})
	}
	const crowd = 8
	s.AskAtOnce(crowd, s.Rules.Settings.End(first+1).Add(time.Minute))
	if answers := mustRun(t, s).Answers; len(answers) != crowd || slices.ContainsFunc(answers, func(a Answer) bool { return !a.Complete }) {
		t.Errorf("%d of %d were answered, or some are partial", len(answers), crowd)
	}
}

func smallFleet(t *testing.T, reportsPerHour int, epochs time.Duration) Scenario {
	t.Helper()
	w, err := generate.New(generate.Options{
		Seed: 5, Shape: generate.Ordinary, Cloudlets: 16, ReportsPerHour: reportsPerHour, Duration: epochs * epoch, RoundTrip: 600 * time.Millisecond,
	})
	if err != nil {
		t.Fatal(err)
	}
	s := Scenario{Fleet: w.Fleet}
	if s.Rules, err = (rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		s.Reports = append(s.Reports, r.Line)
	}
	return s
}

func TestACloudletThatMissedManyClosingsReturnsOnTheSmallestBudget(t *testing.T) {
	t.Parallel()
	const epochs, leaves, returns = 9, 2, 7
	s := smallFleet(t, 9000, epochs)
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].BudgetBytes = 12_000
	}
	first, _ := s.span()
	for n := range int64(2 * (returns - leaves)) {
		at := s.Rules.Settings.End(first + leaves - 1 + n/2).Add(time.Duration(1+n%2) * time.Minute)
		s.Rulings = append(s.Rulings, rules.Ruling{By: "commander", At: at, Action: rules.Resolve, Events: []string{fmt.Sprint("E-", n+1)}})
	}
	away := s.Fleet.Producers[1].ID
	s.Faults = []workload.Fault{{AtS: leaves*epoch.Seconds() + 10, ForS: (returns - leaves) * epoch.Seconds(), Producer: away, Fault: workload.Kill}}
	result := mustRun(t, s)
	for n := range int64(epochs) {
		revisions := inEpoch(s, result, n)
		if slices.ContainsFunc(revisions[0].Missing, func(m ranking.Missing) bool { return m.ID != away }) {
			t.Errorf("epoch %d lacks %v", n, revisions[0].Missing)
		}
		// It is back 10 s after the end of the last epoch that it misses.
		if last := revisions[len(revisions)-1]; n >= returns-1 && (!last.Complete || delay(last) > 30*time.Second) {
			t.Errorf("after %v, epoch %d lacks %v", delay(last), n, last.Missing)
		}
	}
}
