package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/parallel"
)

// method groups the pins of a sample, given its seeds and claims. It may leave
// pins in no group.
type method func(s *sample, seeds [][]*item, claims []claim) []*group

// groupPins returns the groups of pins, heaviest first.
func (s *sample) groupPins(cluster method) []*group {
	seeds := s.findSpots()
	s.measureCrowd()
	claims := s.findLocalNames()
	areas := s.findAreas()
	groups := cluster(s, seeds, claims)
	groups = s.partAtValleys(s.thinAreas(s.fillAreas(areas, groups)))
	// A single pin may be an event where every report is evidence, or place one that many name.
	for _, it := range filter(s.pins, inCrowd) {
		if it.certain() && s.quiet(it) || s.unpinnedUses(it.lead, it.Kind, 1) > fewestSampled {
			groups = append(groups, gatherGroup([]*item{it}))
		}
	}
	s.noteScenes(groups)
	// Kinds that the lexicon does not relate are joined last, on settled groups.
	return s.join(groups, func(a, b *group) bool { return a.kind != b.kind || min(len(a.pins), len(b.pins)) == 1 })
}

// fitMixture explains the pins as a mixture of groups and a crowd. It starts with too many
// groups. Each round proposes joins and splits, gives each pin to its likeliest source, and
// drops the groups that the crowd explains as well.
func fitMixture(s *sample, seeds [][]*item, claims []claim) (groups []*group) {
	const rounds = 4
	for _, pins := range seeds {
		// Inside an area only a peak is a seed, since every part of an area is dense.
		if (len(pins) >= solidPins || len(pins) > 1 && pins[0].certain() && s.quiet(pins[0])) && (pins[0].spot.area == nil || slices.ContainsFunc(pins, inPeak)) {
			groups = append(groups, gatherGroup(pins))
		}
	}
	for round := range rounds {
		s.measureNoise(groups)
		if groups = s.joinAll(groups, claims); round == 1 {
			groups = s.joinAll(groups, s.patches())
		}
		// A part that was split off needs a second pass to find its own pins.
		groups = s.assign(s.assign(append(groups, s.splits(claims)...)))
		s.noteScenes(groups)
		for _, g := range s.join(groups, s.related) {
			if s.evidence(g) < 0 {
				g.dissolve()
			}
		}
		groups = remaining(groups)
	}
	return groups
}

// patches returns, as claims of no name, the pins of one kind that lie together outside named groups.
func (s *sample) patches() (claims []claim) {
	unnamed := filter(s.pins, func(it *item) bool {
		return it.Kind != 0 && it.spot.area == nil && (it.group == nil || !it.group.named())
	})
	for _, same := range partition(unnamed, kindOf) {
		for _, linkM := range []int64{2 * s.sceneM, areaScenes * s.sceneM} {
			for _, pins := range areas(same, func(it *item) cell { return cellOf(it.Place, linkM) }) {
				if len(pins) > solidPins && !s.atBuildings(pins) && measure(pins).spreadM <= areaScenes*s.sceneM {
					claims = append(claims, claim{pins: pins})
				}
			}
		}
	}
	return claims
}

// remaining returns the groups that still have members, heaviest first.
func remaining(groups []*group) []*group {
	groups = filter(groups, func(g *group) bool { return g.size() > 0 })
	sortDown(groups, groupMass)
	return groups
}

func inCrowd(it *item) bool { return it.group == nil }

// splits makes a group of the pins with one local name that lie to one side of their group, or at
// another house. It leaves them listed in that group too, until assign.
func (s *sample) splits(claims []claim) (groups []*group) {
	for _, c := range claims {
		for _, pins := range partition(c.pins, groupOf) {
			g, n := pins[0].group, int64(len(pins))
			if g == nil || n < solidPins || 40*len(pins) < len(g.pins) || len(pins) == len(g.pins) {
				continue
			}
			off := measure(pins).centre.Distance(g.extent().centre)
			if 2*off > s.sceneM && off*off*n > 6*square(g.extent().spreadM) || s.atOtherHouse(g, pins[0]) {
				groups = append(groups, gatherGroup(pins))
			}
		}
	}
	return groups
}

// measureNoise finds the spread of the sample's usual event, which is mostly the
// error of its phones.
func (s *sample) measureNoise(groups []*group) {
	const most = 64
	var spreads []int64
	for _, g := range groups[:min(len(groups), most)] {
		if len(g.pins) > fewestSampled {
			spreads = append(spreads, g.extent().spreadM)
		}
	}
	if slices.Sort(spreads); len(spreads) >= solidPins {
		s.noiseM = min(spreads[len(spreads)/2], 3*s.sceneM)
	}
}

// assign gives each pin to the group that is likeliest to have given it, or to the crowd.
func (s *sample) assign(groups []*group) []*group {
	reaching := s.indexReach(groups)
	type verdict struct {
		group *group
		odds  odds
	}
	verdicts := parallel.Map(s.pins, func(it *item) (best verdict) {
		for _, g := range reaching[s.areaCell(it)] {
			if odds := s.fitness(g, it); odds > best.odds {
				best = verdict{g, odds}
			}
		}
		return best
	})
	for _, g := range groups {
		clear(g.localNames)
		*g = group{pins: g.pins[:0], localNames: g.localNames}
	}
	for i, it := range s.pins {
		it.group = nil
		if v := verdicts[i]; v.group != nil {
			v.group.addPin(it)
		}
	}
	for _, g := range groups {
		if len(g.pins) == 1 {
			g.dissolve()
		} else if len(g.pins) > 0 {
			g.countKinds()
		}
	}
	return remaining(groups)
}

// indexReach fits the groups' models, and lists those that reach into each cell.
func (s *sample) indexReach(groups []*group) map[cell][]*group {
	reaching := map[cell][]*group{}
	for _, g := range groups {
		b := s.modelOf(g).bell
		reachM := min(max(reachSigmas*geo.Sqrt(b.along), 2*s.sceneM), 2*widestScenes*s.sceneM)
		first, rows, columns := cellsAround(b.centre, reachM, areaScenes*s.sceneM)
		for row := range rows + 1 {
			// Near a pole a disc spans all longitudes.
			for column := range min(columns, 4*widestScenes) + 1 {
				c := first.step(row, column)
				reaching[c] = append(reaching[c], g)
			}
		}
	}
	return reaching
}
