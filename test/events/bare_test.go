package events

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// These say what is wrong, and not where.
var bareTroubles = []telling{
	{kind: "power", alone: "The power is out|No electricity|Blackout since noon|Se fue la luz"},
	{kind: "flood", alone: "We are flooded|Flooding is getting worse|Hay una inundación"},
	{kind: "fire", alone: "The shelter is on fire|Big fire, lots of smoke|Hay un incendio"},
	{kind: "gas", alone: "Gas leak|There is a gas leak in the kitchen|Fuga de gas"},
	{kind: "water", alone: "No drinking water|We have no drinking water left"},
}

func TestManyWhoTellOfOneTroubleAtOneCloudletCount(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		troubles := rapid.Permutation(bareTroubles).Draw(t, "troubles")
		home, tr := v.towns[0], troubles[0]
		scene := within(20, home.middle)
		if tr.kind != "fire" && tr.kind != "gas" {
			scene = within(1000, home.middle)
		}
		atShelter := sometimes(rapid.SampledFrom([]int{0, 75}).Draw(t, "pinned at the shelter"), within(25, home.site))
		placed, byTown := rapid.SampledFrom([]int{0, 0, 1, 4, 15}).Draw(t, "placed"), rapid.SampledFrom([]int{0, 0, 3}).Draw(t, "by town")
		others, elsewhere := rapid.IntRange(0, 3).Draw(t, "other complaints"), rapid.SampledFrom([]int{0, 20}).Draw(t, "next town")
		bare, all := 0, 0
		for range 5 {
			n := rapid.SampledFrom([]int{0, 3, 15, 40}).Draw(t, "bare")
			v.tell(home, n, tr.alone, atShelter)
			v.tell(home, placed, tr.alone, scene)
			v.tell(home, byTown, strings.Split(tr.alone, "|")[0]+" in TOWN", unpinned)
			v.tell(home, others, troubles[1].alone, atShelter)
			v.tell(v.towns[1], elsewhere, tr.alone, within(20, v.towns[1].middle))
			bare, all = bare+n, all+n+placed+byTown
			r := v.rank()
			if counted := reportersOf(rowsNear(ofKind(r, tr.kind), home)); bare >= 12 && (counted < bare || 10*counted < 8*all) {
				t.Fatalf("%d tell of %s, and %s", all, tr.kind, brief(r))
			}
		}
	})
}

// rowsNear returns those that are drawn in a town.
func rowsNear(rows []ranking.Event, in town) (near []ranking.Event) {
	for _, e := range rows {
		if e.Location != nil && pointOf(*e.Location).Distance(in.middle) < 4000 {
			near = append(near, e)
		}
	}
	return near
}

func TestMoreReportsOfAnEventNeverLowerItsScore(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		home, tr := v.towns[0], rapid.SampledFrom(bareTroubles).Draw(t, "trouble")
		tr.alone = strings.Replace(tr.alone, "The shelter is on fire", "Everything is on fire", 1) // the shelter's is another fire
		scene := within(20, home.middle)
		if tr.kind != "fire" && tr.kind != "gas" {
			scene = within(800, home.middle)
		}
		v.tell(home, 30, tr.alone, scene)
		first := v.rank().Events[0]
		for most, epoch := first.Reporters, 1; epoch < 6; epoch++ {
			v.tell(home, rapid.IntRange(0, 12).Draw(t, "placed"), tr.alone, scene)
			v.tell(home, rapid.SampledFrom([]int{0, 2, 8, 30, 90}).Draw(t, "bare"), tr.alone, unpinned)
			r := v.rank()
			if top := r.Events[0]; top.ID != first.ID || top.Reporters < most {
				t.Fatalf("%s had %d reporters, and %s", first.ID, most, brief(r))
			}
			most = r.Events[0].Reporters
		}
	})
}

func TestARowAtACloudletIsRoughUntilPinsPlaceIt(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(30, "The power is out", unpinned)
	rough := s.want(s.rank(), "power", 30)[0]
	if s.wantAt(rough, 10, s.rules().Sites["p0"]); rough.ExtentM < 1000 {
		t.Errorf("%q is drawn within %d m", rough.Title, rough.ExtentM)
	}
	s.say(20, "The power is out at Tupelo School", within(20, origin))
	placed := s.want(s.after(2), "power", 50)[0]
	if s.wantAt(placed, 50, origin); placed.ID != rough.ID || placed.ExtentM > 300 {
		t.Errorf("%s has become %+v", rough.ID, placed)
	}
}

func TestBareReportsThatFitTwoEventsGetTheirOwnRow(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(20, "Fire at Tupelo School", within(20, origin))
	s.say(18, "Fire at Heron Market", within(20, at(-2000, 0)))
	s.say(40, "Big fire, lots of smoke", unpinned)
	for range 3 {
		s.want(s.rank(), "fire", 40, 20, 18)
	}
}

func TestHouseholdsInSeveralTownsShareNoRow(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		plea := rapid.SampledFrom([]report.Report{
			{Text: "Mrs. NAME is trapped in her attic"}, {Text: "La Sra. NAME está atrapada en el techo"}, {Text: "Dr. NAME is stuck on his roof"},
			{Text: "My mother is trapped", Place: "My House"}, {Text: "Mi madre está atrapada", Place: "Mi Casa"}, {Text: "We are trapped", Place: "Our Home"},
			{Text: "My father is trapped and has missed his dialysis at DaVita"}, {Text: "My mother is trapped, she needs to get to Fresenius"},
		}).Draw(t, "plea")
		households := rapid.IntRange(4, 12).Draw(t, "households")
		for i := range households {
			home, r := v.towns[i%len(v.towns)], plea
			r.Reporter, r.Text = landmark(i), strings.Replace(r.Text, "NAME", landmark(i), 1)
			r.Location = fix(home.middle.Move(int64(i/3*900)+v.random.Int64N(300), v.random.Int64N(2000)-2000), 10)
			v.save(home.cloudlet, r)
		}
		if r := v.after(2); len(r.Events) != households || reportersOf(r.Events) != households {
			t.Fatalf("%d households plead, and %s", households, brief(r))
		}
	})
}

func TestAFireInTheShelterIsNoPartOfTheTownsOtherFire(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(30, "Fire at Tupelo School", within(20, origin))
	s.say(4, "We are at the shelter and our street is on fire|There is a fire on the way to the shelter", unpinned)
	s.rank()
	s.say(40, "The shelter is on fire|There is a fire in the shelter|Hay un incendio en el refugio|Fire at the shelter, hurry", unpinned)
	s.wantAt(s.want(s.after(2), "fire", 44, 30)[0], 100, s.rules().Sites["p0"])
}

func TestHouseholdsThatGiveNoPlaceAreNotAtTheTownsOneRescue(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(18, "We are trapped on the roof", unpinned)
	s.rank()
	s.say(14, "People trapped at Tupelo Warehouse", within(20, origin))
	s.wantAt(s.want(s.after(2), "rescue", 18, 14)[1], 50, origin)
}
