package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// addVillage has three events of 12, 9 and 6 reporters, far from all others. Each third report has no pin.
func addVillage(s *Scenario) ranking.Box {
	for event, name := range []string{"Fire at Tern Bakery", "Gas leak at Plover Garage", "Dunlin Bridge is down"} {
		for n := range 12 - 3*event {
			line := workload.Line{Producer: s.Fleet.Producers[n%2].ID, Received: s.Reports[0].Received.Add(epoch + time.Duration(n)*time.Second)}
			line.Report = report.Report{ID: fmt.Sprint(name, n), Reporter: fmt.Sprint(name, n), Text: name}
			if n%3 > 0 {
				line.Location = &report.Location{Lat: 30.1012 + float64(event)/100 + float64(n)/1e5, Lon: -90.5012, AccuracyM: 15}
			}
			s.Reports = append(s.Reports, line)
		}
	}
	slices.SortStableFunc(s.Reports, func(a, b workload.Line) int { return a.Received.Compare(b.Received) })
	return ranking.Box{-90.55, 30.05, -90.45, 30.15}
}

func TestRankingsOnDemandAreQuickAndDisturbNothing(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 3)
	village := addVillage(&s)
	undisturbed := mustRun(t, s).Published

	// The last ones come while the next ranking learns, and just before its cut.
	first, _ := s.span()
	end := s.Rules.Settings.End(first + 2)
	for i, q := range []ranking.Query{{Box: village}, {Kind: "flood"}, {K: 100}, {Kind: "medical"}, {K: 80}} {
		s.Asks = append(s.Asks, Ask{end.Add(-time.Second * []time.Duration{200, 100, 50, 11, 4}[i]), q})
	}
	result := mustRun(t, s)
	if len(result.Answers) != len(s.Asks) {
		t.Fatalf("%d of %d were answered", len(result.Answers), len(s.Asks))
	}
	for i, a := range result.Answers {
		if !a.Complete || i < 4 && a.Took > 5*time.Second || a.Took > 8*time.Second {
			t.Errorf("the %v took %v, and lacks %v", a.Query, a.Took, a.Missing)
		}
	}
	var reporters []uint64
	for _, e := range result.Answers[0].Events {
		reporters = append(reporters, e.Reporters)
	}
	if last := undisturbed[1].Events[24].Reporters; !slices.Equal(reporters, []uint64{12, 9, 6}) || last < 100 {
		t.Errorf("the village's events have %v reporters, where the ranking's last has %d", reporters, last)
	}
	wantUndisturbed(t, result, undisturbed)
}

func wantUndisturbed(t *testing.T, result *Result, undisturbed []Published) {
	t.Helper()
	for i, want := range undisturbed {
		got := result.Published[i]
		if diff := cmp.Diff(want.Events, got.Events); diff != "" || !got.Complete || delay(got) > delay(want)+100*time.Millisecond {
			t.Errorf("epoch %d came after %v, not %v: %s", got.Epoch, delay(got), delay(want), diff)
		}
	}
}

func TestRankingsOnDemandShareTheVotesThatTheyFetch(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	first, _ := s.span()
	const requests = 16
	for n := range requests {
		at := s.Fleet.Producers[n]
		box := ranking.Box{at.Lon - 0.1, at.Lat - 0.1, at.Lon + 0.1, at.Lat + 0.1}
		s.Asks = append(s.Asks, Ask{s.Rules.Settings.End(first + 1).Add(time.Duration(n+1) * 10 * time.Second), ranking.Query{Box: box}})
	}
	result := mustRun(t, s)
	if len(result.Answers) != requests {
		t.Fatalf("%d of %d were answered", len(result.Answers), requests)
	}
	var took []time.Duration
	for _, a := range result.Answers {
		if took = append(took, a.Took); !a.Complete || a.Took > 5*time.Second {
			t.Errorf("the %v took %v, and lacks %v", a.Query, a.Took, a.Missing)
		}
	}
	traffic := result.Traffic[first+1]
	perLink := (traffic.Evidence + traffic.Sums + traffic.Catalog + traffic.Requests) / len(s.Fleet.Producers)
	if t.Log(perLink, took); perLink > 30_000 {
		t.Errorf("the epoch took %d bytes of a link", perLink)
	}
}

// The second crowd asks while the next ranking learns.
func TestCrowdsOfCommandersAreAnsweredAndDisturbNothing(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	undisturbed := mustRun(t, s).Published
	first, _ := s.span()
	end := s.Rules.Settings.End(first + 1)
	for before, crowd := range map[time.Duration]int{200 * time.Second: 36, 6 * time.Second: 10} {
		s.Asks = nil
		s.AskAtOnce(crowd, end.Add(-before))
		result := mustRun(t, s)
		if len(result.Answers) != crowd {
			t.Fatalf("%d of %d were answered", len(result.Answers), crowd)
		}
		for _, a := range result.Answers {
			if !a.Complete || a.Took > 15*time.Second {
				t.Errorf("the %v took %v, and lacks %v", a.Query, a.Took, a.Missing)
			}
		}
		traffic := result.Traffic[first]
		perLink := (traffic.Evidence + traffic.Sums + traffic.Catalog + traffic.Requests) / len(s.Fleet.Producers)
		if t.Log(perLink, result.Answers[crowd-1].Took); perLink > 30_000 {
			t.Errorf("the epoch took %d bytes of a link", perLink)
		}
		wantUndisturbed(t, result, undisturbed)
	}
}

