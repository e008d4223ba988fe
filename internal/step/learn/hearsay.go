package learn

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

// People who tell of a bridge or a house from home send their home's pin. Such pins lie
// all over a town, with one name and one kind, and say nothing of where the event is.

// unpinHearsay takes away the pins that only say where people heard of a trouble.
func (s *sample) unpinHearsay() {
	for _, n := range s.names {
		if len(n.pins) < solidPins {
			continue
		}
		about := filter(n.pins, func(it *item) bool { return it.pinned && !it.Meant && s.isSubject(it, n) })
		for _, town := range areas(about, func(it *item) cell { return cellOf(it.Place, townM/2) }) {
			for _, it := range s.hearsay(n, town) {
				it.takeAsHearsay()
			}
		}
	}
	s.forgetUnpinned()
}

func (it *item) takeAsHearsay() {
	it.heardAt = new(it.Place)
	it.unpin()
}

func (s *sample) forgetUnpinned() {
	for _, n := range s.names {
		n.pins = slices.DeleteFunc(n.pins, func(it *item) bool { return !it.pinned })
	}
}

// isSubject reports whether n is all of the first phrase of it, and that is an address, a landmark, or the
// town of a public trouble. Who is in danger pins their own scene, whatever landmark they name.
func (s *sample) isSubject(it *item, n *name) bool {
	first := it.Phrases[0]
	publicInTown := it.certain() && !it.Guessed && s.kinds.Of(it.Kind).Public() && n.class > plain
	return (first.Address || (s.facilities.IsLandmark(first) && !it.InTown || publicInTown) && !it.SenderAtStake()) &&
		slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && u.whole && u.phrase == first })
}

// hearsay returns those of a name's pins in one town that are away from any scene, if they are most, and
// lie too far apart for an event's ground. Lone namesakes would lie so too, but would not have one kind.
func (s *sample) hearsay(n *name, pins []*item) []*item {
	kind := mainKind(pins)
	akin := filter(pins, func(it *item) bool { return it.Kind != 0 && s.akin(kind, it.Kind) })
	if len(akin) < solidPins || 4*len(akin) < 3*len(pins) {
		return nil
	}
	subject, scenes, fewest := akin[0].Phrases[0], s.heaps(akin), fewestSampled
	if subject.ExtentM > 0 {
		scenes, fewest = append(scenes, subject.At), solidPins
	}
	of := s.kinds.Of(kind)
	// Two who tell of one address or one bridge from one spot are a household, unless nobody else places it.
	pairsAreScenes := len(scenes) == 0 || !subject.Address && !of.Public()
	knots := filter(s.knots(akin), func(k knot) bool { return k.senders >= solidPins || pairsAreScenes })
	families := s.areHomes(knots, n, akin)
	if families {
		knots = nil
	}
	whole := measure(akin)
	for _, k := range knots {
		if k.beyondChance(len(akin), whole.spreadM) {
			scenes = append(scenes, k.at)
		}
	}
	away := filter(akin, func(it *item) bool {
		return !slices.ContainsFunc(scenes, func(at geo.Point) bool { return at.Distance(it.Place) <= 2*s.sceneM })
	})
	if len(away) < fewest || 2*len(away) <= len(akin) && !families || mostlyIn(knots, akin) {
		return nil
	}
	spread := measure(away)
	farFlung := spread.spreadM > areaScenes*s.sceneM
	// An event may lie along a street or a levee, but not far to both sides.
	offLine := s.bellOf(s.scatterOf(away, spread), kind).across > square(s.sideM(kind))
	var heard bool
	switch {
	case spread.spreadM > townM:
	case subject.Address:
		heard = farFlung || spread.spreadM > s.wideM() && !away[0].certain()
	case s.isRoad(n):
		heard = offLine && (!s.befallsHomes(kind) || s.fillsTown(away))
	case s.isStreet(n): // a district holds many households
		heard = offLine && farFlung && (of.Public() || s.isSite(n) && !of.Spreads() && !s.befallsHomes(kind))
	case !s.facilities.IsLandmark(subject): // a town's event lies around its pins, where they make one group
		heard = offLine && !of.Spreads() && (families && farFlung || spread.spreadM > widestGroupScenes*s.sceneM)
	default:
		heard = farFlung && !of.Spreads()
	}
	if !heard {
		return nil
	}
	return away
}

// areHomes reports whether the knots among some pins that name n are too many for so many scenes. They are then
// families at home. A town has few places of one name, and fewer with one address or one public trouble.
func (s *sample) areHomes(knots []knot, n *name, pins []*item) bool {
	const mostNamesakes, mostOfOneSort = 7, 3
	subject, kind, places := pins[0].Phrases[0], mainKind(pins), spots(knots)
	onePlace := s.facilities.IsLandmark(subject) && !s.isStreet(n)
	switch {
	case subject.Address, onePlace && s.kinds.Of(kind).Public():
		return places > mostOfOneSort
	case s.isRoad(n):
		return places > mostNamesakes && s.fillsTown(pins) && !s.befallsHomes(kind)
	}
	return places > mostNamesakes
}

