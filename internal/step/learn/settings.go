package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// People write "12 Elm St, Belle Rive". The town is the report's setting: it says where the
// house is, and does not make one event of all the houses in it.

// isOwnPlace reports whether u is of a house, a corner, or a building that is named after its facility.
func (s *sample) isOwnPlace(u use) bool {
	return u.whole && (u.phrase.Address || s.facilities.IsLandmark(u.phrase) && !s.isStreet(u.name))
}

// settingOf returns the house or building that it begins with, and the proper name that follows. Both are nil if it lacks either.
func (s *sample) settingOf(it *item) (subject, setting *name) {
	if len(it.Phrases) < 2 || len(it.uses) == 0 {
		return nil, nil
	}
	if first := it.uses[0]; !s.isOwnPlace(first) {
		// "Near Oak Market, Garza" begins with its town.
		i := slices.IndexFunc(it.uses, func(u use) bool { return s.isOwnPlace(u) && !u.phrase.Listed })
		if i < 0 || !catalog.IsTown(first.phrase) || !first.townLike() {
			return nil, nil
		}
		return it.uses[i].name, first.name
	}
	for _, u := range it.uses {
		if u.whole && u.phrase != it.Phrases[0] && u.class > plain && (!s.isOwnPlace(u) || u.name.amongHouses && it.Phrases[0].Address) && !u.isHashtag() {
			return it.uses[0].name, u.name
		}
	}
	return nil, nil
}

// findSettings treats as a district's each name that mostly follows a house or a building, and follows unrelated ones.
func (s *sample) findSettings() {
	subjects := map[*name][]*name{}
	for _, it := range s.items {
		if subject, setting := s.settingOf(it); setting != nil {
			subjects[setting] = append(subjects[setting], subject)
		}
	}
	for setting, all := range subjects {
		places := partition(all, func(n *name) *name { return n })
		sortDown(places, func(same []*name) int64 { return int64(len(same)) })
		others := count(all, func(n *name) bool { return !s.shareAWord(n, places[0][0]) })
		if 2*len(all) > len(setting.items) && others > 0 && (s.small() || 4*others >= len(all)) {
			setting.district = true
		}
	}
	for _, n := range s.names {
		n.district = n.district || s.holdsScenes(n)
	}
}

// holdsScenes reports whether n often follows the names of scenes that their pins show to lie apart. It is then their
// town, however many give it alone, and whether or not the lexicon knows what sort of buildings they are.
func (s *sample) holdsScenes(n *name) bool {
	if n.class == plain || len(n.items) < 2*solidPins {
		return false
	}
	users := thin(n.items)
	following := filter(users, func(it *item) bool {
		return it.Kind != 0 && !s.floods(it.Kind) && slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && s.mayBeTown(it, u) })
	})
	subjects := partition(following, func(it *item) *name { return it.uses[0].name })
	sortDown(subjects, func(same []*item) int64 { return int64(len(same)) })
	var commonest *geo.Point
	elsewhere := 0
	for _, same := range subjects {
		subject := same[0].uses[0].name
		if len(same) < solidPins {
			continue
		}
		// At a shelter nobody pins them, but two buildings with different names are two scenes.
		if len(subject.pins) == 0 {
			if s.isBuilding(subject) && !s.shareAWord(subject, subjects[0][0].uses[0].name) {
				elsewhere += len(same)
			}
			continue
		}
		switch at := measure(subject.pins); {
		case at.spreadM > s.sceneM:
		case commonest == nil:
			commonest = &at.centre
		case commonest.Distance(at.centre) > neighbourScenes*s.sceneM:
			elsewhere += len(same)
		}
	}
	return often(elsewhere, len(users))
}

// mayBeTown reports whether u follows the proper name that it begins with, and is of no house or building.
func (s *sample) mayBeTown(it *item, u use) bool {
	return it.uses[0].class > plain && u.whole && u.phrase != it.uses[0].phrase && !s.isOwnPlace(u) && !u.isHashtag()
}

