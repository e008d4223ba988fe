package events

import (
	"fmt"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAnEventThatIsFoundedWhileRulesSpreadCountsAllItsReports(t *testing.T) {
	for _, slowFirst := range []bool{true, false} {
		s := newScene(t, 2)
		s.rules().Settings.K = 3
		first, second := s.ids[:1], s.ids[1:]
		if !slowFirst {
			first, second = second, first
		}
		all := s.ids
		s.behind = map[string]string{"p0": s.version}
		s.load(func(r *rules.Rules) {
			r.Places = []rules.Place{listed("Northgate Academy", at(0, 900), "Cypress School")}
		})
		s.others(2, 400)
		s.say(45, "Gas leak at Birch Market", within(20, at(0, 9000)))
		s.after(2)
		s.ids = first
		s.say(60, "Fire at Cypress School", within(20, origin))
		s.ids, s.late = second, true
		s.say(8, "Fire at Cypress School", unpinned)
		s.ids = all
		for range 3 {
			s.want(s.rank(), "fire", 400, 68)
		}
	}
}

func TestACorrectedGazetteerMovesItsEvent(t *testing.T) {
	s := newScene(t, 2, listed("Cypress School", at(0, 12_000)))
	s.say(30, "Fire at Cypress School", unpinned)
	was := s.want(s.rank(), "fire", 30)[0]
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Cypress School", origin)} })
	for range 2 {
		e := s.want(s.rank(), "fire", 30)[0]
		if s.wantAt(e, 100, origin); e.ID != was.ID {
			t.Errorf("%s has become %s", was.ID, e.ID)
		}
	}
}

func TestAnUndoneAliasLeavesNoEventAtItsPlace(t *testing.T) {
	s, _ := undoAlias(t)
	rows := s.want(s.after(4), "fire", 8, 4)
	if s.wantAt(rows[1], 50, origin); rows[0].Location != nil {
		t.Errorf("%q is left at the school", rows[0].Title)
	}
}

func TestAMovedCloudletLeavesItsEventsWhereTheyWere(t *testing.T) {
	s := newScene(t, 1)
	old, now := s.rules().Sites["p0"], at(80_000, 0)
	here := func(text string, n int) {
		for i := range n {
			s.save("p0", report.Report{Reporter: fmt.Sprint(text, i), Text: text, Here: true})
		}
	}
	here("The shelter is on fire", 8)
	s.say(5, "No drinking water", within(0, old))
	s.say(4, "Gas leak at Birch Market", unpinned)
	was := s.rank()
	s.load(func(r *rules.Rules) { r.Sites["p0"] = now })
	for i := range s.logs["p0"] {
		s.logs["p0"][i].FormerSite = (*report.Site)(&old)
	}
	here("Fire", 3)
	for range 3 {
		r := s.rank()
		fires, water, gas := s.want(r, "fire", 8, 3), s.want(r, "water", 5), s.want(r, "gas", 4)
		s.wantAt(fires[0], 10, old)
		s.wantAt(fires[1], 10, now)
		s.wantAt(water[0], 10, old)
		if fires[0].ID != was.Events[0].ID || water[0].ID != was.Events[1].ID || gas[0].ID != was.Events[2].ID {
			t.Fatalf("%s, after %s", brief(r), brief(was))
		}
	}
}
