package learn

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// Place comes before name. A report is of the neighbourhood of its pin, if others pin the same trouble there. Any other
// report may have been sent from afar, and goes to its likeliest neighbourhood (locate_odds.go). There it counts as a
// local report without a pin, so it can join an event, but can neither move one nor link two neighbourhoods.

// placing is an item with its neighbourhood.
type placing struct {
	*item
	// in is the neighbourhood that it tells of, and at a point there.
	in int
	at geo.Point
	// sentTo is its cloudlet's neighbourhood, and pinnedIn that of a pin which is not at that cloudlet.
	sentTo, pinnedIn int
	// fixed is true if its pin decides.
	fixed bool
	// by is what puts it there.
	by footing
}

// footing is what puts a report in a neighbourhood. Its value is how much the report then says for its names being of
// that neighbourhood, in sixteenths.
type footing = int64

const (
	// A report that its name has placed must not vouch for that name.
	byItsName   footing = 0
	byCloudlet  footing = 1
	byPin       footing = 4
	byItsTown   footing = 12
	byWitnesses footing = 16
)

// weight returns what p says, with the reports that it stands for in a sample.
func (p *placing) weight() int64 { return p.by * p.mass() / int64(max(p.Value, 1)) }

// locator finds the neighbourhoods of a sample's items.
type locator struct {
	*sample
	land *atlas
	// listedIn gives the neighbourhood of each listed place that the items name.
	listedIn map[*feature.Phrase]int
	survey
}

// locate finds the neighbourhood of each item, and has each read as the people there would read it.
func (s *sample) locate() (all []*placing) {
	s.findKeys()
	s.findWitnesses()
	l := &locator{sample: s, land: s.atlas(), listedIn: map[*feature.Phrase]int{}}
	if l.land == nil {
		return parallel.Map(s.items, func(it *item) *placing { return &placing{item: it} })
	}
	l.land.join(s.entwined(l.land))
	for _, it := range s.items {
		for _, p := range it.Phrases {
			for _, place := range catalog.Listed(p) {
				if _, known := l.listedIn[place]; !known {
					l.listedIn[place] = l.land.of(place.At)
				}
			}
		}
	}
	all = parallel.Map(s.items, l.firstGuess)
	l.joinAcrossEdges(all)
	l.sendToTroubledTowns(all)
	// Reports that give their town teach the names by which the next round places others.
	for range 3 {
		l.survey = l.surveyOf(all)
		all = parallel.Map(all, l.likeliest)
	}
	l.gatherHearsay(all)
	known := fullestFirst(filter(all, func(p *placing) bool { return p.in != nowhere }), func(p *placing) int { return p.in })
	for _, p := range all {
		if p.in != nowhere {
			l.bringHome(p)
		} else if len(known) > 0 {
			p.in, p.at = known[0][0].in, known[0][0].at
		}
	}
	return all
}

// findKeys gives each item those of its names that may be a place's, other than a listed town's.
func (s *sample) findKeys() {
	parallel.Map(s.items, func(it *item) bool {
		for _, p := range it.Phrases {
			if key := p.Names[0]; !s.isTown(p) && (s.facilities.NameClass(p) > plain || strings.Contains(key, " ")) {
				it.keys = append(it.keys, key)
			}
		}
		return true
	})
}

func (s *sample) isTown(p *feature.Phrase) bool {
	return slices.ContainsFunc(catalog.Listed(p), catalog.IsTown) && !s.facilities.In(p.Names[0])
}

// namedTrouble is a kind of trouble at a name.
type namedTrouble struct {
	name string
	kind feature.Kind
}

func (it *item) namedTrouble() namedTrouble { return namedTrouble{it.keys[0], it.Kind} }

// findWitnesses marks the pins beside which another sender pins the same trouble, away from their own cloudlets.
func (s *sample) findWitnesses() {
	pins := filter(s.items, func(it *item) bool { return it.pinned && !catalog.AtShelter(&it.Features, it.Site, s.sceneM) })
	near := newGrid[*item](2 * s.sceneM)
	for _, it := range pins {
		// A few stand for a crowded cell.
		if len(near.cells[cellOf(it.Place, near.sizeM)]) < 2*sureItems {
			near.add(it.Place, it)
		}
	}
	parallel.Map(pins, func(it *item) bool {
		near.near(it.Place, 2*s.sceneM, func(other *item, squared int64) {
			it.witnessed = it.witnessed || other.Reporter != it.Reporter && squared > 0 && s.akin(it.Kind, other.Kind)
		})
		return true
	})
}

