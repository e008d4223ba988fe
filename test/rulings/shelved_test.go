package rulings

import (
	"testing"

	"crest/internal/model/rules"
)

func TestAnEventThatCameBackIsLastKnownAsItWasLastRanked(t *testing.T) {
	t.Parallel()
	s := newStory(t, 20)
	s.tell(school).next()
	closing := s.rule(rules.Resolve, "E-1")
	back := s.tell(school.named("new", 10)).next()
	back.want(rows{"E-1": 10})
	s.undo(closing)
	s.cut["p0"] = true
	if known := s.next().Ranking.LastKnown; len(known) != 1 || known[0].Epoch != back.Ranking.Epoch {
		t.Errorf("last ranked in epoch %d, it is known as %+v", back.Ranking.Epoch, known)
	}
}