// givenTown returns what a quarter of items give for their town, and most of those that give any. Many towns have a road of one name.
func (s *sample) givenTown(items []*item) *name {
	town := func(it *item) *name {
		if i := slices.IndexFunc(it.uses, func(u use) bool { return u.class > plain && s.mayBeTown(it, u) && !s.isRoad(u.name) }); i >= 0 {
			return it.uses[i].name
		}
		return nil
	}
	giving := filter(items, func(it *item) bool { return town(it) != nil })
	for _, same := range partition(giving, town) {
		if 2*len(same) > len(giving) && 4*len(same) >= len(items) {
			return town(same[0])
		}
	}
	return nil
}

// findLandmarksAmongHouses marks each building that follows the addresses of different houses, as in "17 Oak St, near
// Ibis Church". One address may be the building's own.
func (s *sample) findLandmarksAmongHouses() {
	for _, n := range s.names {
		after := filter(thin(n.items), func(it *item) bool {
			return it.Phrases[0].Address && !isCorner(it.Phrases[0]) && it.Kind != 0 && !s.floods(it.Kind) &&
				slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && !u.phrase.Address && s.isOwnPlace(u) })
		})
		n.amongHouses = slices.ContainsFunc(after, func(it *item) bool { return !s.shareAWord(it.uses[0].name, after[0].uses[0].name) })
	}
}

// shareAWord reports whether two names may be of one place. Houses must have the same number too.
func (s *sample) shareAWord(a, b *name) bool {
	if a == b {
		return true
	}
	if a.items[0].otherHouse(b) {
		return false
	}
	return slices.ContainsFunc(strings.Fields(a.key), func(word string) bool {
		return !s.facilities.In(word) && slices.Contains(strings.Fields(b.key), word)
	})
}

// bySetting divides the items that give one address or building by its town. Those that give none go with the commonest.
func (s *sample) bySetting(items []*item) [][]*item {
	setting := func(it *item) *name {
		subject, n := s.settingOf(it)
		if n == nil || n.amongHouses || s.isRoad(n) || s.kinds.Of(it.Kind).Person() {
			return nil
		}
		// What follows a building with a name of its own may be a nickname, unless it is a known town or several give it.
		isCommon := len(n.items) >= solidPins && !s.namesOneScene(n.key)
		if it.Phrases[0].Address || s.everyTownHas(subject) || s.isTownOf(it, n) || n.agreed != nil || isCommon {
			return n
		}
		return nil
	}
	towns := partition(filter(items, func(it *item) bool { return setting(it) != nil }), setting)
	if len(towns) < 2 {
		return [][]*item{items}
	}
	sortDown(towns, func(town []*item) int64 { return int64(len(town)) })
	towns[0] = append(towns[0], filter(items, func(it *item) bool { return setting(it) == nil })...)
	// Listed places that lie near each other may be a town and one of its quarters.
	var apart [][]*item
	for _, town := range towns {
		near := slices.IndexFunc(apart, func(other []*item) bool { return listedWithin(townM/2, town[0], other[0]) })
		if near < 0 {
			apart = append(apart, town)
		} else {
			apart[near] = append(apart[near], town...)
		}
	}
	return apart
}

// everyTownHas reports whether n says only what sort of building it is, as "City Hall" does.
func (s *sample) everyTownHas(n *name) bool {
	return !slices.ContainsFunc(strings.Fields(n.key), func(word string) bool { return !s.facilities.In(word) })
}

func listedWithin(metres int64, a, b *item) bool {
	return a.Source == feature.Gazetteer && b.Source == feature.Gazetteer && a.Place.Distance(b.Place) <= metres
}

