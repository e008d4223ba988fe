package rulings

import (
	"testing"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestTheSamePeopleLiftNoClosingOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	s := newStory(t, 2)
	id := s.tell(school).next().id("Cypress")
	s.rule(rules.Resolve, id)
	s.cut["p1"] = true
	for range 4 {
		s.tell(school).next().want(rows{})
	}
	// That release gave it no scope, and this one ranks before it learns.
	state := *s.fold.State()
	state.Catalog = state.Catalog.WithClosings(func(o *catalog.Order) { o.Scope = catalog.ScopeID{} })
	s.fold.Resume(&state)
	s.cut["p1"] = false
	s.rank(s.epoch - 1).want(rows{})
	s.tell(school).next().want(rows{})
	s.wantNoNote()
	s.tell(school, school.named("new", 1)).next().want(rows{id: 31})
}
