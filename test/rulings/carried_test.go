package rulings

import (
	"fmt"
	"testing"

	"crest/internal/model/rules"
)

// carry cuts the first cloudlet off, and enters copies of its reports in the log of the second.
func (s *story) carry() *story {
	s.cut["p0"] = true
	for _, original := range s.logs["p0"] {
		original.Origin.Latest, original.Precedes = original.at, 1
		s.save("p1", original.Report)
	}
	return s
}

func TestCarriedReportsAreClosedByWhenTheyWereFirstSaved(t *testing.T) {
	t.Parallel()
	for _, window := range []int{3, rules.WindowAll} {
		// The ruling is in the window, has left it, or its event has long faded.
		for _, wait := range []int{0, 1, 5, 60} {
			t.Run(fmt.Sprint("window ", window, " after ", wait), func(t *testing.T) {
				s := newStory(t, window)
				id := s.tell(school).next().id("Cypress")
				ruling := s.rule(rules.Resolve, id)
				for range wait {
					s.next().want(rows{})
				}
				b := s.tell(market).carry().next()
				b.want(rows{b.id("Heron"): 10})
				s.next().want(rows{b.id("Heron"): 10})
				s.undo(ruling)
				s.next().want(rows{id: 30, b.id("Heron"): 10})
			})
		}
	}
}

func TestCarriedReportsFromAfterARulingAreNew(t *testing.T) {
	t.Parallel()
	s := newStory(t, 6)
	id := s.tell(school).next().id("Cypress")
	s.rule(rules.Resolve, id)
	s.next().want(rows{})
	s.tell(school.named("later", 12)).carry().next().want(rows{id: 12})
}

func TestAClosingTakesNoneOfItsNeighboursCarriedReports(t *testing.T) {
	t.Parallel()
	s, other := newStory(t, 12), gasLeak.named("other", 20)
	other.eastM = 250
	id := s.tell(gasLeak).next().id("Solmamer")
	s.tell(other).splitAt(0, other.eastM)
	s.next()
	s.next().want(rows{id: 30, "E-2": 20})
	s.rule(rules.Resolve, id)
	s.next().want(rows{"E-2": 20})
	s.carry().next().want(rows{"E-2": 20})
}
