package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/model/district"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

// largeCatalog has 1,200 events in 40 districts, all from p0 and p1. p2 has the smallest budget, and one report in each epoch.
func largeCatalog(t *testing.T, epochs time.Duration) Scenario {
	s := Scenario{Fleet: &fleet.Fleet{}}
	for i, budget := range []int64{0, 0, 12_000} {
		s.Fleet.Producers = append(s.Fleet.Producers, fleet.Producer{ID: fmt.Sprint("p", i), Lat: 29 + float64(i), Lon: -89.9, Kbps: 512, BudgetBytes: budget, RTTMs: 600})
	}
	var err error
	if s.Rules, err = (rules.Sources{Fleet: s.Fleet, Epoch: epoch, Window: "6", K: 25}).Assemble(); err != nil {
		t.Fatal(err)
	}
	var strips []district.District
	for i := range 40 {
		west, east := -90+float64(i)/20, -90+float64(i+1)/20
		ring := district.Ring{geo.FromDegrees(29, west), geo.FromDegrees(29, east), geo.FromDegrees(31, east), geo.FromDegrees(31, west)}
		strips = append(strips, district.District{ID: fmt.Sprintf("d%02d", i), Name: fmt.Sprint("Strip ", i), Polygons: []district.Polygon{{ring}}})
	}
	s.Rules.DistrictK = 30
	if s.Rules.Districts, err = district.New(strips); err != nil {
		t.Fatal(err)
	}
	d, start := dice{rand.New(rand.NewPCG(1, 1))}, s.Rules.Settings.End(1_000_000)
	add := func(producer string, after time.Duration, text string, at report.Location) {
		r := report.Report{ID: fmt.Sprint(len(s.Reports)), Text: text, Location: &at}
		s.Reports = append(s.Reports, workload.Line{Report: r, Producer: producer, Received: start.Add(after)})
	}
	for event := range 1200 {
		text := fmt.Sprintf("Fire at %s %s Market", d.name(), d.name())
		at := report.Location{Lat: 29.01 + float64(event/40)*0.06 + d.Float64()/50, Lon: -89.99 + float64(event%40)*0.05 + d.Float64()/50, AccuracyM: 10}
		for witness := range 4 {
			add(fmt.Sprint("p", witness%2), time.Second, text, at)
		}
	}
	for n := range epochs {
		add("p2", n*epoch+200*time.Second, "The road is flooded", report.Location{Lat: 30.99, Lon: -89.9})
		add("p2", n*epoch+epoch-time.Millisecond, "The road is flooded", report.Location{Lat: 30.99, Lon: -89.9})
	}
	return s
}

// surge gives p2 so many more witnesses of a known fire, and as many of a new leak.
func surge(s *Scenario, after time.Duration, witnesses int) {
	when := s.Reports[0].Received.Truncate(epoch).Add(after)
	for i := range witnesses {
		fire, leak := s.Reports[0], s.Reports[0]
		fire.ID, fire.Producer, fire.Received = fmt.Sprint("fire", i), "p2", when
		leak.ID, leak.Producer, leak.Received = fmt.Sprint("leak", i), "p2", when
		leak.Text, leak.Location = "Gas leak at Zorblat Depot", &report.Location{Lat: 30.98, Lon: -89.91}
		s.Reports = append(s.Reports, fire, leak)
	}
	slices.SortStableFunc(s.Reports, func(a, b workload.Line) int { return a.Received.Compare(b.Received) })
}

func TestASurgeAtAQuietCloudletCountsInTimeOnTheSmallestBudget(t *testing.T) {
	t.Parallel()
	for _, before := range []time.Duration{3 * time.Minute, time.Second} {
		s := largeCatalog(t, 4)
		surge(&s, 3*epoch-before, 700)
		result := mustRun(t, s)
		for n := range int64(4) {
			first := inEpoch(s, result, n)[0]
			if !first.Complete || delay(first) > 4*time.Second || n >= 2 && (lacksLeak(first.Events) != nil || first.Events[0].Reporters < 700) {
				t.Errorf("a surge %v before the cut: epoch %d lacks %v after %v, and leads with %v", before, n, first.Missing, delay(first), first.Events[0].Title)
			}
		}
	}
	s := largeCatalog(t, 3)
	surge(&s, 3*epoch-time.Minute, 700)
	if s.WholeCatalog = true; inEpoch(s, mustRun(t, s), 2)[0].Complete {
		t.Error("the whole catalog came in time, so it is too small for this test")
	}
}

// Each epoch's votes would take half of the budget, and each is another place's.
func TestAQuietCloudletWhoseVotesFillItsLinkTurnsBusy(t *testing.T) {
	t.Parallel()
	s, d := largeCatalog(t, 7), dice{rand.New(rand.NewPCG(2, 1))}
	s.Rules.Districts, s.Rules.DistrictK = nil, 0
	s.Reports = slices.Delete(s.Reports, 100, 4*1200)
	start := s.Reports[0].Received.Truncate(epoch)
	for i := range time.Duration(5 * 200) {
		r := report.Report{ID: fmt.Sprint("plea", int(i)), Text: fmt.Sprintf("Trapped at %d %s Street", d.IntN(9999), d.name()), Location: new(d.spot())}
		s.Reports = append(s.Reports, workload.Line{Report: r, Producer: "p2", Received: start.Add(2*epoch + i*epoch/200)})
	}
	slices.SortStableFunc(s.Reports, func(a, b workload.Line) int { return a.Received.Compare(b.Received) })
	s.Faults = []workload.Fault{{AtS: 890, ForS: 320, Producer: "p2", Fault: workload.Stall}}
	result, votes := mustRun(t, s), 0
	for n := range int64(5) {
		votes += result.Traffic[s.Rules.Settings.EpochOf(start)+2+n].Votes
	}
	if inEpoch(s, result, 1)[0].Quiet == 0 || votes > 4000 {
		t.Errorf("%d were quiet before the load, and sent %d bytes of votes under it", inEpoch(s, result, 1)[0].Quiet, votes)
	}
}

// Its part lacks the fire, and the hub hears of that only with the push.
func TestAVoteJustBeforeTheCutCountsForAnEventThatThePartLacked(t *testing.T) {
	t.Parallel()
	s := largeCatalog(t, 3)
	surge(&s, epoch+time.Minute, 700)
	last := s.Reports[4*600]
	last.ID, last.Producer, last.Received = "last", "p2", s.Reports[len(s.Reports)-1].Received
	s.Reports = append(s.Reports, last)
	result := mustRun(t, s)
	ranked, reporters := inEpoch(s, result, 2)[0], uint64(0)
	for _, d := range ranked.Districts {
		for _, e := range d.Events {
			if e.Reporters < 700 && e.Kind == "fire" {
				reporters = max(reporters, e.Reporters)
			}
		}
	}
	if !ranked.Complete || reporters != 5 || delay(ranked) < 900*time.Millisecond || delay(ranked) > 1100*time.Millisecond || result.Parts == 0 {
		t.Errorf("the fire has %d reporters, and the ranking lacks %v after %v", reporters, ranked.Missing, delay(ranked))
	}
}
