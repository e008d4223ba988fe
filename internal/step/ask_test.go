package step

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

func TestAnAnswerAlwaysSaysWhatItHasNotExamined(t *testing.T) {
	type list = []ranking.Unresolved
	bound := func(score uint64) ranking.Unresolved { return ranking.Unresolved{Guard: unexamined, Score: score} }
	pier, ranked := ranking.Unresolved{Guard: "G-1", Score: 800}, []ranking.Event{{Score: 900}, {Score: 700}}
	for name, c := range map[string]struct {
		regular   ranking.Ranking
		own, want list
	}{
		"all is proved":                 {ranking.Ranking{Events: ranked, Unresolved: list{pier}}, nil, nil},
		"its own bound is lower":        {ranking.Ranking{Events: ranked, Unresolved: list{pier}}, list{bound(90)}, list{bound(90)}},
		"the regular one is lower":      {ranking.Ranking{Events: ranked, Unresolved: list{pier}}, list{bound(5000)}, list{pier, bound(700)}},
		"the regular one has a bound":   {ranking.Ranking{Events: ranked, Unresolved: list{bound(2000)}}, list{bound(5000)}, list{bound(2000)}},
		"the regular one has no events": {ranking.Ranking{}, list{bound(5000)}, list{bound(5000)}},
	} {
		if got := (&Result{Unresolved: c.own}).Answer(ranking.Query{K: 100}, &c.regular, nil).Unresolved; !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