// firstGuess places an item by its pin, or else by its cloudlet.
func (l *locator) firstGuess(it *item) *placing {
	p := &placing{item: it, in: nowhere, sentTo: nowhere, pinnedIn: nowhere}
	if it.Site != nil {
		p.sentTo = l.land.of(*it.Site)
		p.in, p.at, p.by = p.sentTo, *it.Site, byCloudlet
	}
	if showsTown(it) && (it.Site == nil || !catalog.AtShelter(&it.Features, it.Site, l.sceneM)) {
		p.pinnedIn = l.land.of(it.Place)
		p.in, p.at, p.by = p.pinnedIn, it.Place, byPin
		if p.fixed = it.witnessed || it.Meant || it.pinned && it.SenderAtStake(); it.witnessed {
			p.by = byWitnesses
		}
	}
	return p
}

// joinAcrossEdges gives the pins of a kind that chain across an edge to the neighbourhood that has most of them.
// So no edge cuts an event's ground.
func (l *locator) joinAcrossEdges(all []*placing) {
	pins := filter(all, func(p *placing) bool { return p.pinned && p.pinnedIn != nowhere })
	for _, same := range partition(pins, func(p *placing) feature.Kind { return p.Kind }) {
		for _, ground := range areas(same, func(p *placing) cell { return cellOf(p.Place, widestGroupScenes*l.sceneM) }) {
			fullest := fullestFirst(ground, func(p *placing) int { return p.pinnedIn })[0][0].pinnedIn
			for _, p := range ground {
				p.in, p.pinnedIn = fullest, fullest
			}
		}
	}
}

// sendToTroubledTowns overrules the pins that give a far listed town as their scene, if several senders in that town
// tell of the same trouble.
func (l *locator) sendToTroubledTowns(all []*placing) {
	ofTown := filter(all, func(p *placing) bool {
		return p.Kind != 0 && len(p.Phrases) > 0 && catalog.IsTown(p.Phrases[0]) && l.isTown(p.Phrases[0])
	})
	for _, same := range partition(ofTown, func(p *placing) namedTrouble { return namedTrouble{p.Phrases[0].Text, p.Kind} }) {
		town := same[0].Phrases[0]
		locals := filter(same, func(p *placing) bool {
			atStore := p.pinned && p.Place.Distance(town.At) <= 2*l.sceneM // It may be one of a chain.
			return p.sentNear(town.At) && p.in == l.listedIn[town] && !atStore
		})
		if len(partition(locals, func(p *placing) uint64 { return p.Reporter })) < solidPins {
			continue
		}
		for _, p := range same {
			if p.fixed && !p.Meant && !p.SenderAtStake() && p.Place.Distance(town.At) > regionM {
				p.in, p.at, p.by = l.listedIn[town], town.At, byItsTown
			}
		}
	}
}

