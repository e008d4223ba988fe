package rulings

import (
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func (s *story) rename(event, title string) {
	s.make(rules.Ruling{Action: rules.Rename, Events: []string{event}, Name: title})
}

func TestATitleStaysWithTheEventThatWasRenamed(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school, market).next()
	s.rename("E-1", "Big")
	s.rename("E-2", "Small")
	merge := s.rule(rules.Merge, "E-1", "E-2")
	s.next().id("Big")
	s.rename("E-2", "Both")
	s.next().id("Both")
	s.undo(merge)
	if b := s.next(); b.id("Big") != "E-1" || b.id("Both") != "E-2" {
		t.Errorf("after the undo: %v", b)
	}
}

func TestAPartOfASplitLearnsANickname(t *testing.T) {
	s := newStory(t, 12)
	s.tell(school, hotel).next()
	s.splitOff("E-1", "Alder Hotel")
	s.next()
	s.tell(crowd{name: "both", people: 12, text: "Fire at Cypress School, the Old Redbrick", spreadM: 20}).next()
	s.tell(crowd{name: "nick", people: 30, text: "Fire at the Old Redbrick"}).next().want(rows{"E-1": 72, "E-2": 20})
}

func TestAnAliasHoldsAtADistantCloudlet(t *testing.T) {
	s := newStory(t, 12)
	s.rules.Sites = map[string]geo.Point{"p0": origin.Move(0, 900), "p1": origin.Move(0, 40_000)}
	s.tell(school).next()
	s.make(rules.Ruling{Action: rules.AddAlias, Events: []string{"E-1"}, Aliases: []string{"Old Redbrick"}})
	s.next()
	s.tell(crowd{name: "nick", people: 8, text: "Fire at Old Redbrick", at: 1}).next().want(rows{"E-1": 38})
}
