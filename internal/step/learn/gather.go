package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// maxLive bounds the catalog, unless the rankings need more.
const maxLive = 2048

func (s *sample) mostEvents() int {
	rows := s.rules.Settings.K
	if s.rules.Districts != nil {
		rows += enterRanks * s.rules.DistrictK * len(s.rules.Districts.All())
	}
	return max(maxLive, 2*rows)
}

// findGroups divides the evidence into would-be events.
func findGroups(in Input, cluster method) *sample {
	s := newFleetSample(in)
	s.eachNeighbourhood(func(own *sample) { own.groupPinned(cluster) })
	regions := s.regions()
	for _, region := range regions {
		judgeCrowd(region)
	}
	s.eachNeighbourhood((*sample).groupTheRest)
	for _, region := range regions {
		link(region)
	}
	afar, toldOf := toldFromAfar(s.items), placesToldOf(s.items)
	s.eachNeighbourhood(func(own *sample) {
		own.toldOf = toldOf
		own.finishGroups(afar)
	})
	for _, own := range s.neighbourhoods {
		s.groups = append(s.groups, own.groups...)
	}
	sortDown(s.groups, func(g *group) int64 { return g.score })
	return s
}

// groupPinned makes a neighbourhood's groups of pins.
func (s *sample) groupPinned(cluster method) {
	groups := s.partFarFlung(s.groupPins(cluster))
	s.findNamesakes(groups)
	s.admit(filter(groups, func(g *group) bool { return (len(g.pins) >= solidPins || s.mayBeNamesake(g)) && s.isEvent(g) }))
	// Small groups wait for the others to take their strays.
	s.admit(filter(groups, func(g *group) bool {
		return len(g.pins) < solidPins && !g.candidate && !slices.ContainsFunc(g.pins, func(it *item) bool { return it.group != g }) && s.isEvent(g)
	}))
}

// groupTheRest makes groups of names and rough places. It then joins the small groups that are parts of others, and parts those that are neighbours.
// In a noisy crowd it leaves that to linking.
func (s *sample) groupTheRest() {
	if s.isNoisy {
		s.takeEdges()
		s.joinTownPoints()
		return
	}
	s.admit(s.groupByName())
	s.admit(s.roughGroups())
	s.pieceTogether()
	s.takeEdges()
	s.joinTownPoints()
	s.adoptStrays()
	s.groups = remaining(s.groups)
	s.admit(s.groupByDistrict())
	s.takeFringes()
	s.partNeighbours()
	s.keepTowns()
}

// finishGroups follows linking. Its last rules hold whatever the odds have said.
func (s *sample) finishGroups(afar map[kindAtSite]int) {
	if s.forgetDeparted(); s.isNoisy {
		s.admit(s.groupByDistrict())
		s.takeFringes()
		s.keepTowns()
	}
	s.dropStrayKinds()
	s.partTroubles()
	s.partHouseholds()
	s.partStrayPleas()
	s.keepStreetsAtHome()
	s.findShelters()
	s.placeBare(afar)
	s.scoreGroups()
}

// partFarFlung divides into its scenes each wide group that only a phrase holds together, such as "the nursing
// home", where each scene may be an event. Such a group is no event itself, has its pins in knots, or is of households.
func (s *sample) partFarFlung(groups []*group) []*group {
	var scenes []*group
	for _, g := range groups {
		placed := g.kind != 0 && !s.kinds.Of(g.kind).Person()
		if !s.wide(g) || !placed || !g.certain() || !s.quiet(g.pins[0]) {
			continue
		}
		smallScenes := g.area == nil && !s.kinds.Of(g.kind).Spreads() && mostlyIn(s.knots(g.pins), g.pins)
		if !smallScenes && !s.areHouseholds(g) && s.isEvent(g) {
			continue
		}
		pins := g.pins
		g.dissolve()
		for _, scene := range areas(pins, s.sceneCell) {
			scenes = append(scenes, gatherGroup(scene))
		}
	}
	return remaining(append(groups, scenes...))
}

// areHouseholds reports whether g's pins lie apart, and each tells of a trouble of its own: they give different
// addresses, their senders are in danger themselves, or all that they share is a road or a town.
func (s *sample) areHouseholds(g *group) bool {
	atStake := 2*count(g.pins, func(it *item) bool { return it.SenderAtStake() }) > len(g.pins)
	onRoad := g.top != nil && s.isRoad(g.top) && g.top.items[0].addressFor(g.top) == nil
	ownAddresses := 2*count(g.pins, (*item).hasAddress) > len(g.pins) && !tellOfOneAddress(g.pins)
	if g.area != nil || s.kinds.Of(g.kind).Spreads() || !ownAddresses && !s.onlyInTown(g) && (!s.befallsHomes(g.kind) || !atStake && !onRoad) {
		return false
	}
	return 2*s.places(g.pins) > len(g.pins)
}

// onlyInTown reports whether g's pins tell of a house's trouble, and name only its town. The matcher takes them to no other house.
func (s *sample) onlyInTown(g *group) bool {
	kind := s.kinds.Of(g.kind)
	return 2*count(g.pins, func(it *item) bool { return it.InTown }) > len(g.pins) && !kind.Public() && !kind.Spreads()
}

// scoreGroups estimates each group's score, and puts the heaviest first.
func (s *sample) scoreGroups() {
	for _, g := range s.groups {
		s.score(g)
	}
	sortDown(s.groups, func(g *group) int64 { return g.score })
}

func (s *sample) score(g *group) {
	_, mass := votes(g.voters())
	g.score = mass * int64(s.kinds.Of(g.kind).Weight)
}