// gatherHearsay is for a name that several give in neighbourhoods where no witnesses place it. Namesakes seldom lack
// those. So its reports go to the one neighbourhood that has them, or else are grouped together. Their cloudlets then
// still tell namesakes apart, unless people have fled to those, or the name is heard all over.
func (l *locator) gatherHearsay(all []*placing) {
	unplaced := filter(all, func(p *placing) bool {
		// People do pin a street at their homes, and who gives a town has said where they mean.
		mayBeFromHome := p.by == byPin && len(p.keys) > 0 && !l.isStreet(&name{key: p.keys[0]}) && !slices.ContainsFunc(p.Phrases, l.isTown)
		return len(p.keys) > 0 && !p.fixed && p.in == p.sentTo && (p.by == byCloudlet || mayBeFromHome) &&
			!slices.ContainsFunc(l.groundsOf(p), func(m *mention) bool { return m.in == p.in && m.witnessed > 0 })
	})
	var pools [][][]*placing
	for _, alike := range partition(unplaced, func(p *placing) namedTrouble { return p.namedTrouble() }) {
		for _, same := range areas(alike, func(p *placing) cell { return earshotCell(p.item) }) {
			// One or two pins may be a light namesake's. More that do not agree are where people live.
			if pins := filter(same, func(p *placing) bool { return p.by == byPin }); len(pins) < solidPins {
				same = filter(same, func(p *placing) bool {
					return !slices.ContainsFunc(pins, func(pin *placing) bool { return pin.in == p.in })
				})
			}
			if len(same) < fewestSampled {
				continue
			}
			sides := fullestFirst(same, func(p *placing) int { return p.in })
			if home, isPlaced := l.soleGround(sides); home != nil {
				for _, p := range same {
					p.in, p.at = home.in, home.at
					l.heard[p.sentTo].add(p, byWitnesses)
				}
			} else if !isPlaced && len(sides) > 1 {
				pools = append(pools, sides)
			}
		}
	}
	for _, sides := range pools {
		fullest := *sides[0][0]
		isOne := len(sides) >= fewestSampled || slices.ContainsFunc(sides, func(side []*placing) bool { return l.hostsEvacuees(side[0].sentTo) })
		for _, p := range slices.Concat(sides...) {
			if p.in = fullest.in; isOne {
				p.at = fullest.at
			}
		}
	}
}

// groundsOf returns the mentions that place p's first name and trouble.
func (l *locator) groundsOf(p *placing) []*mention {
	return filter(l.named[p.keys[0]], func(m *mention) bool { return m.surest > byCloudlet && l.akin(p.Kind, m.kind) })
}

// soleGround returns the mention that places the name of some neighbourhoods' hearsay far better than all others within
// earshot of them do, or nil. It also reports whether any places it.
func (l *locator) soleGround(sides [][]*placing) (_ *mention, isPlaced bool) {
	grounds := filter(l.groundsOf(sides[0][0]), func(m *mention) bool {
		return slices.ContainsFunc(sides, func(side []*placing) bool { return l.isInEarshot(side[0], m.in, m.at) })
	})
	if len(grounds) == 0 {
		return nil, false
	}
	sortDown(grounds, func(m *mention) int64 { return m.witnessed })
	best := grounds[0]
	isRival := func(m *mention) bool { return m.in != best.in && 3*m.witnessed >= best.witnessed }
	isOwnSide := func(side []*placing) bool { return side[0].in == best.in }
	if slices.ContainsFunc(grounds, isRival) || slices.ContainsFunc(sides, isOwnSide) {
		return nil, true
	}
	return best, true
}

// bringHome has p read as if it had been sent in its neighbourhood. Of several listed places it means the one there,
// and neither a position nor a cloudlet elsewhere says where its scene is.
func (l *locator) bringHome(p *placing) {
	home, isChanged := *p.Evidence, false
	for i, phrase := range home.Phrases {
		if here := filter(phrase.Namesakes, func(place *feature.Phrase) bool { return l.listedIn[place] == p.in }); len(here) == 1 {
			home.Phrases, isChanged = slices.Clone(home.Phrases), true
			home.Phrases[i] = here[0]
		}
	}
	fromAfar := p.sentTo != nowhere && p.sentTo != p.in && !p.sentNear(p.at)
	isElsewhere := func() bool {
		return home.Source != feature.Nowhere && home.Place.Distance(p.at) > townM+int64(home.PrecisionM) && l.land.of(home.Place) != p.in
	}
	if p.pinnedIn != p.in && (fromAfar || p.pinnedIn != nowhere || home.Source == feature.Gazetteer) && isElsewhere() {
		home.Features, p.pinned, isChanged = home.Unpinned(), false, true
		if isElsewhere() {
			home.Source, home.Place, home.PrecisionM = feature.Nowhere, geo.Point{}, 0
		}
	}
	if fromAfar {
		home.Site, isChanged = &p.at, true
	}
	if isChanged {
		p.asSent, p.Evidence = p.Evidence, &home
	}
}

// fullestFirst is partition, with the largest part first.
func fullestFirst[T any](values []T, key func(T) int) [][]T {
	parts := partition(values, key)
	sortDown(parts, func(part []T) int64 { return int64(len(part)) })
	return parts
}
