package learn

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// A pile is the items on one exact point. No phone repeats another's fix, so the
// point was typed, rounded, picked from a list or filled in by a form.
func piles(items []*item) [][]*item {
	return partition(items, func(it *item) geo.Point { return it.Place })
}

func isPinned(it *item) bool { return it.pinned }

// trustPiles pins the items on round coordinates, and the nameless ones at a
// shelter, where nothing suggests that they tell of another place.
func (s *sample) trustPiles() {
	trusted := s.meantRound()
	sheltered := piles(filter(s.items, func(it *item) bool { return it.Source == feature.Site }))
	for i, isThere := range parallel.Map(sheltered, s.atShelter) {
		if isThere {
			trusted = append(trusted, sheltered[i]...)
		}
	}
	for _, it := range trusted {
		exact := *it.Evidence
		exact.Features = exact.Exact()
		it.Evidence, it.pinned = &exact, true
	}
}

// meantRound returns the items whose round coordinates are the best that is known
// of their event. Others lie near better pins, or spill over from the next cell, or
// name a place from the cell of their shelter.
func (s *sample) meantRound() (meant []*item) {
	fixes, cells := newGrid[feature.Kind](areaScenes*s.sceneM), newGrid[[]*item](areaScenes*s.sceneM)
	for _, pile := range piles(filter(s.items, isPinned)) {
		if len(pile) == 1 {
			fixes.add(pile[0].Place, pile[0].Kind)
		}
	}
	var rounded [][]*item
	for _, pile := range piles(filter(s.items, (*item).Rounded)) {
		rounded = append(rounded, partition(pile, kindOf)...)
	}
	sortDown(rounded, func(pile []*item) int64 { return int64(len(pile)) })
	for _, pile := range rounded {
		first, better, spills := pile[0], 0, false
		cornerM := int64(first.PrecisionM) * 3 / 2
		fixes.near(first.Place, cornerM, func(kind feature.Kind, _ int64) {
			if kind == first.Kind {
				better++
			}
		})
		named := filter(thin(pile), func(it *item) bool { return !s.facilities.Nameless(&it.Features) })
		cells.near(first.Place, first.RoughM(), func(heavier []*item, _ int64) {
			spills = spills || namedAlike(named, heavier) && s.akin(heavier[0].Kind, first.Kind)
		})
		away := slices.ContainsFunc(pile, func(it *item) bool { return it.Site == nil || it.Shelter(it.Site).Distance(it.Place) > cornerM })
		if better <= len(pile) && !spills && (away || len(named) == 0) {
			meant = append(meant, pile...)
			cells.add(first.Place, named)
		}
	}
	return meant
}

// namedAlike reports whether most of items lead with a name that others use.
func namedAlike(items, others []*item) bool {
	known := map[string]bool{}
	for _, it := range others {
		for _, p := range it.Phrases {
			known[p.Names[0]] = true
		}
	}
	return 2*count(items, func(it *item) bool { return known[it.Phrases[0].Names[0]] }) > len(items)
}

// atShelter reports whether a pile at a cloudlet tells of trouble there: all of it
// is of one kind and names no place, and nobody in town has pinned that kind.
func (s *sample) atShelter(pile []*item) bool {
	first := pile[0]
	return first.Kind != 0 &&
		!slices.ContainsFunc(pile, func(it *item) bool { return it.Kind != first.Kind || !s.facilities.Nameless(&it.Features) }) &&
		!slices.ContainsFunc(s.items, func(it *item) bool {
			return it.pinned && s.akin(it.Kind, first.Kind) && it.Place.Distance(first.Place) <= townM
		})
}

// dropPlaceholders unpins the items on an exact point that many unrelated things
// share, or that is not where they say, such as the middle of a town that a form fills in.
func (s *sample) dropPlaceholders(known []geo.Point) {
	const fewest = 8
	for _, point := range piles(filter(s.items, func(it *item) bool { return it.pinned && !it.Meant })) {
		desk := isDesk(point, s.items)
		if !desk && isOneHouseholdsFix(point) {
			continue
		}
		belied := len(point) >= solidPins && 2*count(point, (*item).Belied) > len(point) && !isLookedUp(point)
		mixed := len(point) >= fewest && s.unrelatedKinds(point) && !s.atOneBuilding(point) || s.isSharedByStrangers(point)
		stillKnown := len(point) < fewest && slices.Contains(known, point[0].Place) // the reports that showed it may have left the window
		if desk || stillKnown || belied || mixed || s.isSentFromAllOver(point) {
			s.placeholders = append(s.placeholders, point[0].Place)
			for _, it := range point {
				it.unpin()
				it.atDesk = desk
			}
		}
	}
}

const mostInAHome = 5

// isOneHouseholdsFix reports whether a pile is from the few phones of one home, which repeat its fix whatever troubles they tell of.
// A default gains a new sender or a new address with most reports, or has places that belie it.
func isOneHouseholdsFix(pile []*item) bool {
	isFew := func(n int) bool { return n <= 1 || n <= mostInAHome && 2*n < len(pile) }
	senders, _ := votes(pile)
	addressed := filter(pile, func(it *item) bool { return len(it.Phrases) > 0 && it.Phrases[0].Address })
	addresses := partition(addressed, func(it *item) string { return it.Phrases[0].Names[0] })
	return isFew(senders) && isFew(len(addresses)) && !slices.ContainsFunc(pile, (*item).Belied)
}

