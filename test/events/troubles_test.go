package events

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// trouble is a true event, and how people tell of it.
type trouble struct {
	kind, name, text string
	where            pins
	reporters        uint64
	id               string
}

// drawTrouble returns the i-th trouble of a town. Half are at the place of the one before, but of another sort.
func drawTrouble(t *rapid.T, i int) *trouble {
	place, p := i/2, at(int64(i/2%3*1500-1500), int64(i/6*1500+600))
	name := []string{landmark(place) + " School", fmt.Sprint(10+place, " ", landmark(place), " Street")}[place%2]
	kinds := [][]string{{"fire", "Fire at "}, {"gas", "Gas leak at "}}
	if i%2 == 1 {
		kinds = [][]string{{"water", "No drinking water at "}}
	}
	kind := rapid.SampledFrom(kinds).Draw(t, "kind")
	tr := &trouble{kind: kind[0], name: name, text: kind[1] + name, where: unpinned}
	if rapid.Bool().Draw(t, "town") {
		tr.text += ", Belle Rive"
	}
	if rapid.Bool().Draw(t, "pinned") {
		tr.where = within(15, p)
	}
	return tr
}

func TestEachPlainTroubleKeepsOneRowAndOneID(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var places []rules.Place
		if rapid.Bool().Draw(t, "listed") {
			places = []rules.Place{listed("Belle Rive", origin)}
		}
		s := newScene(t, rapid.IntRange(1, 3).Draw(t, "cloudlets"), places...)
		troubles := map[int]*trouble{}
		for epoch := range 5 {
			if rapid.IntRange(0, 3).Draw(t, "new rules") == 0 {
				far := listed(fmt.Sprint("Far School ", epoch), geo.FromDegrees(30.1, -90))
				s.load(func(r *rules.Rules) { r.Places = append(slices.Clip(r.Places), far) })
			}
			s.late = rapid.Bool().Draw(t, "late")
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, 11), 0, 3).Draw(t, "troubles") {
				if troubles[i] == nil {
					troubles[i] = drawTrouble(t, i)
				}
				n := rapid.SampledFrom([]int{1, 2, 5, 20}).Draw(t, "people")
				s.say(n, troubles[i].text, troubles[i].where)
				troubles[i].reporters += uint64(n)
			}
			r := s.rank()
			for i := range 12 {
				if tr := troubles[i]; tr != nil {
					tr.check(t, r)
				}
			}
		}
	})
}

func (tr *trouble) check(t *rapid.T, r *ranking.Ranking) {
	i := slices.IndexFunc(r.Events, func(e ranking.Event) bool { return e.Kind == tr.kind && strings.Contains(e.Title, tr.name) })
	if i < 0 || r.Events[i].Reporters != tr.reporters || tr.id != "" && tr.id != r.Events[i].ID {
		t.Fatalf("%d report %q, which was %q, and %s", tr.reporters, tr.text, tr.id, brief(r))
	}
	tr.id = r.Events[i].ID
}
