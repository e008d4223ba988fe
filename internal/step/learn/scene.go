package learn

import (
	"slices"
	"strings"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// topic is what a group tells of: a kind, or else a word for one that the lexicon lacks.
// The zero topic is that of reports which do not say, or whose kind is only a guess.
type topic struct {
	kind feature.Kind
	word *name
}

func topicOfGroup(g *group) (t topic) {
	if g.kind != 0 && 4*count(thin(g.pins), isGuessed) < 3*len(thin(g.pins)) {
		return topic{kind: g.kind}
	}
	pins := thin(g.pins)
	// Several words with no tag are likelier a sentence in another language.
	words := filter(tallyNames(pins), func(told *tally) bool {
		return 4*told.count > len(pins) && (!told.name.several() && 2*told.whole > told.count || told.users[0].Tagged)
	})
	for _, told := range words {
		if told.name.kindWord {
			return topic{word: told.name}
		}
	}
	// A word that no other scene shows to be a kind is one all the same if most of many reports
	// have it, unless most also have a word that is said of a known kind.
	words = filter(words, func(told *tally) bool {
		return told.name.class == plain && told.count >= sureItems && 2*told.count > len(pins)
	})
	if len(words) > 0 && !slices.ContainsFunc(words, (*tally).goesWithKinds) {
		return topic{word: words[0].name}
	}
	return t
}

// goesWithKinds reports whether t's name often comes with a kind that is sure.
func (t *tally) goesWithKinds() bool {
	users := thin(t.name.items)
	return 4*count(users, func(it *item) bool { return !it.unread() && !it.Guessed }) > len(users)
}

// toldBy reports whether it mentions t.
func (t topic) toldBy(it *item) bool {
	return t.word != nil && it.has(t.word) || t.kind != 0 && (it.Kind == t.kind || it.Kinds.Has(t.kind))
}

// scene is the pins of every kind around a compact group.
type scene struct {
	at   extent
	pins []*item
}

func (s *sample) sceneAt(at extent) scene {
	return scene{at, thin(s.pinsNear(at.centre, max(s.sceneM, at.spreadM)))}
}

// noteScenes remembers the scenes of the heaviest groups of each topic.
func (s *sample) noteScenes(groups []*group) {
	const most = 32
	s.scenes = map[topic][]scene{}
	for _, g := range groups {
		if len(g.pins) < fewestSampled || s.wide(g) && !g.named() {
			continue
		}
		if t := topicOfGroup(g); len(s.scenes[t]) < most {
			s.scenes[t] = append(s.scenes[t], s.sceneAt(g.extent()))
		}
	}
}

// related reports whether either group's kinds go with the other's main one.
func (s *sample) related(a, b *group) bool { return s.kinOf(a).Has(b.kind) || s.kinOf(b).Has(a.kind) }

// kinship returns the odds that two groups of different kinds at one place are one incident. It
// starts from what the lexicon says, and adds what other scenes show and the reports that tell of both.
func (s *sample) kinship(large, small *group) odds {
	// strong is about what the lexicon's word is worth, or twice as many scenes with both kinds as without.
	const strong = 5 * nat
	a, b := topicOfGroup(large), topicOfGroup(small)
	total, least := -strong, never
	switch {
	case s.related(large, small):
		total, least = strong, strong/2
	case s.wide(large) || s.wide(small):
	case s.underOneRoof(large, small), s.areOfOneBlow(large, a.kind, b.kind):
		total, least = strong, strong/2
	case s.mayBringNeed(a.kind, b.kind) && s.atBuilding(large):
		// Two events may share a building by chance, but hardly three or four. Two needs may be one, but a fire is no lack of water.
		total = strong * int64(max(s.troublesAt(large)-2, 0)) * 6 / 5
		if total == 0 && s.isNeed(a.kind) != s.isNeed(b.kind) && !s.ofPeople(a.kind) && !s.ofPeople(b.kind) {
			total = -nat
		}
	}
	with, without := s.scenesWith(a, b, large, small)
	alsoWith, alsoWithout := s.scenesWith(b, a, small, large)
	total = max(total+strong/nat*lnRatio(with+alsoWith+1, without+alsoWithout+1), least)
	mentions := func(g *group, t topic) int64 {
		return int64(count(g.pins, func(it *item) bool { return t.toldBy(it) && (t.kind == 0 || it.Kind != t.kind) }))
	}
	// Some reports are misread, and mention any kind.
	misread := nat*int64(len(small.pins))/7 + nat*int64(len(large.pins))/50
	return total + max(nat*(mentions(large, b)+mentions(small, a))-misread, 0)
}

// scenesWith counts the other scenes of g's topic, own, that have about as much of
// the other group's topic as g's has, and those that clearly lack it.
func (s *sample) scenesWith(own, added topic, g, other *group) (with, without int) {
	for _, at := range s.scenes[own] {
		if at.at.centre.Distance(g.extent().centre) <= max(s.sceneM, at.at.spreadM) {
			continue
		}
		// Both counts are in pins of g.
		expected, seen := count(at.pins, own.toldBy)*len(other.pins), count(at.pins, added.toldBy)*len(g.pins)
		switch pin := len(g.pins); {
		case seen >= 2*pin && 3*seen >= expected:
			with++
		case expected >= pin && 5*seen < expected:
			without++
		}
	}
	return with, without
}

// troublesAt counts the unrelated kinds that have a fair share of the pins at g's scene.
func (s *sample) troublesAt(g *group) (n int) {
	pins := s.sceneAt(g.extent()).pins
	var seen feature.KindSet
	hazard := 0
	for _, same := range partition(pins, kindOf) {
		if kind := same[0].Kind; kind != 0 && !seen.Has(kind) && 16*len(same) >= len(pins) && lnRatio(massOf(same), 3*square(s.sceneM)) > same[0].spot.crowd+nat {
			if seen |= s.kinds.Related(kind); s.isNeed(kind) {
				n++
			} else {
				hazard = 1
			}
		}
	}
	return n + hazard
}

// atBuilding reports whether a report at g's scene names a building.
func (s *sample) atBuilding(g *group) bool {
	return slices.ContainsFunc(s.sceneAt(g.extent()).pins, func(it *item) bool { return slices.ContainsFunc(it.localNames, s.isBuilding) })
}

// underOneRoof reports whether two groups are among three or more kinds, two of them needs, that are told of
// one building. They all go by its name, or else have none and lie tightly on one point.
func (s *sample) underOneRoof(large, small *group) bool {
	a, b := large.extent(), small.extent()
	var pins []*item
	switch {
	case len(small.pins) < fewestSampled:
	case large.named() && (s.isBuilding(large.top) || s.placeGiven(large.top, thin(large.pins)) == aHouse) && 2*small.localNames[large.top] > len(small.pins):
		pins = filter(s.sceneAt(a).pins, func(it *item) bool { return it.isAbout(large.top) })
	case s.nameless(large) && s.nameless(small) && !s.sheltered(large) && 4*max(a.spreadM, b.spreadM, a.centre.Distance(b.centre)) <= s.sceneM:
		pins = thin(s.pinsNear(a.centre, s.sceneM/2))
	}
	sure := filter(pins, func(it *item) bool { return it.Kind != 0 && !it.Guessed })
	kinds := filter(partition(sure, kindOf), func(same []*item) bool { return len(same) >= solidPins && 10*len(same) >= len(pins) })
	return len(kinds) > 2 && count(kinds, func(same []*item) bool { return s.isNeed(same[0].Kind) }) > 1
}

// nameless reports whether few of g's pins name any place.
func (s *sample) nameless(g *group) bool {
	pins := thin(g.pins)
	return 4*count(pins, func(it *item) bool { return s.facilities.Nameless(&it.Features) }) >= 3*len(pins)
}

// atLandmark reports whether it goes by a building's name, and not by an address.
func (s *sample) atLandmark(it *item) bool {
	return s.isBuilding(it.lead) && !slices.ContainsFunc(it.uses, func(u use) bool { return u.name == it.lead && u.phrase.Address })
}

func (s *sample) isBuilding(n *name) bool {
	return n != nil && !n.district && s.namesBuilding(n.key, n.class)
}

// namesBuilding reports whether a name may be that of one building, and not a street's or a district's.
func (s *sample) namesBuilding(key string, class catalog.NameClass) bool {
	return (class == landmark || class == proper && strings.Contains(key, " ")) && !s.facilities.Broad(key)
}

// onlyNear reports whether most of g's reports only chose a landmark on the form. They are then placed less exactly than it is.
func (g *group) onlyNear() bool {
	members := thin(g.members())
	return 2*count(members, func(it *item) bool {
		return it.Source == feature.Gazetteer && slices.ContainsFunc(it.Phrases, func(p *feature.Phrase) bool { return p.At == it.Place && it.PrecisionM > p.ExtentM*3/2 })
	}) > len(members)
}

func (s *sample) isNeed(k feature.Kind) bool { return s.kinds.Of(k).Need() }
