package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// Some of any event's reports are misread, or have a wrong pin. The heavier the event, the
// more of them look alike, and they then make a group. Such a fringe would get an ID, take reports and be merged back.

// fringes holds the groups that lighter ones may be fringes of, by their names and by their scenes.
type fringes struct {
	*sample
	named  map[*name][]*group
	placed *grid[*group]
}

// A fringe is at least so many times lighter than its event, if it has its kind, a doubtful one or another.
// Wrong pins make it lighter again.
const akinFringe, doubtfulFringe, otherFringe, strayFringe = 2, 4, 12, 2

// takeFringes gives each fringe to its event.
func (s *sample) takeFringes() {
	homes := fringes{s, map[*name][]*group{}, newGrid[*group](areaScenes * s.sceneM)}
	for _, g := range remaining(s.groups) {
		if home := homes.of(g); home != nil {
			for _, it := range g.members() {
				home.addOther(it)
			}
			*g = group{}
			continue
		}
		if g.size() < solidPins {
			continue
		}
		for _, n := range s.properNames(g) {
			homes.named[n] = append(homes.named[n], g)
		}
		if len(g.pins) > 1 && !s.wide(g) {
			homes.placed.add(g.extent().centre, g)
		}
	}
	s.groups = remaining(s.groups)
}

// properNames returns the names that say which place g is.
func (s *sample) properNames(g *group) (names []*name) {
	for _, t := range tallyNames(thin(g.members())) {
		isOwn := func(it *item) bool { return slices.Contains(s.placeNames(it, g.kind), t.name) }
		if t.whole > 0 && t.name != g.district && slices.ContainsFunc(t.users, isOwn) && (t.count > 1 || t.pinned > 0) && s.specific(g, t) {
			names = append(names, t.name)
		}
	}
	return names
}

// of returns the heavier group that explains most of g's reports, or nil.
func (s fringes) of(g *group) (home *group) {
	members := thin(g.members())
	var homes []*group
	told := map[*group]int{}
	for _, it := range members {
		var own []*group
		for _, u := range it.uses {
			if u.whole && !u.mention {
				own = append(own, s.named[u.name]...)
			}
		}
		if it.pinned {
			s.placed.near(it.Place, s.sceneM, func(h *group, _ int64) { own = append(own, h) })
		}
		for i, h := range own {
			if !slices.Contains(own[:i], h) {
				if told[h]++; told[h] == 1 {
					homes = append(homes, h)
				}
			}
		}
	}
	best := odds(0)
	for _, h := range homes {
		if fit := s.fringeOdds(h, g); 2*told[h] >= len(members) && fit > best {
			home, best = h, fit
		}
	}
	return home
}

// fringeOdds returns the odds that h would have a fringe like g, against g's being an event.
func (s fringes) fringeOdds(h, g *group) odds {
	if s.inTwoTowns(h, g) || s.areNamesakes(h, g) || s.givesOtherPlace(g, h) || s.wouldHideCasualties(h, g) {
		return never
	}
	total := lnRatio(h.mass, g.mass)
	switch {
	case g.kind == 0 || s.akin(h.kind, g.kind) || h.kinds.Has(g.kind):
		total -= ln(akinFringe)
	case !s.surelyLacks(g, h.kind):
		total -= ln(doubtfulFringe)
	case g.certain() && (s.isNeed(h.kind) && !s.isNeed(g.kind) || len(partition(thin(h.members()), kindOf)) == 1):
		return never // A hazard is no part of a need, and nothing shows that h is ever misread.
	default:
		total -= ln(otherFringe)
	}
	at := h.whereabouts()
	if at == nil {
		return total
	}
	pins := thin(g.pins)
	away := filter(pins, func(it *item) bool { return len(h.pins) == 0 || it.Place.Distance(*at) > s.sceneM+3*h.extent().spreadM })
	switch {
	case 2*len(away) > len(pins):
		if len(h.pins) == 0 || !s.mayBeWrong(away, g) {
			return never
		}
		total -= ln(strayFringe)
	case len(pins) >= solidPins && g.extent().centre.Distance(*at) > s.sceneM && !s.wide(h):
		return never // a neighbour
	}
	if site := middleSite(g.members()); site != nil && site.Distance(*at) > catalog.AfarM && 2*len(away) >= len(pins) {
		return never // Linking judges what is told from afar.
	}
	return total
}

// givesOtherPlace reports whether most of g's reports begin with a house that h does not go by, or give their building's town.
func (s *sample) givesOtherPlace(g, h *group) bool {
	members, homes := thin(g.members()), thin(h.members())
	return 2*count(members, func(it *item) bool {
		if len(it.uses) == 0 || !s.isOwnPlace(it.uses[0]) {
			return false
		}
		subject, _ := s.settingOf(it)
		own := it.uses[0].name
		return (subject != nil || it.Phrases[0].Address) && !slices.ContainsFunc(homes, func(other *item) bool { return other.has(own) })
	}) > len(members)
}

// mayBeWrong reports whether some of g's pins may be only where their senders stood. Who is in danger pins their own scene.
func (s *sample) mayBeWrong(pins []*item, g *group) bool {
	atStake := 2*count(pins, func(it *item) bool { return it.SenderAtStake() }) > g.size()
	return s.wrongPins != unheardOf && !atStake && !s.onlyInTown(g) && !s.standTogether(pins)
}

// standTogether reports whether most of some pins show one scene. Wrong pins scatter, fall on one point, or lie at a shelter.
func (s *sample) standTogether(pins []*item) bool {
	return slices.ContainsFunc(areas(pins, s.sceneCell), func(scene []*item) bool {
		fixes := filter(scene, func(it *item) bool { return !catalog.AtShelter(&it.Features, it.Site, s.sceneM) })
		return 2*len(fixes) > len(pins) && len(piles(fixes)) > 1
	})
}
