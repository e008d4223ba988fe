package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// titleOf returns the name for the title of e, which has g's reports. A town does not title a building, however many add it.
func (s *sample) titleOf(e *catalog.Event, g *group, own []*tally) string {
	for _, t := range strayStreets(g, own) {
		if own = filter(own, func(other *tally) bool { return other != t }); e.Called == t.text() {
			e.Called = ""
		}
	}
	places := filter(own, func(t *tally) bool {
		return t.name.class > plain && !t.name.district && t.name != g.district && t.text() != ""
	})
	isBuilding := len(places) > 0 && s.isBuilding(places[0].name) && often(places[0].whole, g.size())
	if isBuilding && !s.wideShape(e.Shape) && (len(g.pins) > 0 || !s.befallsMany(g.kind)) && g.onPointOf == nil {
		return cmp.Or(s.chooseCalled(e, places), s.areaName(g, own))
	}
	return cmp.Or(s.areaName(g, own), s.chooseCalled(e, own))
}

// strayStreets returns the streets that few of g's reports name, if twice as many name nothing and put it at their cloudlet.
// People in a shelter speak of the streets that they came from.
func strayStreets(g *group, own []*tally) []*tally {
	atSite := len(filter(g.members(), func(it *item) bool {
		return len(it.Phrases) == 0 && it.Site != nil && it.Source != feature.Nowhere && it.Place == *it.Site
	}))
	return filter(own, func(t *tally) bool {
		return 2*t.count <= atSite && slices.ContainsFunc(t.users[0].uses, func(u use) bool {
			return u.name == t.name && (u.phrase.Address || slices.ContainsFunc(strings.Fields(u.phrase.Names[0]), feature.IsStreetSort))
		})
	})
}

// chooseCalled returns the name for e's title. The present one stays until
// another is far commoner. No address titles a wide event, nor a name that few of its reports use.
func (s *sample) chooseCalled(e *catalog.Event, own []*tally) (called string) {
	merit, houses := map[*name]int{}, map[*name]bool{}
	for _, t := range own {
		merit[t.name] = t.whole * int(t.name.class)
		houses[t.name] = t.users[0].addressFor(t.name) != nil
	}
	best, wide := 0, s.wideShape(e.Shape)
	for _, n := range e.Names {
		score := merit[s.byText[n.Key]] * readability(n.Text)
		if n.Text == e.Called {
			score = 3*score + 8
		}
		if barred := wide && (houses[s.byText[n.Key]] || n.Rarity == catalog.MaxRarity); n.Text != "" && !barred && score > best {
			called, best = n.Text, score
		}
	}
	return called
}

// isPlace reports whether a name may say where its users are. A form has a box for that, and its categories and
// descriptions have capitals too. So there it takes an address, a listed place, or a building that no others name.
func (s *sample) isPlace(t *tally) bool {
	return !s.form || t.name.class == landmark && s.isBuilding(t.name) && 4*t.count > 3*len(t.name.items) ||
		slices.ContainsFunc(t.users[0].uses, func(u use) bool { return u.name == t.name && (u.phrase.Address || u.phrase.Listed) })
}

// areaName returns the name of the area that g fills, if g has no common name of
// its own. It cannot tell g's reports from others, but it serves in a title.
func (s *sample) areaName(g *group, own []*tally) string {
	if g.onPointOf != nil {
		return g.onPointOf.phrase.Text
	}
	if slices.ContainsFunc(own, func(t *tally) bool { return t.name.class > plain && 5*t.count >= g.size() }) {
		return ""
	}
	for _, t := range tallyNames(g.members()) {
		isUsual := 3*t.whole >= g.size() || t.name.isListedTown() && s.coversGround(g) && 8*t.whole >= g.size()
		if (t.name.class > plain || t.name.district) && isUsual && 10*t.count >= len(t.name.items) && readability(t.text()) > 1 && s.isPlace(t) {
			return t.text()
		}
	}
	return ""
}

// topicOf returns the unknown word or phrase, other than a name, that a third of g's reports use. Of
// several, it takes the one that is most g's own.
func (s *sample) topicOf(g *group) string {
	members := thin(g.members())
	told := filter(tallyNames(members), func(t *tally) bool { return t.name.class == plain && 3*t.whole >= len(members) })
	if len(told) == 0 {
		return ""
	}
	sortDown(told, func(t *tally) int64 { return int64(16 * t.count * t.count / len(t.name.items)) })
	return told[0].commonest(plain)
}

// readability favours what can be said on the radio: words, with their capitals.
func readability(text string) int {
	switch {
	case strings.HasPrefix(text, "#"):
		return 1
	case text == strings.ToLower(text) || text == strings.ToUpper(text):
		return 2
	}
	return 4
}
