package events

import (
	"fmt"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// move takes the first cloudlet 80 km away.
func (s *scene) move() {
	old := s.rules().Sites["p0"]
	s.load(func(r *rules.Rules) { r.Sites["p0"] = at(80_000, 0) })
	for i := range s.logs["p0"] {
		s.logs["p0"][i].FormerSite = (*report.Site)(&old)
	}
}

func TestAMoveMakesNoEventOfThePinsAtTheOldShelter(t *testing.T) {
	for _, texts := range [][]string{
		{"Mill Bridge has collapsed", "My house is flooded", "We need water", "Fire"},
		{"Mill Bridge has collapsed", "Fire"},
	} {
		// Some of the wider pins lie just outside the shelter.
		for _, metres := range []int64{4, 45} {
			t.Run(fmt.Sprint(len(texts), " ", metres), func(t *testing.T) {
				s := newScene(t, 1)
				for i, text := range texts {
					s.say(9-i, text, within(metres, s.rules().Sites["p0"]))
				}
				before := s.rank()
				s.move()
				if r := s.after(2); fmt.Sprint(rowsOf(r)) != fmt.Sprint(rowsOf(before)) {
					t.Errorf("%s, after %s", brief(r), brief(before))
				}
			})
		}
	}
}

func TestPeopleWhoMoveWithTheirCloudletTellOfOneEvent(t *testing.T) {
	s := newScene(t, 1)
	s.say(3, "Fire at Heron Market", unpinned)
	s.say(3, "Fire at Heron Market", within(4, s.rules().Sites["p0"]))
	s.after(2)
	s.move()
	s.say(3, "Fire at Heron Market", unpinned)
	s.want(s.after(2), "fire", 9)
}

func TestAStepThatIsSkippedAfterItRanLeavesNoLabels(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.plain(0, 10)
	skipped := s.step("")
	if _, err := s.fold.Next(skipped); err != nil {
		t.Fatal(err)
	}
	s.fold.Skip(skipped, nil)
	checkpoint := step.Start()
	checkpoint.Catalog.LastID = 7
	s.fold.Resume(checkpoint)
	s.epoch++
	if r := s.rank(); len(r.Events) != 1 || len(r.Moved) > 0 {
		t.Errorf("%s, and moves %v", brief(r), r.Moved)
	}
}
