package rulings

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func eachClosing(t *testing.T, test func(*testing.T, rules.Action)) {
	t.Parallel()
	for _, action := range []rules.Action{rules.Resolve, rules.MarkFalse} {
		t.Run(string(action), func(t *testing.T) { test(t, action) })
	}
}

func TestAClosingHidesNoOtherTrouble(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		for _, text := range []string{"People are trapped in the building, help", "We need drinking water", "Gas leak at Otter Shipyard"} {
			for _, hoaxGoesOn := range []bool{false, true} {
				s, hoax := newStory(t, 12), crowd{name: "hoax", people: 30, text: "Explosion at Otter Shipyard", spreadM: 20}
				s.tell(hoax).next().want(rows{"E-1": 30})
				s.rule(action, "E-1")
				s.next().want(rows{})
				for range 3 {
					if s.tell(crowd{name: "real", people: 12, text: text, spreadM: 20}); hoaxGoesOn {
						s.tell(hoax)
					}
					s.next().want(rows{"E-2": 12})
				}
				s.wantNoNote()
			}
		}
	})
}

func TestClosedReportsCountUnderNoOtherID(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		s, road := newStory(t, 12), crowd{name: "road", people: 30, text: "Road is blocked", eastM: 150, spreadM: 60}
		first := s.tell(crowd{name: "bridge", people: 100, text: "Pelican Bridge has collapsed", spreadM: 60}, road).next()
		closed := first.labels()
		if len(closed) <= 100 || first.id("Bridge") != "E-1" {
			t.Fatalf("the bridge has none of the road's reports: %v", first)
		}
		s.rule(action, "E-1")
		if b := s.next(); len(b.rows()) > 0 {
			t.Fatalf("after the ruling: %v", b)
		}
		s.tell(crowd{name: "later", people: 8, text: road.text, eastM: 190, spreadM: 30})
		for range 4 {
			b := s.next()
			for report, id := range b.labels() {
				if closed[report] != "" {
					t.Fatalf("the closed report %v counts for %s: %v", report, id, b)
				}
			}
			var counted uint64
			for _, reporters := range b.rows() {
				counted += reporters
			}
			if counted > 8 || action == rules.Resolve && counted == 0 {
				t.Fatalf("8 people have reported since the ruling: %v", b)
			}
		}
	})
}

func TestOnlyNewPeopleBringAnEventBackHoweverLate(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		for _, people := range []int{30, 2000} {
			for _, silence := range []int{0, 8} {
				s, earlier := newStory(t, 3), school.named("earlier", people)
				s.tell(earlier).next().want(rows{"E-1": uint64(people)})
				s.rule(action, "E-1")
				for range silence {
					s.next().want(rows{})
				}
				for range 6 {
					s.tell(earlier).next().want(rows{})
				}
				s.wantNoNote()
				if b := s.tell(school.named("new", 2*people)).next(); b.rows()["E-1"] < 2*uint64(people) {
					t.Fatalf("twice as many new people do not bring it back: %v", b)
				}
			}
		}
	})
}

func TestNewPeopleMustOutnumberThoseWhoRepeatAHoax(t *testing.T) {
	s := newStory(t, 3)
	s.tell(school).next()
	s.rule(rules.MarkFalse, "E-1")
	for range 6 {
		s.tell(school, school.named("new", 12)).next().want(rows{})
	}
	for range 3 {
		s.tell(school.named("new", 12)).next()
	}
	s.next().want(rows{"E-1": 12})
}

func TestACorrectionByAnEarlierReporterReopensNothing(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school).next()
	s.rule(rules.Resolve, "E-1")
	s.next().want(rows{})
	first := s.logs["p0"][0]
	s.save("p0", report.Report{Reporter: first.Reporter, Text: "Big fire at Cypress School", Location: first.Location, Corrects: 1})
	s.next().want(rows{})
}

func TestAMergeReopensNoClosedReport(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		s := newStory(t, 12)
		s.tell(school).next()
		s.rule(action, "E-1")
		s.tell(market).next().want(rows{"E-2": 10})
		merge := s.rule(rules.Merge, "E-1", "E-2")
		s.next().want(rows{"E-2": 10})
		s.undo(merge)
		s.rule(action, "E-2")
		s.next().want(rows{})
		s.rule(rules.Merge, "E-1", "E-2")
		s.next().want(rows{})
		s.wantNoNote()
	})
}

func TestOneWhoReportedAClosedPartStillCountsForAnOpenOne(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school, market.named("school", 10)).next().want(rows{"E-1": 30, "E-2": 10})
	s.rule(rules.Resolve, "E-1")
	s.rule(rules.Merge, "E-1", "E-2")
	s.next().want(rows{"E-2": 10})
}

func TestARestoredClosingVoidsNoNewerOne(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school).next()
	undo := s.undo(s.rule(rules.Resolve, "E-1"))
	s.tell(school.named("more", 20)).next().want(rows{"E-1": 50})
	s.rule(rules.Resolve, "E-1")
	s.next().want(rows{})
	s.undo(undo)
	s.next().want(rows{})
}