// isLookedUp reports whether most of a pile give one unlisted address. A call centre has then looked up its point, which in a city is far from the middle.
func isLookedUp(pile []*item) bool {
	addressed := filter(pile, func(it *item) bool { return len(it.Phrases) > 0 && it.Phrases[0].Address && !it.Phrases[0].Listed })
	return slices.ContainsFunc(partition(addressed, func(it *item) string { return it.Phrases[0].Names[0] }), func(same []*item) bool {
		return 2*len(same) > len(pile)
	})
}

// isSharedByStrangers reports whether a small pile is of no one scene: its senders, at different cloudlets, tell
// of unrelated troubles at differently named places.
func (s *sample) isSharedByStrangers(pile []*item) bool {
	main := mainKind(pile)
	unrelated := count(pile, func(it *item) bool { return it.Kind != 0 && !s.akin(main, it.Kind) })
	if senders, _ := votes(pile); senders < solidPins || len(pile) > sureItems || 4*unrelated < len(pile) || s.atOneBuilding(pile) {
		return false
	}
	named := filter(pile, func(it *item) bool {
		return it.Kind != 0 && len(it.Phrases) > 0 && (it.Phrases[0].Address || s.facilities.NameClass(it.Phrases[0]) > plain)
	})
	return slices.ContainsFunc(named, func(a *item) bool {
		return slices.ContainsFunc(named, func(b *item) bool {
			return a.Producer != b.Producer && !s.akin(a.Kind, b.Kind) && !namedAlike([]*item{a}, []*item{b}) && !namedAlike([]*item{b}, []*item{a})
		})
	})
}

// isSentFromAllOver reports whether a pile came to the cloudlets of several other towns, and tells of unrelated troubles.
func (s *sample) isSentFromAllOver(pile []*item) bool {
	far := filter(pile, func(it *item) bool { return it.Site != nil && !it.sentNear(it.Place) })
	if len(far) < solidPins || 2*len(far) <= len(pile) || len(areas(far, townCell)) < 2 {
		return false
	}
	main := mainKind(pile)
	return slices.ContainsFunc(pile, func(it *item) bool { return it.Kind != 0 && !s.akin(main, it.Kind) }) && !s.atOneBuilding(pile)
}

// atOneBuilding reports whether items tell of one building: most of them name it,
// and their pins lie together.
func (s *sample) atOneBuilding(items []*item) bool {
	items = thin(items)
	if pins := filter(items, isPinned); len(pins) > 0 && (2*len(pins) < len(items) || measure(pins).spreadM > s.sceneM) {
		return false
	}
	named := map[string]int{}
	for _, it := range items {
		for _, p := range it.Phrases {
			if key := p.Names[0]; s.namesBuilding(key, s.facilities.NameClass(p)) && !strings.HasPrefix(p.Text, "#") {
				named[key]++
			}
		}
	}
	for _, n := range named {
		if 3*n > len(items) {
			return true
		}
	}
	return false
}

// isDesk reports whether a pile is the address that a call centre gives to calls
// with no place: it tells of no known trouble, and outnumbers all other piles together.
func isDesk(pile, all []*item) bool {
	const fewest = 100
	if len(pile) < fewest || 4*count(pile, (*item).unread) < 3*len(pile) {
		return false
	}
	sizes := map[geo.Point]int{}
	for _, it := range all {
		if it.Source == feature.Pin && it.Place != pile[0].Place {
			sizes[it.Place]++
		}
	}
	piled, single := 0, 0
	for _, n := range sizes {
		if n < solidPins {
			single += n
		} else {
			piled += n
		}
	}
	return piled < len(pile) && single > piled
}

func (d *draft) notePlaceholders(found []geo.Point) {
	if !d.growOnly {
		d.Placeholders = nil
	}
	added := filter(found, func(p geo.Point) bool { return !slices.Contains(d.Placeholders, p) })
	d.Placeholders = append(slices.Clip(d.Placeholders), added...)
	// An event may have been founded on one before there were reports enough to tell.
	for _, e := range d.Events {
		if !d.growOnly && len(e.Shape) == 1 && slices.Contains(d.Placeholders, e.Shape[0].Centre) {
			d.misplaced = append(d.misplaced, e.ID)
		}
	}
}

// doubtShelterPins unpins the items just outside their own shelter, where more of their kind are inside it.
// They are the worse fixes of the people there.
func (s *sample) doubtShelterPins() {
	near := filter(s.items, func(it *item) bool {
		return it.Source == feature.Site || it.pinned && !it.Meant && catalog.AtShelter(&it.Features, it.Site, s.sceneM)
	})
	for _, shelter := range partition(near, producerOf) {
		all := count(shelter, isPinned)
		for _, same := range partition(shelter, kindOf) {
			pins := filter(same, isPinned)
			if n := len(pins); 2*n > len(same) && (n >= solidPins || 2*all >= len(shelter)) {
				continue
			}
			for _, it := range pins {
				inside := *it.Evidence
				inside.Source, inside.Place = feature.Site, *it.Shelter(it.Site)
				it.Evidence, it.pinned = &inside, false
			}
		}
	}
}
