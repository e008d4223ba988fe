package learn

import (
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// wording is how a group's members name it.
type wording struct {
	*group
	// uses counts each name among so many reports, and words the different proper names with each word.
	uses    map[*name]int
	words   map[string]int
	reports int
	// sorts holds the facilities in its names, such as "pier". street and corner are true if a name gives one.
	sorts          map[string]bool
	street, corner bool
	gives          ownPlace
	// once counts the names that only one of them uses. By Good and Turing's rule about as many more
	// will bring a new name, so an event that all call alike takes no strangers. taken counts those it has taken.
	once, taken int
	// at is its place, if it has one, and site the middle of its cloudlets.
	at, site *geo.Point
}

// ownPlace is how surely a group's words give it a place of its own.
type ownPlace int8

const (
	// noPlace is a nickname, or a description such as "by the bait shop".
	noPlace ownPlace = iota
	aStreet
	aCorner
	// aBuilding is listed, or written as a name in full.
	aBuilding
	aHouse
)

func (s *sample) wordingOf(g *group) *wording {
	members := thin(g.members())
	w := &wording{
		group: g, uses: map[*name]int{}, words: map[string]int{}, sorts: map[string]bool{},
		reports: len(members), site: middleSite(members),
	}
	var commoner []*tally
	for _, t := range tallyNames(members) {
		about := slices.ContainsFunc(t.users, func(it *item) bool { return it.isAbout(t.name) })
		if !about || t.name.district || t.name.kindWord || t.townLike && t.name != g.top {
			continue
		}
		if w.uses[t.name] = t.count; t.whole == 0 {
			continue
		}
		if t.count == 1 && !slices.ContainsFunc(commoner, t.isListedAs) {
			w.once++
		}
		commoner = append(commoner, t)
		address := t.users[0].addressFor(t.name)
		street := address != nil || s.isStreet(t.name)
		w.street, w.corner = w.street || street, w.corner || address != nil && isCorner(address)
		for word := range strings.FieldsSeq(t.name.key) {
			if s.facilities.In(word) {
				w.sorts[word] = w.sorts[word] || !street
			} else if word[0] != '#' && (len(word) > 3 || len(word) == 3 && s.small() && t.name.class > plain && !unicode.IsDigit(rune(word[0]))) {
				w.words[word] += min(int(t.name.class), 1)
			}
		}
	}
	w.once, w.gives = w.once*g.size()/len(members), s.placeGiven(g.top, members)
	if len(g.pins) > 0 {
		w.at = new(g.extent().centre)
	} else if listed := listedPlace(g); listed != nil {
		w.at = &listed.Place
	}
	return w
}

// isListedAs reports whether one name is the gazetteer's spelling of the other. Cloudlets that have
// yet to get a new gazetteer read the same words differently, which is no sign that people do.
func (t *tally) isListedAs(other *tally) bool {
	lists := func(long, short *tally) bool {
		return slices.ContainsFunc(long.users[0].uses, func(u use) bool {
			return u.name == long.name && u.phrase.Listed && slices.Contains(u.phrase.Names, short.name.key)
		})
	}
	return lists(t, other) || lists(other, t)
}

// placeGiven judges the place that most of members give, whose commonest name is top.
func (s *sample) placeGiven(top *name, members []*item) ownPlace {
	most := func(is func(use) bool) bool {
		return 2*count(members, func(it *item) bool { return slices.ContainsFunc(it.uses, is) }) > len(members)
	}
	inFull := func(u use) bool {
		return u.name == top && (u.phrase.Listed || !slices.ContainsFunc(strings.Fields(u.phrase.Text), startsLower))
	}
	switch {
	case most(func(u use) bool { return u.whole && u.phrase.Address && !isCorner(u.phrase) }):
		return aHouse
	case most(func(u use) bool { return u.whole && u.phrase.Address }):
		return aCorner
	case s.isBuilding(top) && top.class == landmark && !s.isStreet(top) && most(inFull):
		return aBuilding
	case most(func(u use) bool { return u.whole && s.isStreet(u.name) }):
		return aStreet
	}
	return noPlace
}

// addressFor returns the house or corner by which it uses n, or nil.
func (it *item) addressFor(n *name) *feature.Phrase {
	if i := slices.IndexFunc(it.uses, func(u use) bool { return u.name == n && u.phrase.Address }); i >= 0 {
		return it.uses[i].phrase
	}
	return nil
}

func isCorner(p *feature.Phrase) bool { return strings.Contains(p.Text, "&") }

func startsLower(word string) bool { return strings.IndexFunc(word, unicode.IsLower) == 0 }

// isStreet reports whether n names a street or a district, and nothing that stands there.
func (s *sample) isStreet(n *name) bool {
	words := strings.Fields(n.key)
	street := func(word string) bool { return s.facilities.Broad(word) || feature.IsStreetSort(word) }
	return slices.ContainsFunc(words, street) && !slices.ContainsFunc(words, func(word string) bool { return s.facilities.In(word) && !street(word) })
}

// namesWith counts w's proper names that have a word. Where names are few, it may be misspelt or run together with others.
func (s *sample) namesWith(w *wording, word string) int {
	const shortestPart = 5
	names := w.words[word]
	if names > 0 || !s.small() {
		return names
	}
	for own, n := range w.words {
		if catalog.OneTypo(own, word) || min(len(own), len(word)) >= shortestPart && (strings.Contains(word, own) || strings.Contains(own, word)) {
			names = max(names, n, min(len(own), len(word))/shortestPart)
		}
	}
	return min(names, 1)
}

// sharedWords counts the words of w that tell of home.
func (s *sample) sharedWords(home, w *wording) (shared int) {
	alone := false
	for word := range w.words {
		if names := s.namesWith(home, word); names > 1 || names > 0 && w.few(home) {
			shared, alone = shared+1, alone || home.uses[s.byText[word]] > 0
		}
	}
	// Pelican School is not Pelican Bridge, but it may be what others call just Pelican.
	alike := alone && s.akin(home.kind, w.kind) || s.isNeed(w.kind) && s.isNeed(home.kind)
	if w.gives == aBuilding && (!s.small() || shared < 2 && !alike) {
		return 0
	}
	return shared
}
