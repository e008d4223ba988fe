package rulings

import (
	"testing"

	"crest/internal/model/rules"
)

var academy = crowd{name: "academy", people: 100, text: "Fire at Northgate Academy"}

func TestAnEventOutlastsAnAliasToAClosedEventsName(t *testing.T) {
	t.Parallel()
	for _, epochsBetween := range []int{0, 2} {
		s := newStory(t, 30)
		b := s.tell(academy, school.named("few", 5)).next()
		s.rule(rules.MarkFalse, b.id("Cypress"))
		for range epochsBetween {
			s.next()
		}
		s.addPlace("Cypress School", 0, "Northgate Academy")
		for range 6 {
			s.next().want(rows{b.id("Northgate"): 100})
		}
	}
}

func TestASplitByNameOutlastsTheRenamingOfItsPlace(t *testing.T) {
	t.Parallel()
	s := newStory(t, 30)
	s.tell(school, crowd{name: "hotel", people: 20, text: "Fire at Alder Hotel next to Cypress School", eastM: 10, spreadM: 20}).next()
	s.splitOff("E-1", "Alder Hotel")
	s.next().want(rows{"E-1": 30, "E-2": 20})
	renaming := s.addPlace("Grand Palace", 10, "Alder Hotel")
	for range 3 {
		s.next().want(rows{"E-1": 30, "E-2": 20})
	}
	s.undo(renaming)
	s.next().want(rows{"E-1": 30, "E-2": 20})
}

func TestAnEventsAliasOutlastsTheRenamingOfItsPlace(t *testing.T) {
	t.Parallel()
	s := newStory(t, 30)
	s.tell(school).next()
	s.make(rules.Ruling{Action: rules.AddAlias, Events: []string{"E-1"}, Aliases: []string{"Northgate Academy"}})
	s.next()
	s.addPlace("Lincoln Campus", 900, "Northgate Academy")
	s.next()
	s.tell(academy.named("later", 20)).next().want(rows{"E-1": 50})
}
