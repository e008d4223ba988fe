package events

import (
	"fmt"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAnotherTroubleInTheSameTownGetsAnotherID(t *testing.T) {
	for kind, first := range map[string]string{"power": "No power in %s", "rescue": "We are trapped in our house in %s", "fire": "My house is on fire in %s"} {
		for _, town := range []string{"Belle Rive", "Port Sulphur", "Cedar Street"} {
			if kind == "fire" && town != "Belle Rive" {
				continue // one kind under one name may be one event with a wrong pin
			}
			eachSeed(t, kind+town, 1, []rules.Place{listed("Belle Rive", at(200, 0))}, func(s *scene) {
				s.say(1, fmt.Sprintf(first, town), within(0, at(890, 870)))
				was := s.want(s.rank(), kind, 1)[0]
				s.late = s.random.IntN(2) == 0
				s.say(4, "Fire at the bakery in "+town, around(15, at(-500, -800)))
				for range 3 {
					r := s.rank()
					if len(r.Events) != 2 || r.Events[1].ID != was.ID || r.Events[1].Kind != kind || r.Events[1].Reporters != 1 {
						s.t.Fatalf("%s was %q, and %s", was.ID, was.Title, brief(r))
					}
					s.wantAt(r.Events[1], 100, at(890, 870))
				}
			})
		}
	}
}

func TestNewRulesGiveNoFadedIDToAnotherTrouble(t *testing.T) {
	for _, wait := range []int{0, 1, 2, 8} {
		s := newScene(t, 2)
		s.say(30, "Explosion at Otter Shipyard", around(15, origin))
		was := s.want(s.rank(), "explosion", 30)[0]
		s.after(5 + wait)
		s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed("Far School", at(50_000, 0))} })
		if wait > 0 {
			s.rank()
		}
		s.say(12, "We need drinking water at Otter Shipyard", around(15, origin))
		if e := s.want(s.after(2), "water", 12)[0]; e.ID == was.ID || len(s.reshaped()) > 0 {
			t.Errorf("%d epochs on, %s %q is %q, with the changes %v", wait, was.ID, was.Title, e.Title, s.reshaped())
		}
	}
}

func TestReportsThatAnotherIDTakesAreAnnounced(t *testing.T) {
	eachSeed(t, "", 3, nil, func(s *scene) {
		s.say(100, "Pelican Bridge has collapsed", within(60, origin))
		s.say(20, "Road is blocked", within(60, at(150, 0)))
		before := s.rank().Events
		s.say(120, "Road is blocked", within(30, at(230, 0)))
		r := s.after(3)
		for _, e := range r.Events {
			if e.ID == before[0].ID && e.Reporters < before[0].Reporters && len(s.reshaped()) == 0 {
				s.t.Fatalf("%s had %d reporters, nothing was announced, and %s", e.ID, before[0].Reporters, brief(r))
			}
		}
	})
}

func TestAFadedEventKeepsItsIDOnDemand(t *testing.T) {
	s := newScene(t, 3)
	s.say(10, "Pelican Bridge has collapsed", within(20, origin))
	was := s.want(s.rank(), "bridge", 10)[0]
	s.others(26, 200)
	s.want(s.after(3), "bridge")
	if e := s.want(s.ask(ranking.Query{Kind: "bridge"}), "bridge", 10)[0]; e.ID != was.ID {
		t.Errorf("%s is %s on demand", was.ID, e.ID)
	}
}

func TestEveryRankedEventGetsItsIDBack(t *testing.T) {
	s := newScene(t, 1)
	s.rules().Settings.K, s.rules().Settings.Window = 200, 1
	s.say(3, "Pelican Bridge has collapsed", within(20, origin))
	was := s.want(s.rank(), "bridge", 3)[0]
	for round := range 4 {
		for i := range 200 {
			s.say(2, "Fire at "+landmark(200*round+i)+" Market", within(20, at(int64(i%15*1000), int64(5000+(200*round+i)/15*1000))))
		}
		s.rank()
	}
	s.rank()
	s.say(3, "Pelican Bridge has collapsed", within(20, origin))
	if e := s.want(s.rank(), "bridge", 3)[0]; e.ID != was.ID {
		t.Errorf("%s has returned as %s", was.ID, e.ID)
	}
}

func TestNeedsThatOutlastAnIncidentGetAnotherID(t *testing.T) {
	for _, n := range []int{1, 3, 12} {
		s := newScene(t, 2)
		s.say(30, "Explosion at Otter Shipyard", around(15, origin))
		was := s.want(s.rank(), "explosion", 30)[0]
		var r *ranking.Ranking
		for range 9 {
			s.say(n, "We need drinking water at Otter Shipyard", around(15, origin))
			r = s.rank()
		}
		if e := s.want(r, "water", uint64(6*n))[0]; e.ID == was.ID {
			t.Errorf("%d an epoch: %s %q has become %q", n, was.ID, was.Title, e.Title)
		}
	}
}

func TestCarriedReportsWithNoPositionKeepTheirEvent(t *testing.T) {
	s, home := newScene(t, 2), at(0, -33_000)
	s.rules().Sites["p0"] = home
	s.sayAt("p0", 8, "Fire at Heron School", unpinned)
	before := s.want(s.rank(), "fire", 8)[0]
	for i, r := range s.logs["p0"] {
		r.Origin.ID, r.FormerSite = report.OriginID{Producer: "p0", Boot: 1, Counter: uint64(i + 1)}, (*report.Site)(&home)
		s.save("p1", r.Report)
	}
	s.ids = s.ids[1:]
	if after := s.want(s.rank(), "fire", 8)[0]; after.ID != before.ID {
		t.Errorf("%s has become %s", before.ID, after.ID)
	}
}
