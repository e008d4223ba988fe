package events

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func wrongIf(wrong bool, r *ranking.Ranking) error {
	if wrong {
		return errors.New(brief(r))
	}
	return nil
}

func TestEvenAFewReportsThatChangeIDAreAnnounced(t *testing.T) {
	s := newScene(t, 3)
	s.say(100, "Pelican Bridge has collapsed", within(60, origin))
	s.say(6, "Road is blocked", within(20, at(130, 0)))
	s.want(s.rank(), "bridge", 106)
	s.say(120, "Road is blocked", within(30, at(230, 0)))
	r := s.after(3)
	if ofKind(r, "bridge")[0].Reporters == 106 || len(s.reshaped()) != 1 {
		t.Errorf("%s, and announces %+v", brief(r), s.reshaped())
	}
}

// shiftBorder has a blocked road spread toward a bridge, until it has some of the bridge's reports. Rankings must give each as moved.
func shiftBorder(s *scene, bridge, between int) *scene {
	s.say(bridge, "Pelican Bridge has collapsed", within(60, origin))
	s.say(between, "Road is blocked", within(20, at(130, 0)))
	s.say(bridge/5, "Road is blocked", within(30, at(400, 0)))
	s.want(s.rank(), "bridge", uint64(bridge+between))
	s.say(2*bridge, "Road is blocked", within(60, at(290, 0)))
	var lost, moved uint64
	for range 3 {
		r := s.rank()
		left := ofKind(r, "bridge")[0]
		lost = uint64(bridge+between) - left.Reporters
		for _, move := range r.Moved {
			if move.From == left.ID {
				moved += move.Reports
			}
		}
	}
	if lost == 0 || moved != lost {
		s.t.Fatalf("the bridge has lost %d reports, and the rankings have moved %d", lost, moved)
	}
	return s
}

func TestAFewReportsThatANeighbourTakesAreAnnounced(t *testing.T) {
	if len(shiftBorder(newScene(t, 3), 100, 6).reshaped()) == 0 {
		t.Error("no split is announced")
	}
	shiftBorder(newScene(t, 3), 500, 12)
}

func TestAnUndoneAliasGivesTheOldIDBack(t *testing.T) {
	s, before := undoAlias(t)
	r := s.after(4)
	if rows := s.want(r, "fire", 8, 4); rows[0].ID != before[0].ID || rows[1].ID != before[1].ID {
		t.Error(brief(r))
	}
}

// undoAlias joins two fires by a listed place's alias, and takes that away again. It returns their first rows.
func undoAlias(t *testing.T) (*scene, []ranking.Event) {
	school := listed("Egret School", origin)
	s := newScene(t, 1, school)
	s.rules().Settings.Window = 50
	s.say(8, "Fire at Heron Marina", unpinned)
	s.say(4, "Fire at Egret School", within(10, origin))
	before := s.want(s.rank(), "fire", 8, 4)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{listed(school.Name, origin, "Heron Marina")} })
	s.want(s.after(3), "fire", 12)
	s.load(func(r *rules.Rules) { r.Places = []rules.Place{school} })
	return s, before
}

func TestOneNameIsOneRowWhereverItsRelayedReportsAreSaved(t *testing.T) {
	for name, where := range map[string]pins{"no": nil, "unpinned": unpinned, "pinned": around(15, at(74_000, 500))} {
		for _, order := range []string{"together", "witnesses first", "witnesses last"} {
			eachSeed(t, name+" "+order, 6, nil, func(s *scene) {
				s.load(func(r *rules.Rules) {
					for i, id := range s.ids {
						r.Sites[id] = at(int64(i)*15_000, 0)
					}
				})
				want := uint64(24)
				witness := func() {
					for i := 0; where != nil && i < 5; i++ {
						s.people += (10 - s.people%6) % 6 // the next is at the last cloudlet
						s.say(1, "Gas leak at Egret School", where)
						want++
					}
				}
				if order != "witnesses last" {
					witness()
				}
				if order == "witnesses first" {
					s.rank()
				}
				for i := range 24 {
					s.save(s.ids[[]int{0, 1, 1, 5, s.random.IntN(6)}[i%5]], report.Report{Reporter: fmt.Sprint("phone-", i), Text: "Gas leak at Egret School", Relayed: true})
				}
				if order == "witnesses last" {
					s.rank()
					witness()
				}
				for range 2 {
					s.want(s.rank(), "gas", want)
				}
			})
		}
	}
}

func TestReportsThatAreRelayedToAFarCloudletKeepTheirEvent(t *testing.T) {
	s := newScene(t, 2)
	s.load(func(r *rules.Rules) { r.Sites["p0"] = at(40_000, 0) })
	tell := func(cloudlet string, relayed bool) {
		for i := range 6 {
			s.save(cloudlet, report.Report{Reporter: fmt.Sprint("phone-", i), Text: "Fire at 12 Elm St", Relayed: relayed})
		}
	}
	tell("p1", false)
	was := s.want(s.after(2), "fire", 6)[0]
	s.ids = s.ids[:1]
	tell("p0", true)
	if r := s.after(2); s.want(r, "fire", 6)[0].ID != was.ID {
		t.Errorf("it was %s, but %s", was.ID, brief(r))
	}
}
