package events

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

func TestAQuietDistrictLearnsEventsThatTheRegionHasNoRoomFor(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 3
	for epoch := range uint64(3) {
		s.others(4, 600)
		s.say(6, "Fire at Heron Market", within(20, at(50_000, 0)))
		s.say(5, "Gas leak at Cypress School", within(20, at(55_000, 0)))
		s.rank()
		if quiet := s.last.Districts[1].Events; len(quiet) != 2 || quiet[0].Reporters != 6*(epoch+1) || quiet[1].Reporters != 5*(epoch+1) {
			t.Fatalf("the quiet district ranks %+v", quiet)
		}
	}
}

// The quiet district's event goes by a street that the busy one has too, in many light troubles.
func TestADistrictsLightEventTakesNoReportsOfItsStreetsNamesakes(t *testing.T) {
	t.Parallel()
	s, quiet := newScene(t, 2), at(50_000, 0)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 3
	s.rules().Sites["p1"] = quiet.Move(2000, 0)
	for epoch := range uint64(3) {
		for i := range 4 {
			s.sayAt("p0", 600, "Fire at "+landmark(i)+" Market", within(20, at(int64(i)*3000, 9000)))
		}
		s.sayAt("p1", 9, "Gas leak on Audubon Drive", within(20, quiet))
		s.sayAt("p0", 3, "Gas leak on Audubon Drive", within(20, quiet))
		s.sayAt("p0", 40, "Gas leak on Audubon Drive", within(15_000, origin))
		s.sayAt("p0", 30, "Gas leak on Audubon Drive", unpinned)
		s.rank()
		if rows := s.last.Districts[1].Events; epoch > 0 && (len(rows) != 1 || rows[0].Reporters != 12*(epoch+1)) {
			t.Fatalf("the quiet district ranks %+v", rows)
		}
	}
}

func TestAHeavyEventsMisreadReportsGetNoRowInItsQuietDistrict(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 10
	for range 5 {
		s.others(4, 600)
		s.say(900, "Road blocked at Broussard Junction|Road closed at Hoggate|Road blocked", within(40, at(50_000, 0)))
		s.say(150, "Road blocked at Hoggate", unpinned)
		s.say(60, "Tree down across the road at Broussard Junction", within(40, at(50_000, 0)))
		s.say(12, "Power is out at Broussard Junction", within(40, at(50_000, 0)))
		s.say(30, "Road closed at Hoggate", within(3000, at(53_000, 0)))
		s.rank()
		if rows := s.last.Districts[1].Events; len(rows) != 1 || len(s.reshaped()) > 0 {
			t.Fatalf("the quiet district ranks %+v, after %+v", rows, s.reshaped())
		}
	}
}

// The scores are worked out here, and not by a step.
func TestEveryGroupAboveADistrictsThresholdIsRankedOrUnresolved(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		pick := func(name string, from ...int) int { return rapid.SampledFrom(from).Draw(t, name) }
		s, scores := newScene(t, 3), map[string]uint64{}
		s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 2, 2
		s.budget, s.people = int64(pick("budget", 0, 12_000, 60_000)), rapid.IntRange(0, 1e6).Draw(t, "first reporter")
		tell := func(cloudlet string, event, people int, value uint64) {
			s.sayAt(cloudlet, people, "Fire at "+landmark(100+event)+" Market", within(20, at(50_000, int64(event)*5000)))
			scores[landmark(100+event)] += uint64(people) * value
		}
		households := func(n int) { s.sayAt("p1", n, homeTroubles, within(20_000, origin)) }

		s.others(2, pick("the region's leaders", 20, 100, 400))
		last := pick("the district's last", 3, 8, 30)
		tell("p0", 0, 5*last, 5)
		tell("p2", 1, 5*last/2, 5)
		tell("p0", 2, last, 5)
		s.rank()
		people := max(last*pick("percent of that", 100, 150, 300, 450)/100, 5)
		early := people * pick("percent before the learning cut", 0, 30, 100) / 100
		tell("p1", 3, early, 6)
		households(pick("early households", 0, 400))
		s.late = true
		tell("p1", 3, people-early, 6)
		households(pick("late households", 0, 400))
		if rapid.Bool().Draw(t, "p2 goes missing") {
			s.rank("p2")
			delete(scores, landmark(101))
		} else {
			s.rank()
		}

		d := s.last.Districts[1]
		for name, score := range scores {
			ranked := slices.ContainsFunc(d.Events, func(e ranking.Event) bool { return strings.Contains(e.Title, name) })
			covered := slices.ContainsFunc(d.Unresolved, func(u ranking.Unresolved) bool { return u.Score >= score })
			if light := len(d.Events) == 2 && score <= d.Events[1].Score; !ranked && !covered && !light {
				t.Fatalf("%s scores %d, but the district ranks %v, and leaves unresolved %+v", name, score, rowsOf(&ranking.Ranking{Events: d.Events}), d.Unresolved)
			}
		}
	})
}