func TestUndoingASplitKeepsAPartsClosing(t *testing.T) {
	for closed, open := range map[string]uint64{"E-1": 20, "E-2": 30} {
		s := newStory(t, 12)
		s.tell(school, hotel).next().want(rows{"E-1": 50})
		split := s.splitOff("E-1", "Alder Hotel")
		s.next().want(rows{"E-1": 30, "E-2": 20})
		s.rule(rules.Resolve, closed)
		parted := s.next().rows()
		undo := s.undo(split)
		if b := s.next(); len(b.rows()) != 1 || b.Ranking.Events[0].Reporters != open {
			t.Fatalf("after the undo got %v, want only the open part's %d", b, open)
		}
		s.undo(undo)
		s.next().want(parted)
	}
}

func TestAnOutageLiftsNoMarkFalse(t *testing.T) {
	for _, people := range []int{30, 2000} {
		s, hoax := newStory(t, 12), school
		hoax.at = 1
		s.tell(hoax.named("first", 3)).next()
		s.tell(hoax.named("more", people)).rule(rules.MarkFalse, "E-1")
		s.next().want(rows{})
		s.cut["p1"] = true
		s.tell(school.named("new", people/2)).next().want(rows{})
		s.cut["p1"] = false
		s.next().want(rows{})
	}
}

func TestOneNewcomerLiftsNoResolveOnAFullBoard(t *testing.T) {
	s := newStory(t, 3)
	s.rules.Settings.K = 1
	s.tell(school, market).next().want(rows{"E-1": 30})
	s.rule(rules.Resolve, "E-1")
	for range 5 {
		s.tell(school, market).next()
	}
	s.tell(school, market, school.named("new", 1)).next().want(rows{"E-2": 10})
	s.tell(school, market, school.named("new", 11)).next().want(rows{"E-1": 41})
}

func TestTheSamePeopleLiftNoClosingWhenSamplesAreThinned(t *testing.T) {
	eachClosing(t, func(t *testing.T, action rules.Action) {
		s, pinned := newStory(t, 3), school.named("earlier", 3000)
		unpinned := crowd{name: pinned.name, people: pinned.people, text: pinned.text}
		s.budget = 12_000
		s.tell(pinned).next().want(rows{"E-1": 3000})
		s.rule(action, "E-1")
		for _, c := range []crowd{pinned, unpinned, pinned, unpinned, unpinned, pinned} {
			if b := s.tell(c).next(); len(b.rows()) > 0 {
				t.Fatalf("nobody is new: %v", b)
			}
		}
		if b := s.tell(school.named("new", 6000)).next(); b.rows()["E-1"] < 6000 {
			t.Fatalf("twice as many new people do not bring it back: %v", b)
		}
	})
}

func TestOneNewPersonInACrowdThatRepeatsItselfBringsItsEventBack(t *testing.T) {
	for _, budget := range []int64{0, 12_000} {
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			s, earlier := newStory(t, 2), school.named("earlier", 2000)
			s.budget = budget
			s.tell(earlier).next()
			s.rule(rules.Resolve, "E-1")
			for range 2 {
				s.tell(earlier).next().want(rows{})
			}
			s.tell(earlier, school.named(name, 1)).next().want(rows{"E-1": 2001})
		}
	}
}

func TestACrowdThatRepeatsItselfIsInDoubtOnlyWhereUnseenPeopleCouldRank(t *testing.T) {
	s, earlier, heavy := newStory(t, 2), school.named("earlier", 2000), market.named("market", 1000)
	s.budget, s.rules.Settings.K, heavy.at = 12_000, 1, 1
	s.tell(earlier).next()
	s.rule(rules.Resolve, "E-1")
	for range 4 {
		s.tell(earlier, heavy).next().want(rows{"E-2": 1000})
	}
}

// Each step sends the whole state to the other hubs.
func TestTheStateLevelsOffHoweverManyEventsAreClosed(t *testing.T) {
	t.Parallel()
	s, hoax := newStory(t, 2), school.named("hoax", 20)
	s.tell(hoax).next()
	s.rule(rules.MarkFalse, "E-1")
	for round := range int64(14) {
		for i := range int64(20) {
			s.tell(crowd{name: fmt.Sprint(round, "-", i), people: 100, text: "Fire", northM: 3000 * (round + 1), eastM: 3000 * i, spreadM: 20})
		}
		ranked := s.tell(hoax).next().rows()
		if len(ranked) != 20 || ranked["E-1"] > 0 {
			t.Fatalf("round %d has %v, want its 20 fires and not the hoax", round, ranked)
		}
		for _, id := range slices.Sorted(maps.Keys(ranked)) {
			s.rule(rules.Resolve, id)
		}
	}
	s.tell(hoax).next().want(rows{})
	state := s.fold.State()
	if kept, _ := json.Marshal([]any{state.Closings, state.Scopes}); len(kept) > 4<<10 {
		t.Errorf("the state has %d bytes of closings", len(kept))
	}
}