// fillsTown reports whether pins are many, and spread about as far each way. A road may wind, but not like that.
func (s *sample) fillsTown(pins []*item) bool {
	lie := s.bellOf(s.scatterOf(pins, measure(pins)), pins[0].Kind)
	return len(pins) >= cutPins && 3*lie.across >= lie.along
}

// isSite reports whether n is of grounds that are larger than a building and smaller than a district, such as a refinery's.
func (s *sample) isSite(n *name) bool {
	const widestM = 500
	return !slices.ContainsFunc(strings.Fields(n.key), func(word string) bool { return s.facilities[word] > widestM })
}

// toldFromHome reports whether pins that came with n were hearsay, and no others lie far from its scene.
func (s *sample) toldFromHome(n *name) bool {
	heard := count(n.items, wasHeard)
	return heard > len(n.pins) || heard > 0 && len(areas(n.pins, s.areaCell)) == 1
}

func wasHeard(it *item) bool { return it.heardAt != nil }

// heardOf reports whether most of g's reports came with a pin that was hearsay.
func (g *group) heardOf() bool {
	return 2*count(g.others, wasHeard) > g.size()
}

// heardIn reports whether a shape lies where one of g's senders heard of it.
func (g *group) heardIn(shape []catalog.Disc) bool {
	return slices.ContainsFunc(g.others, func(it *item) bool {
		return it.heardAt != nil && slices.ContainsFunc(shape, func(d catalog.Disc) bool { return d.Holds(*it.heardAt, 0) })
	})
}

// witnessed reports whether a shape is of one scene, at whose middle several of g's senders set their pins.
func (s *sample) witnessed(g *group, shape []catalog.Disc) bool {
	if len(shape) != 1 || s.wideShape(shape) {
		return false
	}
	senders, _ := votes(filter(g.others, func(it *item) bool {
		return wasHeard(it) && shape[0].Centre.Distance(*it.heardAt) <= s.knotM()
	}))
	return senders > 1
}

// knot is a pin at which several senders stand together, and few others near.
type knot struct {
	at      geo.Point
	senders int
	radiusM int64
}

// knotM is how close the pins of people who stand together lie.
func (s *sample) knotM() int64 { return max(s.sceneM/2, 50) }

// knots returns one for each of the thinned pins that is in a knot: of two close together, or of three in a scene.
func (s *sample) knots(pins []*item) (knots []knot) {
	near := newGrid[*item](8 * s.knotM())
	for _, it := range pins {
		near.add(it.Place, it)
	}
	knotAt := func(at geo.Point, radiusM int64, fewest int) (knot, bool) {
		var inside []*item
		around, farthest := 0, square(s.knotM()/3)
		near.near(at, 4*radiusM, func(other *item, squared int64) {
			if squared <= square(radiusM) {
				inside, farthest = append(inside, other), max(farthest, squared)
			} else {
				around++
			}
		})
		senders, _ := votes(inside)
		return knot{at, senders, geo.Sqrt(farthest)}, senders >= max(fewest, around)
	}
	for _, it := range thin(pins) {
		k, found := knotAt(it.Place, 2*s.knotM(), solidPins)
		if !found {
			k, found = knotAt(it.Place, s.knotM(), 2)
		}
		if found {
			knots = append(knots, k)
		}
	}
	return knots
}

// mostlyIn reports whether knots, which are of pins, hold at least half of them. They are then small scenes.
func mostlyIn(knots []knot, pins []*item) bool { return 2*len(knots) >= len(thin(pins)) }

// spots counts the knots that lie apart.
func spots(knots []knot) (n int) {
	for i, k := range knots {
		if !slices.ContainsFunc(knots[:i], func(other knot) bool { return k.at.Distance(other.at) <= k.radiusM+other.radiusM }) {
			n++
		}
	}
	return n
}

// beyondChance reports whether so many homes, with that spread, would seldom make such a knot.
func (k knot) beyondChance(homes int, spreadM int64) bool {
	const seldom = 50
	neighbour := ln(int64(homes)) + lnRatio(2*square(k.radiusM), 3*square(max(spreadM, 1))) // where homes are densest
	expected := ln(int64(homes))
	for n := 2; n <= k.senders; n++ {
		expected += neighbour - ln(int64(n))
	}
	return expected < -ln(seldom)
}

// heaps returns the places where many pins lie within a scene, far more densely than around it.
func (s *sample) heaps(pins []*item) (heaps []geo.Point) {
	const aroundScenes, denser = 4, 16
	near := newGrid[*item](aroundScenes * s.sceneM)
	for _, it := range pins {
		near.add(it.Place, it)
	}
	radiusM := max(s.sceneM, 100)
	for _, it := range thin(pins) {
		inside, around := 0, 0
		near.near(it.Place, aroundScenes*radiusM, func(_ *item, squared int64) {
			if squared <= square(radiusM) {
				inside++
			} else {
				around++
			}
		})
		if inside >= cutPins && inside*aroundScenes*aroundScenes >= denser*around {
			heaps = append(heaps, it.Place)
		}
	}
	return heaps
}

// unpin leaves it at the listed place that it names, or else nowhere.
func (it *item) unpin() {
	unpinned := *it.Evidence
	unpinned.Features = unpinned.Unpinned()
	it.Evidence, it.pinned = &unpinned, false
}
