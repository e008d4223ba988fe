package events

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// Reports that give no place count. These tests keep them from counting for, or being drawn at, a place that they do not show.

const (
	bareFlood = "We are flooded|Water is rising fast|The street is under water"
	bareFire  = "A house is on fire|House fire, flames through the roof"
)

// wantNothingHandedDown checks that no other event has got an event's owner.
func (s *scene) wantNothingHandedDown(id string) {
	s.t.Helper()
	for _, c := range s.reshaped() {
		if (c.Type == ranking.Merge || c.Note == "") && slices.Contains(c.From, id) {
			s.t.Fatalf("%s is followed by %+v", id, c)
		}
	}
}

// laterFire has a market burn, and a house three epochs after that.
func laterFire(t *testing.T, epochs int) (s *scene, market ranking.Event, r *ranking.Ranking) {
	s = newScene(t, 1)
	for epoch := range epochs {
		switch {
		case epoch < 3:
			s.say(8, "Fire at Heron Market", within(20, origin))
		case epoch >= 6:
			s.say(8, bareFire, unpinned)
		}
		if r = s.rank(); epoch == 0 {
			market = r.Events[0]
		}
	}
	return s, market, r
}

func TestAnEndedFireDoesNotLiveOnALaterFiresBareReports(t *testing.T) {
	t.Parallel()
	s, market, r := laterFire(t, 13)
	house := s.want(r, "fire", 48)[0]
	if s.wantAt(house, 10, s.rules().Sites["p0"]); house.ID == market.ID {
		t.Fatalf("%s has had no report for a window, and %s", market.ID, brief(r))
	}
	s.wantNothingHandedDown(market.ID)
}

func TestALaterFiresBareReportsDoNotReopenAResolvedOne(t *testing.T) {
	t.Parallel()
	s, market, _ := laterFire(t, 3)
	s.load(func(r *rules.Rules) {
		r.Rulings = append(r.Rulings, rules.Ruling{Seq: 1, By: "ana", Action: rules.Resolve, Events: []string{market.ID}, At: r.Settings.End(s.epoch - 1), FromEpoch: s.epoch})
	})
	s.rank()
	for i := range uint64(3) {
		s.say(12, bareFire, unpinned)
		if r := s.rank(); s.want(r, "fire", 12*(i+1))[0].ID == market.ID {
			t.Fatalf("%s was resolved, and %s", market.ID, brief(r))
		}
	}
}

func TestAnOutageAroundItsCloudletKeepsItsIDOnBareReports(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(40, "The power is out", within(1000, s.rules().Sites["p0"].Move(900, 900)))
	first := s.rank().Events[0]
	for range 9 {
		s.say(10, "The power is out", unpinned)
		if r := s.rank(); len(r.Events) != 1 || r.Events[0].ID != first.ID {
			t.Fatalf("the outage was %s, and %s", first.ID, brief(r))
		}
	}
}

func TestAFewWhoTellOfTheNextTownGiveItNoTownsBareReports(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2, listed("Abita", at(-3000, 7000)))
	s.rules().Sites["p1"] = at(-2000, 8000)
	var first, r *ranking.Ranking
	for epoch := range 10 {
		if epoch < 3 {
			s.sayAt("p1", 25, "Abita is flooded|Our house is flooded", within(1000, at(-3000, 7000)))
		}
		s.sayAt("p0", 15, bareFlood, unpinned)
		s.sayAt("p0", 2, "Abita is flooded", unpinned)
		if r = s.rank(); epoch == 2 {
			first = r
		}
	}
	abita := s.want(first, "flood", 81, 45)[0]
	rows := s.want(r, "flood", 90, 12)
	if s.wantAt(rows[0], 10, s.rules().Sites["p0"]); rows[1].ID != abita.ID {
		t.Fatalf("Abita's flood was %s, and %s", abita.ID, brief(r))
	}
}

func TestEvacueesBareReportsAreNotDrawnAtTheirShelter(t *testing.T) {
	t.Parallel()
	for _, namedFrom := range []int{0, 2} {
		home := at(40_000, 0)
		s := newScene(t, 2, listed("Abita", home))
		s.rules().Sites["p1"] = home.Move(1000, 1000)
		var r *ranking.Ranking
		for epoch := range 6 {
			s.sayAt("p1", 30, "Abita is flooded|Our house is flooded", within(1000, home))
			s.sayAt("p0", 9, "Our house is flooded|We evacuated, our house is under water", unpinned)
			if epoch >= namedFrom {
				s.sayAt("p0", 3, "Our house in Abita is flooded", unpinned)
			}
			r = s.rank()
		}
		if rows := s.want(r, "flood", uint64(198-3*namedFrom), 54); rows[1].Location != nil {
			t.Errorf("a dry town has a flood: %s", brief(r))
		}
	}
}

func TestAFireThatIsHeardOfInTheShelterIsNotDrawnThere(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"The shelter smells of smoke from the fire", "The shelter told us there is a gas leak downtown", "In the shelter they say the refinery is on fire",
	} {
		s := newScene(t, 1)
		s.say(3, text, unpinned)
		if r := s.after(2); slices.ContainsFunc(r.Events, func(e ranking.Event) bool { return e.Location != nil }) {
			t.Errorf("%q is drawn at the shelter: %s", text, brief(r))
		}
	}
}

func TestOnlyATroubleThatStandsOutAtAShelterGetsARow(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(100, "My roof is gone|No power at home|Our street is flooded|No drinking water|Smell of gas", unpinned)
	if r := s.after(2); len(r.Events) > 0 {
		t.Fatalf("people tell of the homes that they left, and %s", brief(r))
	}
	s.say(50, "Big fire, lots of smoke", unpinned)
	s.want(s.rank(), "fire", 50)
}
