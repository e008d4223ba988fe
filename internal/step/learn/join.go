package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// doubt is how much evidence it takes to part two groups: slight for what the
// catalog holds as two events, and grave for what it holds as one.
type doubt = odds

const (
	slight doubt = -2 * nat
	grave  doubt = 5 * nat
)

// apart reports whether two groups, the first the heavier, are different events.
func (s *sample) apart(large, small *group, d doubt) bool {
	if small.isUsurper || s.inTwoTowns(large, small) || s.areNamesakes(large, small) || s.areTwoTroubles(large, small) || s.isOtherThanSite(small, large) {
		return true
	}
	if s.piecedTogether(large, small) {
		return false
	}
	if len(large.pins) == 0 || len(small.pins) == 0 {
		return d == grave && s.outgrown(large, small) || !s.akin(large.kind, small.kind) && large.kind != 0 && small.kind != 0
	}
	return s.together(large, small) < -d
}

// outgrown reports whether a building that was taken for another name of large now has too many reports for that.
func (s *sample) outgrown(large, small *group) bool {
	return s.small() && small.size() >= fewestSampled && small.certain() && s.isBuilding(small.top) && small.top.class == landmark &&
		!slices.ContainsFunc(large.members(), func(it *item) bool { return it.has(small.top) })
}

const (
	// stacked is the odds against two events at one spot, beside those against two that merely lie near.
	stacked = 8 * nat
	// decisive is the most that names or the lexicon may say for or against joining two kinds.
	decisive = 12 * nat
)

// together returns the odds that two groups with pins, the first the heavier, are one event.
func (s *sample) together(large, small *group) odds {
	if s.areTwoTroubles(large, small) {
		return never
	}
	if a, b := large.pins[0].group, small.pins[0].group; a != nil && b != nil && (a.area != nil || b.area != nil) {
		if a == b {
			return grave
		}
		return s.areasTogether(large, small)
	}
	if s.isPatchOf(large, small) {
		return grave
	}
	names, rest := s.oneness(large, small)
	switch {
	case rest < -decisive && names+rest < -decisive || s.twoHouses(large, small), s.wouldHideCasualties(large, small), s.wouldHideCasualties(small, large):
		return never
	case large.kind == small.kind:
		return names + rest
	}
	if topicOfGroup(large) == (topic{}) || topicOfGroup(small) == (topic{}) {
		return rest // any scene has reports that do not say what it is
	}
	// Two events may share a spot and its name, so those cannot show that kinds go together.
	kinship := s.kinship(large, small)
	return min(rest+min(kinship-stacked, 0), kinship) - min(s.nicknamesDiffer(large, small), decisive)
}

// isPatchOf reports whether small is only those people on the ground of a wide event who name one landmark
// there. A scene of its own would be tighter, or stand out from that ground.
func (s *sample) isPatchOf(large, small *group) bool {
	whole, part := large.extent(), small.extent()
	return large.kind == small.kind && s.kinds.Of(large.kind).Spreads() && s.wide(large) && 4*small.mass <= large.mass &&
		whole.centre.Distance(part.centre) <= 2*whole.spreadM && 2*part.spreadM > 3*s.noiseM && 2*count(small.pins, inPeak) <= len(small.pins)
}

// nicknamesDiffer returns the evidence that two groups of different kinds mix their names
// differently: the G statistic, less what each name gains by chance. One event is named differently
// from cloudlet to cloudlet, so a cloudlet that reports only one group counts once for each name.
func (s *sample) nicknamesDiffer(a, b *group) (differ odds) {
	type voice struct {
		producer int
		name     *name
	}
	sides, reports := [2][]*item{thin(a.pins), thin(b.pins)}, map[int]int{}
	for side, pins := range sides {
		for _, it := range pins {
			reports[it.Producer] |= 1 << side
		}
	}
	var totals [2]int
	heard, table := map[voice]bool{}, map[*name][2]int{}
	for side, pins := range sides {
		for _, it := range pins {
			// Each kind has its own words, and names the road or the bridge.
			if v := (voice{it.Producer, it.lead}); it.lead != nil && it.lead.class > plain && !s.facilities.Broad(it.lead.key) && (reports[it.Producer] == 3 || !heard[v]) {
				row := table[it.lead]
				row[side]++
				heard[v], table[it.lead], totals[side] = true, row, totals[side]+1
			}
		}
	}
	for _, row := range table {
		if uses := row[0] + row[1]; uses > 1 {
			for side, here := range row {
				differ += int64(here) * lnRatio(here*(totals[0]+totals[1]), uses*totals[side])
			}
			differ -= ln(2)
		}
	}
	return max(differ-int64(min(totals[0], totals[1]))*misfit/5, 0)
}

