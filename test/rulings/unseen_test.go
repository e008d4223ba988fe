package rulings

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func (s *story) addPlace(name string, eastM int64, aliases ...string) uint64 {
	lat, lon := origin.Move(eastM, 0).Degrees()
	return s.make(rules.Ruling{Action: rules.AddPlace, Name: name, Aliases: aliases, Lat: &lat, Lon: &lon})
}

// reshapings each tell of two fires, and return what has the next Learn merge or split them.
var reshapings = map[string]func(s *story, first, second crowd) (reshape func()){
	"pins link two names": func(s *story, first, second crowd) func() {
		first.spreadM = 20
		s.tell(first, second)
		return func() { s.tell(crowd{name: "link", people: 30, text: second.text, spreadM: 20}) }
	},
	"an alias joins them": func(s *story, first, second crowd) func() {
		s.tell(first, second)
		return func() { s.addPlace("Cypress School", 0, "Northgate Academy") }
	},
	"an alias is lifted": func(s *story, first, second crowd) func() {
		alias := s.addPlace("Cypress School", 0, "Northgate Academy")
		s.tell(first, second)
		return func() {
			s.undo(alias)
			s.addPlace("Cypress School", 0)
			s.addPlace("Northgate Academy", 6000)
		}
	},
}

// The model is the board that the commander saw: the ruling closes that row's reports, and no other row's.
func TestAClosingMeansTheEventThatItsAuthorSaw(t *testing.T) {
	for _, before := range []rules.Action{"", rules.Rename, rules.Merge} {
		t.Run("after "+string(before), func(t *testing.T) { checkClosingsAfter(t, before) })
	}
}

func checkClosingsAfter(t *testing.T, before rules.Action) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		s := newStory(t, rapid.SampledFrom([]int{8, rules.WindowAll}).Draw(t, "window"))
		first := crowd{name: "school", people: rapid.IntRange(40, 100).Draw(t, "first"), text: "Fire at Cypress School"}
		second := crowd{name: "academy", people: rapid.IntRange(5, 30).Draw(t, "second"), text: "Fire at Northgate Academy"}
		reshape := reshapings[rapid.SampledFrom(slices.Sorted(maps.Keys(reshapings))).Draw(t, "change")](s, first, second)
		seen := s.tell(market).next()
		rowOf, lastChange := seen.labels(), s.fold.State().LastChange
		closed := rapid.SliceOfNDistinct(rapid.SampledFrom(slices.Sorted(maps.Keys(seen.rows()))), 1, 2, rapid.ID).Draw(t, "closed")

		reshape()
		s.learn()
		isPublished := rapid.Bool().Draw(t, "the ranking overtakes the ruling")
		if isPublished {
			s.next()
		}
		ruled := slices.Clone(closed)
		switch far := seen.id("Heron"); before {
		case rules.Rename:
			s.make(rules.Ruling{Action: rules.Rename, Events: closed[:1], Name: "Hoax"})
		case rules.Merge:
			if !slices.Contains(closed, far) {
				s.rule(rules.Merge, closed[0], far)
				closed, ruled[0] = append(closed, far), rapid.SampledFrom([]string{closed[0], far}).Draw(t, "named")
			}
		default:
		}
		for _, id := range ruled {
			seq := s.rule(rapid.SampledFrom([]rules.Action{rules.Resolve, rules.MarkFalse}).Draw(t, "action"), id)
			s.rules.Rulings[seq-1].LastChange = lastChange
		}
		if !isPublished && rapid.Bool().Draw(t, "the hub stops before the ranking") {
			s.miss()
		} else if !isPublished {
			s.next()
		}
		var boards []board
		if rapid.Bool().Draw(t, "an epoch is missed") {
			missed := s.miss()
			boards = append(boards, s.next(), s.rank(missed))
		}
		for _, b := range append(boards, s.next(), s.next()) {
			if slices.ContainsFunc(b.Ranking.Events, func(e ranking.Event) bool { return e.Title == "Hoax" && e.ID != closed[0] }) {
				t.Fatalf("another event has the name that %s was given: %v", closed[0], b)
			}
			now := b.labels()
			for report, row := range rowOf {
				if isClosed := slices.Contains(closed, row); isClosed != (now[report] == "") {
					t.Fatalf("epoch %d: %v were closed, and a report of %s counts for %q: %v", b.Ranking.Epoch, closed, row, now[report], b)
				}
			}
		}
		if !slices.ContainsFunc(s.said, func(c ranking.Change) bool { return c.Ruling == 0 && len(c.To) > 0 }) {
			t.Fatalf("nothing was merged or split: %+v", s.said)
		}
	})
}

func TestAColleaguesOlderViewChangesNoOtherClosing(t *testing.T) {
	t.Parallel()
	s := newStory(t, 8)
	merge := reshapings["pins link two names"](s, school.named("school", 100), crowd{name: "academy", people: 25, text: "Fire at Northgate Academy"})
	first := s.tell(market).next()
	merge()
	s.next().want(rows{first.id("Cypress"): 155, first.id("Heron"): 10})
	s.make(rules.Ruling{Action: rules.Rename, Events: []string{first.id("Cypress")}, Name: "School fire"})
	stale := s.rule(rules.Resolve, first.id("Heron"))
	s.rules.Rulings[stale-1].LastChange = 0
	s.rule(rules.Resolve, first.id("Cypress"))
	s.next().want(rows{})
}