// townOf returns the middle of the town that most of g's reports give with their house or building, if that is known.
func (s *sample) townOf(g *group) *geo.Point {
	members := evenly(g.members(), mostJudged)
	if 2*count(members, func(it *item) bool { return len(it.Phrases) > 1 }) <= len(members) {
		return nil
	}
	for _, same := range partition(members, func(it *item) *name { _, setting := s.settingOf(it); return setting }) {
		_, n := s.settingOf(same[0])
		switch {
		case n == nil || 2*len(same) <= len(members):
		case n.agreed != nil:
			return &n.agreed.Centre
		case s.isTownOf(same[0], n):
			return &same[0].uses[slices.IndexFunc(same[0].uses, func(u use) bool { return u.name == n })].phrase.At
		}
	}
	return nil
}

// inTwoTowns reports whether two groups give their addresses or buildings in different towns. Without pins, those need not be known.
func (s *sample) inTwoTowns(a, b *group) bool {
	if b.size() <= mostJudged {
		if own := s.townOf(b); own != nil && cmp.Or(s.townOf(a), own).Distance(*own) > catalog.AfarM {
			return true
		}
	}
	if len(a.pins)+len(b.pins) > 0 || a.top == nil || a.top != b.top {
		return false
	}
	return len(s.bySetting(a.others)) == 1 && len(s.bySetting(b.others)) == 1 && len(s.bySetting(slices.Concat(a.others, b.others))) > 1
}

// namesArea reports whether n is a road's name, or a town's for a scene at p.
func (s *sample) namesArea(n *name, p geo.Point) bool {
	return s.isRoad(n) && n.items[0].addressFor(n) == nil || s.namesTown(n, p)
}

// oneInArea reports whether a town or a road likely has one trouble of a kind, wherever its pins lie. Either the kind is
// rare, or several people who give no other place each pin it somewhere else: two fires would each have witnesses.
func (s *sample) oneInArea(n *name, kind feature.Kind) bool {
	if s.kinds.Of(kind).Public() {
		return true
	}
	if kind == 0 || s.befallsHomes(kind) {
		return false
	}
	vague := filter(thin(n.pins), func(it *item) bool { return it.Kind == kind && !hasOtherName(it) })
	places := areas(vague, s.sceneCell)
	lone := count(places, func(pins []*item) bool { return len(pins) == 1 })
	return lone >= solidPins && lone > len(places)-lone
}

// befallsHomes reports whether a kind of trouble comes to one household at a time.
func (s *sample) befallsHomes(kind feature.Kind) bool {
	return s.kinds.Of(kind).Household() || s.kinds.Of(kind).Person() || s.ofPeople(kind)
}

// namesTown reports whether n is listed, and may be as large as a town. It may also be a landmark, but only for a scene at its listed place.
func (s *sample) namesTown(n *name, scene geo.Point) bool {
	return slices.ContainsFunc(n.items[0].uses, func(u use) bool {
		return u.name == n && u.whole && catalog.IsTown(u.phrase) && u.phrase.At.Distance(scene) > 2*s.sceneM
	})
}

// isRoad is isStreet, but for the names of districts, rivers and the like.
func (s *sample) isRoad(n *name) bool {
	return s.isStreet(n) && slices.ContainsFunc(strings.Fields(n.key), feature.IsStreetSort)
}

// groupByDistrict groups, kind by kind, the loose items whose only name is a district's. Where a third of that
// kind's reports in the district are placed more exactly, the rest are likelier to be of those events.
func (s *sample) groupByDistrict() (groups []*group) {
	district := func(it *item) *name {
		i := slices.IndexFunc(it.uses, func(u use) bool { return u.whole && u.name.district && u.class > plain && !u.isHashtag() })
		if i < 0 || s.leadName(it) != nil {
			return nil
		}
		return it.uses[i].name
	}
	loose := filter(s.items, func(it *item) bool {
		return it.loose() && !it.pinned && it.Kind != 0 && !s.kinds.Of(it.Kind).Person() && district(it) != nil
	})
	for _, named := range partition(loose, district) {
		n := district(named[0])
		if mayBeTag(n) {
			continue
		}
		for _, town := range areas(named, townCell) {
			for _, items := range partition(town, kindOf) {
				kind := items[0].Kind
				placed := count(n.items, func(it *item) bool {
					return s.akin(kind, it.Kind) && (it.pinned || !it.loose() && it.group.district == nil)
				})
				home := s.soleEventIn(n, kind)
				if home != nil && (2*placed >= len(items) || s.kinds.Of(kind).Public() || s.floods(kind)) && s.confusable(home, items[0]) {
					home.district = n
					for _, it := range items {
						home.addOther(it)
					}
				} else if 2*placed < len(items) {
					g := gatherGroup(items)
					g.top, g.district = n, n
					groups = append(groups, g)
				}
			}
		}
	}
	return remaining(groups)
}