// areasTogether is together for two groups of which one or both are areas. Those of
// one kind are not connected, and others are one event only on the same ground.
func (s *sample) areasTogether(large, small *group) odds {
	a, b := large.extent(), small.extent()
	if large.kind == small.kind || 2*min(a.spreadM, b.spreadM) < max(a.spreadM, b.spreadM) || 2*a.centre.Distance(b.centre) > a.spreadM {
		return never
	}
	return s.kinship(large, small)
}

// join joins the neighbouring groups that may and do tell of one event, the nearest first.
func (s *sample) join(groups []*group, may func(a, b *group) bool) []*group {
	type pair struct {
		a, b    *item
		squared int64
	}
	var pairs []pair
	centres, radii := newGrid[int](areaScenes*s.sceneM), make([]int64, len(groups))
	for i, g := range groups {
		centres.add(g.extent().centre, i)
		radii[i] = neighbourScenes*s.sceneM + 3*g.extent().spreadM
	}
	for i, g := range groups {
		centres.near(g.extent().centre, radii[i], func(j int, squared int64) {
			other := groups[j]
			once := radii[j] < radii[i] || radii[j] == radii[i] && j > i
			if once && may(g, other) && (squared <= square(s.sceneM+g.extent().spreadM) || s.related(g, other)) {
				pairs = append(pairs, pair{g.pins[0], other.pins[0], squared})
			}
		})
	}
	sortDown(pairs, func(p pair) int64 { return -p.squared })
	refused := map[[2]*model]bool{}
	for _, p := range pairs {
		large, small := p.a.group, p.b.group
		if large == small {
			continue
		}
		if small.mass > large.mass {
			large, small = small, large
		}
		models := [2]*model{s.modelOf(large), s.modelOf(small)}
		if refused[models] = refused[models] || s.together(large, small) < 0; !refused[models] {
			large.take(small)
			large.countKinds()
		}
	}
	return remaining(groups)
}

// joinAll joins at one stroke the pins of each claim, and the groups that they stand for,
// if those are likelier as one event. No two of a wide event's pins would show it.
func (s *sample) joinAll(groups []*group, claims []claim) []*group {
	for _, c := range claims {
		var parts, singles []*group
		kind := mainKind(c.pins)
		for _, pins := range partition(c.pins, groupOf) {
			if g := pins[0].group; g == nil {
				for _, it := range pins {
					singles = append(singles, gatherGroup([]*item{it}))
				}
			} else if g.area == nil && (g.kind == kind || len(pins) < solidPins) && 4*len(pins) >= len(g.pins) {
				parts = append(parts, g)
			}
		}
		if parts = remaining(append(parts, singles...)); len(parts) < 2 || !s.allOne(parts) {
			for _, g := range singles {
				g.dissolve()
			}
			continue
		}
		if slices.Contains(singles, parts[0]) {
			groups = append(groups, parts[0])
		}
		for _, g := range parts[1:] {
			parts[0].take(g)
		}
		parts[0].countKinds()
	}
	return remaining(groups)
}

func (s *sample) allOne(parts []*group) bool {
	names, rest := s.oneness(parts...)
	return names+rest >= 0 && !s.twoHouses(parts[0], parts[1])
}

func groupOf(it *item) *group { return it.group }

// sharesLocalName reports whether a local name of at least the given class is prominent in both groups.
func sharesLocalName(a, b *group, least catalog.NameClass) bool {
	return slices.ContainsFunc([]*name{a.top, b.top}, func(n *name) bool {
		return n != nil && !n.kindWord && n.class >= least && a.goesBy(n) && b.goesBy(n)
	})
}
