package rulings

import (
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

func TestAMergeKeepsTheHeavierIDAlthoughItsCloudletIsMissing(t *testing.T) {
	t.Parallel()
	s, away := newStory(t, 20), school
	away.at = 1
	b := s.tell(away, market).next()
	s.cut["p1"] = true
	s.next()
	s.rule(rules.Merge, b.id("Heron"), b.id("Cypress"))
	s.next()
	s.cut["p1"] = false
	s.next().want(rows{b.id("Cypress"): 40})
}

func TestAMergedEventIsDrawnAtAPartThatIsStillReported(t *testing.T) {
	t.Parallel()
	s, parts := newStory(t, 3).withDistricts(2, 4, 2), []crowd{school, market.in(1)}
	b := s.tell(parts...).next()
	s.rule(rules.Merge, b.id("Cypress"), b.id("Heron"))
	for _, district := range []int{1, 0, 1} {
		for range 4 {
			s.next()
		}
		part := parts[district]
		now := s.tell(part).next().wantIn(district, rows{b.id("Cypress"): uint64(part.people)})
		if at := now.Ranking.Events[0].Location; geo.FromDegrees(at.Lat, at.Lon).Distance(origin.Move(part.eastM, part.northM)) > 100 {
			t.Fatalf("%v is drawn at %v", now, at)
		}
	}
}

func TestAMergeThatAClosingTookBackReturnsWithItsUndo(t *testing.T) {
	t.Parallel()
	for _, closed := range []string{"Northgate", "Cypress"} {
		s := newStory(t, 40)
		s.rules.Sites = map[string]geo.Point{"p0": origin.Move(-3000, -3000)}
		merge := reshapings["pins link two names"](s, school.named("school", 99), crowd{name: "academy", people: 24, text: "Fire at Northgate Academy"})
		seen := s.next()
		merge()
		s.learn()
		closing := s.rule(rules.MarkFalse, seen.id(closed))
		whole := s.next().rows()
		parted := s.next().rows()
		undo := s.undo(closing)
		s.next()
		s.next().want(whole)
		s.undo(undo)
		s.next().want(parted)
	}
}
