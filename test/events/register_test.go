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

// trueEvent is an event of the model. It knows nothing of how crest groups reports.
type trueEvent struct {
	what, name string
	at         geo.Point
	pinned     bool
	// id is the one under which it was first ranked, and told its reporters in each epoch.
	id   string
	told []int
}

// story is some troubles, and the aliases that make several of them one row.
type story struct {
	*scene
	log      func(string, ...any)
	troubles []*trueEvent
	aliasOf  map[*trueEvent]*trueEvent
	// mergedInto is what a reader of the announcements believes.
	mergedInto map[string]string
}

// The first fires may become aliases of each other. The other troubles are neighbours that nothing may join.
const aliasedFires = 4

func newStory(t *rapid.T) *story {
	s := &story{scene: newScene(t, 2), log: t.Logf, mergedInto: map[string]string{}, troubles: []*trueEvent{
		{what: "Fire at %s", name: "Heron Market", at: origin, pinned: rapid.Bool().Draw(t, "pinned")},
		{what: "Fire at %s", name: "Pelican Depot", at: at(0, 1500)},
		{what: "Fire at %s", name: "Alder Hotel", at: at(1500, 0)},
		{what: "Fire at %s", name: "Juniper Library", at: at(-1500, 0)},
		{what: "%s has collapsed", name: "Otter Bridge", at: at(0, -1500), pinned: true},
		{what: "Gas leak at %s", name: "Cypress School", at: at(0, -1570), pinned: true},
	}}
	s.rules().Settings.Window = rapid.IntRange(2, 4).Draw(t, "window")
	return s
}

// tell ranks an epoch in which so many people report each trouble, and checks the ranking.
func (s *story) tell(people []int, late []bool) {
	for _, s.late = range []bool{false, true} {
		for i, tr := range s.troubles {
			where := unpinned
			if tr.pinned {
				where = within(10, tr.at)
			}
			if late[i] == s.late {
				s.say(people[i], fmt.Sprintf(tr.what, tr.name), where)
				tr.told = append(tr.told, people[i])
			}
		}
	}
	r := s.rank()
	s.logCatalog()
	s.hear(r.Changes)
	s.check(r)
}

// logCatalog leaves what explains a failure.
func (s *story) logCatalog() {
	for _, e := range s.fold.State().Catalog.Known(1 << 20) {
		if e.Called != "" {
			s.log("epoch %d: %v %s %q, faded %d, names %v, shape %v, borrowed %q, joined %d", s.epoch-1, e.ID, e.Kind, e.Called, e.FadedAt, e.Names, e.Shape, e.Borrowed, len(e.Joined))
		}
	}
	s.log("epoch %d: %v", s.epoch-1, s.last.Ranking.Changes)
}

func (s *story) hear(changes []ranking.Change) {
	for _, c := range changes {
		for _, id := range slices.Concat(c.From, c.To) {
			if !slices.ContainsFunc(s.troubles[:aliasedFires], func(tr *trueEvent) bool { return tr.id == id }) {
				s.t.Fatalf("no alias explains %+v: %s", c, brief(&s.last.Ranking))
			}
		}
		for _, id := range c.From {
			if c.Type == ranking.Merge {
				s.mergedInto[id] = c.To[0]
			}
		}
		for _, id := range c.To {
			delete(s.mergedInto, id)
		}
	}
}

// check wants one row for each trouble and its aliases, with all their reporters, under the ID of one of them.
func (s *story) check(r *ranking.Ranking) {
	rows := 0
	for _, place := range s.troubles {
		reporters, ids := 0, []string{}
		for _, tr := range s.troubles {
			if s.aliasOf[tr] == place || tr == place && s.aliasOf[tr] == nil {
				for _, n := range tr.told[max(len(tr.told)-s.rules().Settings.Window, 0):] {
					reporters += n
				}
				ids = append(ids, tr.id)
			}
		}
		if reporters == 0 {
			continue
		}
		rows++
		i := slices.IndexFunc(r.Events, func(e ranking.Event) bool { return strings.Contains(e.Title, place.name) || slices.Contains(ids, e.ID) })
		if i < 0 || r.Events[i].Reporters != uint64(reporters) {
			s.t.Fatalf("want %d reporters for %s %v, but %s", reporters, place.name, ids, brief(r))
		}
		switch id := r.Events[i].ID; {
		case place.id == "":
			place.id = id
		case !slices.Contains(ids, id), len(ids) == 1 && !strings.Contains(r.Events[i].Title, place.name):
			s.t.Fatalf("%s was %v, but %s", place.name, ids, brief(r))
		case s.mergedInto[id] != "":
			s.t.Fatalf("%s is back from %s unannounced: %s", id, s.mergedInto[id], brief(r))
		}
	}
	if len(r.Events) != rows {
		s.t.Fatalf("want %d rows, but %s", rows, brief(r))
	}
}

// loadAliases lists the first two fires' places, and gives each of the other names to one of them or to none.
func (s *story) loadAliases(t *rapid.T) {
	s.aliasOf = map[*trueEvent]*trueEvent{}
	var places []rules.Place
	for i, tr := range s.troubles[:aliasedFires] {
		if of := rapid.IntRange(-1, len(places)-1).Draw(t, tr.name+" is an alias of"); of >= 0 {
			s.aliasOf[tr], places[of].Aliases = s.troubles[of], append(places[of].Aliases, tr.name)
		} else if i < 2 {
			places = append(places, listed(tr.name, tr.at))
		}
	}
	s.load(func(r *rules.Rules) { r.Places = places })
}

// renameKind gives the kind of the gas leak another name, or its own back.
func (s *story) renameKind() {
	swap := strings.NewReplacer("gas", "vapour", "vapour", "gas")
	s.load(func(r *rules.Rules) {
		r.Lexicon.Kinds = slices.Clone(r.Lexicon.Kinds)
		for i := range r.Lexicon.Kinds {
			k := &r.Lexicon.Kinds[i]
			k.Name, k.Related = swap.Replace(k.Name), strings.Fields(swap.Replace(strings.Join(k.Related, " ")))
		}
	})
}

func TestAnIDMeansOneTroubleThroughLullsAliasesAndNewRules(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := newStory(t)
		n := len(s.troubles)
		s.tell(rapid.SliceOfN(rapid.IntRange(3, 7), n, n).Draw(t, "first"), make([]bool, n))
		for range rapid.IntRange(1, 6).Draw(t, "spells") {
			switch rapid.SampledFrom([]string{"nothing", "aliases", "aliases", "aliases", "kind", "ages"}).Draw(t, "change") {
			case "aliases":
				s.loadAliases(t)
			case "kind":
				s.renameKind()
			case "ages":
				s.crowdOut()
			}
			people := rapid.SliceOfN(rapid.SampledFrom([]int{0, 0, 0, 1, 3, 6}), n, n).Draw(t, "people")
			late := rapid.SliceOfN(rapid.Bool(), n, n).Draw(t, "late")
			for range rapid.IntRange(1, 5).Draw(t, "epochs") {
				s.tell(people, late)
			}
		}
	})
}
