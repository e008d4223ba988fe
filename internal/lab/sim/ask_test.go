package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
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