// All the votes of either mesh take about 15 s of its terminal.
func TestACrowdLeavesOutNoCloudletOfAMesh(t *testing.T) {
	t.Parallel()
	s := generated(t, generate.Ordinary, 2)
	s.Fleet.Uplinks = []fleet.Terminal{{ID: "t0", Kbps: 96}, {ID: "t1", Kbps: 96}}
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].UplinkID = s.Fleet.Uplinks[i%2].ID
	}
	first, _ := s.span()
	const crowd = 32
	s.AskAtOnce(crowd, s.Rules.Settings.End(first).Add(time.Minute))
	result := mustRun(t, s)
	if len(result.Answers) != crowd {
		t.Fatalf("%d of %d were answered", len(result.Answers), crowd)
	}
	for _, a := range result.Answers {
		if !a.Complete || a.Took > 45*time.Second {
			t.Fatalf("the %v took %v, and lacks %v", a.Query, a.Took, a.Missing)
		}
	}
	t.Log(result.Answers[0].Took, result.Answers[crowd-1].Took)
}

// Run holds each answer to the centralized computation, and ends only when none is owed.
func TestConcurrentRequestsEqualTheCentralCountUnderAnyFaults(t *testing.T) {
	t.Parallel()
	answers, partial := 0, 0
	const skipped = 25 // so that the usual seeds end with 37, which starved requests
	for n := range max(*seeds/25, 1) {
		s, err := Random(*firstSeed + skipped + n)
		if err != nil {
			t.Fatal(err)
		}
		// Some ask alike, and all within a few moments of one of three times.
		s.AskAtRandom(60)
		for i := range s.Asks {
			s.Asks[i].At = s.Asks[i%3].At.Add(time.Duration(i/3*int(s.Seed%4)) * 20 * time.Millisecond)
		}
		s.Background = time.Duration(s.Seed%3) * 100 * time.Millisecond
		result, err := Run(s)
		if err != nil {
			t.Fatalf("%v\nreplay it with -first-seed %d -seeds 1", err, s.Seed-skipped)
		}
		for _, a := range result.Answers {
			if answers++; !a.Complete {
				partial++
			}
		}
	}
	if t.Log(answers, partial); *seeds >= 300 && (partial == 0 || partial == answers) {
		t.Errorf("%d of %d answers were partial, so this tests too little", partial, answers)
	}
}

// The next epoch has been learnt, so the new leader has indexed only the new vocabulary.
func TestARequestReadsByTheWordsOfItsRankingAfterAFailover(t *testing.T) {
	t.Parallel()
	s := smallFleet(t, 9000, 3)
	s.Rules.Settings.FleetLead = 90 * time.Second
	addLeak(&s, epoch+time.Minute, 30, nil, "p001")
	first, _ := s.span()
	end, depot := s.Rules.Settings.End(first+1), ranking.Box{-90.55, 30.05, -90.45, 30.15}
	s.Gazetteers = []Gazetteer{{At: end.Add(10 * time.Second), Places: []rules.Place{{Name: "Zorblat Depot", At: geo.FromDegrees(30.1, -90.5)}}}}
	s.Failovers, s.Background = []time.Time{end.Add(4 * time.Minute)}, 10*time.Millisecond
	s.Asks = []Ask{{end.Add(4*time.Minute + 20*time.Second), ranking.Query{Box: depot}}}
	if answers := mustRun(t, s).Answers; len(answers) != 1 || !answers[0].Complete {
		t.Errorf("of %d answers, the first is partial or absent", len(answers))
	}
}

func TestARequestDoesNotWaitForLinksThatAreNeverClear(t *testing.T) {
	t.Parallel()
	s, err := storm(7, 4*time.Second, 400)
	if err != nil {
		t.Fatal(err)
	}
	const trip = 2 * time.Second
	s.Faults, s.Failovers, s.Background = nil, nil, 10*time.Millisecond
	s.Rules.Settings.EvidencePerEvent = 4 // so that the hub holds few votes
	for i := range s.Fleet.Producers {
		p := &s.Fleet.Producers[i]
		p.Kbps, p.BudgetBytes, p.RTTMs, p.Loss = 2000, 0, float64(trip.Milliseconds()), 0
	}
	first, _ := s.span()
	s.Asks = []Ask{{s.Rules.Settings.End(first + 4), ranking.Query{Kind: "fire", K: 60}}}
	result := mustRun(t, s)
	if len(result.Answers) != 1 {
		t.Fatal("it was not answered")
	}
	if a := result.Answers[0]; !a.Complete || a.Took > 3*trip {
		t.Errorf("it took %v, and lacks %v", a.Took, a.Missing)
	}
}

// The busiest cloudlet has too many votes to send, so every request must ask it.
func TestRankingsOnDemandLeaveASmallBudgetToTheRegularOnes(t *testing.T) {
	t.Parallel()
	s, err := storm(7, 6*time.Second, 100)
	if err != nil {
		t.Fatal(err)
	}
	const thin = 3
	s.Faults, s.Failovers = nil, nil
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].Kbps, s.Fleet.Producers[i].RTTMs, s.Fleet.Producers[i].Loss = 2000, 10, 0
	}
	for i := 0; i < len(s.Reports); i += 3 {
		s.Reports[i].Producer = s.Fleet.Producers[thin].ID
	}
	first, _ := s.span()
	for n := range 120 {
		box := ranking.Box{-91, 28, -89.9 + float64(n)/400, 31}
		s.Asks = append(s.Asks, Ask{s.Rules.Settings.End(first + 5).Add(time.Duration(n) * 150 * time.Millisecond), ranking.Query{Box: box}})
	}
	result := mustRun(t, s)
	for _, p := range result.Published {
		if !p.Complete {
			t.Errorf("epoch %d lacks %v", p.Epoch, p.Missing)
		}
	}
	starved := func(a Answer) bool { return len(a.Missing) > 0 && a.Missing[0].Reason == ranking.Budget }
	if !slices.ContainsFunc(result.Answers, starved) {
		t.Error("the budget never ran short, so this tests nothing")
	}
}