func TestADistrictHearsWhereAProvisionalIDLeads(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.rules().Districts, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 3
	s.say(6, "Fire at Heron Market", within(20, at(50_000, 0)))
	record := s.step("")
	record.Joined = []ranking.Change{{Type: ranking.Merge, From: []string{"P-A-1", "E-1"}, To: []string{"E-1"}}}
	o, err := s.fold.Next(record)
	if err != nil || len(o.Districts[0].Changes) != 0 || len(o.Districts[1].Changes) != 1 || o.Districts[1].Changes[0].Seq != o.Ranking.Changes[0].Seq {
		t.Fatalf("the districts are %+v, %v", o.Districts, err)
	}
}

// A cloudlet knows the border only to within a cell of 1.5 km.
func TestAQuietDistrictFindsAnEventJustInsideItsBorderWithABusyOne(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.493), 3, 3
	s.others(4, 1500)
	s.rank()
	s.say(3, "A house is on fire", within(20, geo.FromDegrees(29.5, -90.255)))
	s.rank()
	if quiet := s.last.Districts[1]; len(quiet.Events) != 1 || quiet.Events[0].Reporters != 3 {
		t.Fatalf("the quiet district has %+v", quiet)
	}
}

// hardDistricts has a busy district whose cloudlets are all there are, and a quiet one with ten places.
func hardDistricts(t *testing.T, budget int64) *scene {
	s := newScene(t, 3)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK, s.budget = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, 10, budget
	s.others(5, 700)
	s.rank()
	s.say(600, homeTroubles, within(20_000, origin))
	return s
}

func TestADistrictOfFiveReportsFromPeopleWhoFledRanksThem(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{0, 12_000} {
		s := hardDistricts(t, budget)
		s.say(3, "Fire at Heron Market", within(20, at(50_000, 0)))
		s.say(2, "Gas leak at Cypress School", within(20, at(55_000, 0)))
		s.rank()
		if quiet := s.last.Districts[1]; len(quiet.Events) != 2 || quiet.Events[0].Reporters != 3 || quiet.Events[1].Reporters != 2 {
			t.Errorf("on a budget of %d, the quiet district has %+v", budget, quiet)
		}
	}
}

func TestADistrictWithFlatScoresKeepsItsRows(t *testing.T) {
	t.Parallel()
	for _, budget := range []int64{0, 12_000} {
		s := hardDistricts(t, budget)
		for i := range 15 {
			s.say(4, "Fire at "+landmark(100+i)+" Market", within(20, at(50_000, int64(i)*2000)))
		}
		var first []string
		for epoch := range 3 {
			s.rank()
			quiet := s.last.Ranking.Of(s.last.Districts[1])
			if epoch == 0 {
				first = rowsOf(quiet)
			}
			if s.want(quiet, "fire", slices.Repeat([]uint64{4}, 10)...); !slices.Equal(rowsOf(quiet), first) {
				t.Fatalf("on a budget of %d, the rows were %v, and %s", budget, first, brief(quiet))
			}
		}
	}
}

func TestADefaultPinLeavesNothingUnresolvedInItsDistrict(t *testing.T) {
	t.Parallel()
	s := hardDistricts(t, 0)
	s.say(400, "Power is out|Need insulin|Looters are breaking in|Need food|Street is flooded|Road blocked", within(0, at(50_000, 0)))
	s.rank()
	if quiet := s.last.Districts[1]; len(quiet.Events)+len(quiet.Unresolved) > 0 {
		t.Errorf("the quiet district has %+v", quiet)
	}
}
