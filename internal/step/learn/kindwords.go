package learn

import "slices"

// findKindWords marks the names that say what and not where.
func (s *sample) findKindWords() {
	for _, n := range s.names {
		if n.kindWord = s.isKindWord(n); n.kindWord {
			n.class = plain
		}
	}
}

// isKindWord reports whether n says what and not where. A kind that the lexicon lacks is said
// at several scenes, and seldom with a known kind. A form's category is tagged all over a city.
func (s *sample) isKindWord(n *name) bool {
	pins := thin(n.pins)
	if len(pins) < cutPins {
		return false
	}
	scenes := areas(pins, s.sceneCell)
	if !s.facilities.Broad(n.key) && len(pins) >= sureItems && 4*count(pins, (*item).unread) >= 3*len(pins) && count(scenes, func(scene []*item) bool { return len(scene) > 1 }) >= solidPins {
		return true
	}
	var places []*item
	for _, scene := range scenes {
		places = append(places, scene[0])
	}
	tagged := filter(places, func(it *item) bool { return it.Tagged })
	if len(places) < 2*solidPins || 8*len(tagged) < 7*len(places) || slices.ContainsFunc(scenes, func(scene []*item) bool { return 2*len(scene) > len(pins) }) {
		return false
	}
	// A street is tagged too, but with all sorts of trouble, and is its own address.
	spreadM, kind := measure(places).spreadM, mainKind(tagged)
	alike := count(tagged, func(it *item) bool { return n.class < landmark || it.Kind == kind })
	addressed := count(tagged, func(it *item) bool {
		return slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && u.whole && !u.phrase.Listed && !u.phrase.Address }) && it.hasAddress()
	})
	return spreadM > 2*areaScenes*s.sceneM && 8*alike >= 7*len(places) || spreadM > 2*s.sceneM && 3*addressed >= max(int(n.class), 1)*len(places)
}

// unread reports whether the lexicon found no kind in it.
func (it *item) unread() bool { return it.Kinds == 0 }

func isGuessed(it *item) bool { return it.Guessed }