// isEvent reports whether a group is more than a patch of the crowd.
func (s *sample) isEvent(g *group) bool {
	const chatterCost, namelessCost = 4 * nat, 5 * nat
	n, unpinned := len(g.pins), s.unpinnedUses(g.top, g.kind, g.localNames[g.top])
	evidence, alone := s.evidence(g), g.certain() && s.quiet(g.pins[0])
	switch {
	case s.wide(g) && !g.certain() && tellOfOneAddress(g.pins):
		return false
	case g.area != nil:
		return true
	case s.offItsStreet(g):
		return false
	case n < solidPins && !g.certain() && unpinned < 2*n+solidPins, g.extent().spreadM > widestGroupScenes*s.sceneM:
		return false
	case s.wide(g) && (g.kind == 0 || s.kinds.Of(g.kind).Person()):
		// Chatter and first names are spread like that too.
		alone = false
		if !g.named() || g.top.class < landmark {
			return false
		}
	case g.kind == 0 && !g.labelled():
		if evidence, alone = evidence-chatterCost, false; n < solidPins {
			return false
		}
	}
	if unpinned > 0 {
		evidence += int64(min(unpinned, 2*n+solidPins)) * g.top.rarity
	}
	if alone {
		return evidence >= lnRatio(1, fewLone)
	}
	// The more pins the crowd has, the more heaps chance makes, and those share no name.
	if !s.sparse && g.localNames[g.top] < 2 {
		evidence -= namelessCost
	}
	return evidence >= lnRatio(len(s.flat.all), fewLone)
}

// tellOfOneAddress reports whether a third of some far-flung pins name one house or corner. They
// are then where people heard of it, and not the ground of an event.
func tellOfOneAddress(pins []*item) bool {
	pins = thin(pins)
	return slices.ContainsFunc(tallyNames(pins), func(t *tally) bool {
		// A corner is often written so that it is not known for one.
		address := func(u use) bool { return u.name == t.name && u.phrase.Address && (u.whole || isCorner(u.phrase)) }
		return t.count >= fewestSampled && 3*t.count >= len(pins) && slices.ContainsFunc(t.users, func(it *item) bool { return slices.ContainsFunc(it.uses, address) })
	})
}

// offItsStreet reports whether most of g's pins name one street, but lie far to both sides of any
// line. They too are where people heard of it.
func (s *sample) offItsStreet(g *group) bool {
	pins := thin(g.pins)
	return s.wide(g) && s.modelOf(g).across > square(s.sideM(g.kind)) && slices.ContainsFunc(tallyNames(pins), func(t *tally) bool {
		return t.count >= solidPins && 2*t.count > len(pins) && s.isRoad(t.name)
	})
}

// sideM returns how far to the sides of its street an event's pins may spread.
func (s *sample) sideM(kind feature.Kind) int64 {
	if s.kinds.Of(kind).Spreads() {
		return 4 * s.sceneM
	}
	return 2 * s.sceneM
}

// fewLone is a number of unrelated pins so low that chance makes no heap of them.
const fewLone = 20

// quiet reports whether any report of trouble like it is an event, and not one of many households.
func (s *sample) quiet(it *item) bool { return s.sparse || s.atLandmark(it) }

// labelled reports whether a group of no known kind says what it is, by tags, a landmark or a code.
func (g *group) labelled() bool {
	return g.localNames[g.top] == len(g.pins) && (g.top.class == landmark || g.top.isCode()) || 2*count(g.pins, (*item).labelled) > len(g.pins)
}

// unpinnedUses counts the reports of a kind that use the name n and have no pin, if so many are most of its pins.
func (s *sample) unpinnedUses(n *name, kind feature.Kind, pins int) int {
	if n == nil || n.class == plain || 2*pins < len(n.pins) {
		return 0
	}
	return count(n.items, func(it *item) bool { return !it.pinned && s.akin(it.Kind, kind) })
}

// admit makes would-be events of groups, which are heaviest first, and gives them
// the loose items that they match.
func (s *sample) admit(groups []*group) {
	groups = groups[:min(len(groups), s.mostEvents())]
	for _, g := range groups {
		g.candidate = true
	}
	s.groups = append(s.groups, groups...)
	if len(groups) == 0 {
		return
	}
	events := make([]catalog.Event, len(groups))
	for i, g := range groups {
		events[i] = s.outline(g)
		for _, own := range s.ownNames(g) {
			recurs := own.name == g.district || own.name.namesakes || s.holdsMore(own.name, &events[i])
			events[i].Names = append(events[i].Names, catalog.Name{Key: own.name.key, Recurs: recurs, Around: s.namesSurroundings(own.name, &events[i])})
		}
	}
	for i, items := range s.match(events, filter(s.items, (*item).loose)) {
		for _, it := range items {
			groups[i].addOther(it)
		}
	}
}

// match returns the items that each event would take.
func (s *sample) match(events []catalog.Event, items []*item) [][]*item {
	if len(events) == 0 {
		return nil
	}
	view := &catalog.View{Placeholders: s.placeholders}
	for i := range events {
		view.Events = append(view.Events, events[i].Viewed(s.kinds))
	}
	s.ruled.Lay(view, s.kinds)
	m := catalog.NewMatcher(view, s.rules)
	matches := parallel.Map(items, func(it *item) int {
		// An entry must take a report as it was sent. Within a neighbourhood, its own outline has no reach yet.
		e := it.Evidence
		if it.asSent != nil && it.in != s {
			e = it.asSent
		}
		return m.Place(&e.Features, e.Site, e.Before, e.Held...).Event
	})
	taken := make([][]*item, len(events))
	for i, event := range matches {
		if event >= 0 {
			taken[event] = append(taken[event], items[i])
		}
	}
	return taken
}

func (it *item) loose() bool { return it.group == nil || !it.group.candidate }