// keepTowns lets each event go by a listed town that is all that several of its reports give. Addresses
// in the town would otherwise show the name to be no event's, and those reports would match nothing.
func (s *sample) keepTowns() {
	for _, g := range s.groups {
		vague := filter(thin(g.others), func(it *item) bool { return !it.pinned && it.Kind == g.kind && !hasOtherName(it) })
		for _, named := range partition(vague, s.leadName) {
			n := s.leadName(named[0])
			if n == nil || g.district != nil || len(named) < solidPins {
				continue
			}
			if slices.ContainsFunc(thin(n.items), func(it *item) bool { return s.isTownOf(it, n) }) {
				g.district = n
			}
		}
	}
}

// isTownOf reports whether it gives a house or a building in the listed town n.
func (s *sample) isTownOf(it *item, n *name) bool {
	_, setting := s.settingOf(it)
	return setting == n && slices.ContainsFunc(it.uses, func(u use) bool { return u.name == n && catalog.IsTown(u.phrase) })
}

// soleEventIn returns the group that holds three quarters of the placed reports of a kind that name the district n, or nil.
func (s *sample) soleEventIn(n *name, kind feature.Kind) *group {
	placed := filter(n.items, func(it *item) bool { return it.Kind == kind && (it.pinned || !it.loose()) })
	for _, same := range partition(placed, func(it *item) *group { return it.group }) {
		if g := same[0].group; !same[0].loose() && g.kind == kind && len(same) >= solidPins && 4*len(same) >= 3*len(placed) {
			return g
		}
	}
	return nil
}

// isSetting reports whether n only says in which town w's house or building is. A flood or the like may cover all that.
func (s *sample) isSetting(w *wording, n *name) bool {
	if w.gives < aBuilding || n == w.top || s.floods(w.kind) {
		return false
	}
	members := thin(w.members())
	return 2*count(members, func(it *item) bool {
		_, setting := s.settingOf(it)
		return setting == n && w.gives == aHouse || s.isTownOf(it, n)
	}) > len(members)
}

// placedByTown reports whether w is a house or a building whose only position is the middle of its listed town, or a landmark near it.
func (s *sample) placedByTown(w *wording) bool {
	if w.gives < aBuilding || len(w.pins) > 0 || w.at == nil || s.floods(w.kind) {
		return false
	}
	return slices.ContainsFunc(thin(w.others), func(it *item) bool {
		_, setting := s.settingOf(it)
		byLandmark := setting != nil && setting.amongHouses
		return len(it.Phrases) > 1 && slices.ContainsFunc(it.Phrases[1:], func(p *feature.Phrase) bool { return (catalog.IsTown(p) || byLandmark) && p.At == *w.at })
	})
}

// mayBeTag reports whether n may be only a tag that a cloudlet's form adds: every report with it has a tag, and some have places of their own.
func mayBeTag(n *name) bool {
	return slices.ContainsFunc(n.items, isPinned) && !slices.ContainsFunc(n.items, func(it *item) bool { return !it.Tagged })
}

func (u use) isHashtag() bool { return strings.HasPrefix(u.phrase.Text, "#") }

// floods reports whether k is a hazard that covers ground, so that houses in one town may share it.
func (s *sample) floods(k feature.Kind) bool { return s.kinds.Of(k).Spreads() && !s.isNeed(k) }
