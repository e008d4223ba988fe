package learn

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// townM is the side of the cells that chain cloudlets into one town.
const townM = 8000

func townCell(it *item) cell {
	if it.Site == nil {
		return cell{}
	}
	return cellOf(*it.Site, townM)
}

// middleSite returns the median of the items' sites, or nil if they have none.
func middleSite(items []*item) *geo.Point {
	items = thin(filter(items, func(it *item) bool { return it.Site != nil }))
	if len(items) == 0 {
		return nil
	}
	return new(median(items, func(it *item) geo.Point { return *it.Site }))
}

// groupByName groups the loose items that have a name but no precise pin, town by town unless people have fled.
func (s *sample) groupByName() []*group {
	loose := filter(s.items, func(it *item) bool { return it.loose() && !it.pinned })
	s.findDistricts()
	fled := s.fled()
	var groups []*group
	for _, named := range partition(loose, s.leadName) {
		lead := s.leadName(named[0])
		if lead == nil {
			continue
		}
		towns := [][]*item{named}
		if !fled {
			towns = byTown(named)
		}
		var places [][]*item
		for _, town := range towns {
			places = append(places, s.bySetting(town)...)
		}
		for _, town := range places {
			for _, items := range partition(town, kindOf) {
				g := &group{kind: items[0].Kind, top: lead}
				for _, it := range items {
					g.addOther(it)
				}
				groups = append(groups, g)
			}
		}
	}
	// A name that is often pinned, and made no event there, makes none without pins either.
	return remaining(filter(groups, func(g *group) bool {
		pins := filter(thin(g.top.pins), func(it *item) bool { return s.akin(it.Kind, g.kind) && it.loose() })
		return len(pins) < 2 || 4*len(pins) < g.size()
	}))
}

// byTown divides items by their cloudlets' towns. Those without a site go with the commonest.
func byTown(items []*item) [][]*item {
	unsited := filter(items, func(it *item) bool { return it.Site == nil })
	if len(unsited) == len(items) {
		return [][]*item{items}
	}
	towns := areas(filter(items, func(it *item) bool { return it.Site != nil }), townCell)
	commonest := 0
	for i, town := range towns {
		if len(town) > len(towns[commonest]) {
			commonest = i
		}
	}
	towns[commonest] = slices.Concat(towns[commonest], unsited)
	return towns
}

// findDistricts marks the names without pins that one town uses of many kinds of event.
func (s *sample) findDistricts() {
	const fewest = 8
	for _, n := range s.names {
		if !n.district && len(n.items) >= fewest && len(n.pins) < solidPins {
			n.district = slices.ContainsFunc(areas(n.items, townCell), func(town []*item) bool {
				return 4*len(town) >= len(n.items) && s.unrelatedKinds(town) && 2*count(town, hasOtherName) >= len(town)
			})
		}
	}
}

func hasOtherName(it *item) bool {
	return count(it.uses, func(u use) bool { return u.whole && u.name.class > plain }) > 1
}

// leadName returns the name that best says what an item is about, or nil.
func (s *sample) leadName(it *item) *name {
	var lead *name
	best := 0
	for _, u := range it.uses {
		if !u.whole || u.name.district || u.name.class == plain || it.Kind == 0 && !u.name.isCode() && !it.tellsWhat() {
			continue
		}
		if s.kinds.Of(it.Kind).Person() && u.name.class < landmark && !u.name.several() {
			continue // many people have one first name
		}
		rank := 1 + int(u.name.class)
		if u.townLike() {
			rank = 1
		}
		if subject, _ := s.settingOf(it); subject == u.name {
			return subject
		}
		if rank > best || rank == best && u.name.index < lead.index {
			lead, best = u.name, rank
		}
	}
	return lead
}

// isCode reports whether n is a label such as "case-12", which makes an event of
// reports with no known kind. Other names that they share are chatter's, and so is
// a numbered hashtag that goes with known kinds too.
func (n *name) isCode() bool {
	return strings.ContainsAny(n.key, "0123456789") && !slices.ContainsFunc(thin(n.items), func(it *item) bool { return it.Kind != 0 })
}

// tellsWhat reports whether it has a tag, and a word that the lexicon lacks beside its names.
func (it *item) tellsWhat() bool {
	return it.Tagged && slices.ContainsFunc(it.uses, func(u use) bool { return u.whole && u.name.class == plain })
}

// townLike reports whether u is of a listed place that is not a sort of facility.
func (u use) townLike() bool { return u.phrase.Listed && len(u.phrase.Names) == 1 }

// listedPlace returns an item that the gazetteer places where most of g's are, or nil.
func listedPlace(g *group) *item {
	listed := filter(g.others, func(it *item) bool {
		return it.Source == feature.Gazetteer && slices.ContainsFunc(it.uses, func(u use) bool { return (u.phrase.Listed || u.phrase.Address) && !u.name.district })
	})
	for _, same := range partition(listed, func(it *item) geo.Point { return it.Place }) {
		if 2*len(same) > len(listed) && 4*len(same) >= g.size() {
			return same[0]
		}
	}
	return nil
}

// sendHome joins each group that is mostly told of from afar to the event whose name it uses,
// if its few pins are only where people have fled to.
func (s *sample) sendHome() {
	for _, g := range slices.Backward(s.groups) {
		if home := s.homeOf(g); home != nil {
			for _, it := range g.members() {
				home.addOther(it)
			}
			*g = group{}
		}
	}
	s.groups = remaining(s.groups)
}

// homeOf returns the group that has the most pins with a name that g's reports often use,
// unless g has pins enough to be a namesake.
func (s *sample) homeOf(g *group) (home *group) {
	if 2*len(g.pins) >= g.size() {
		return nil
	}
	members, most, sheltered := thin(g.members()), 0, s.sheltered(g)
	for _, t := range tallyNames(members) {
		if t.name.district || t.townLike || 10*t.whole < len(members) {
			continue
		}
		for _, pins := range partition(t.name.pins, func(it *item) *group { return it.group }) {
			h := pins[0].group
			// A landmark may have namesakes, but any other word must be mostly one event's.
			common := t.name.class < landmark && 2*len(pins) <= len(t.name.pins)-g.localNames[t.name]
			if pins[0].loose() || h == g || common || len(pins) <= most || len(h.pins) < 2 || 8*len(pins) < len(h.pins) || !s.akin(h.kind, g.kind) || s.sheltered(h) {
				continue
			}
			if evacuated := 3*len(h.pins) < h.size(); sheltered || evacuated && len(h.pins) > 2*len(g.pins) && !s.isOwnScene(g, h) {
				home, most = h, len(pins)
			}
		}
	}
	return home
}

// isOwnScene reports whether several pins place g at one scene, and many of its reports give a proper name that h's pins never do.
func (s *sample) isOwnScene(g, h *group) bool {
	members := thin(g.members())
	return len(g.pins) >= solidPins && !s.wide(g) && slices.ContainsFunc(tallyNames(members), func(t *tally) bool {
		return t.name.class > plain && 4*t.whole >= len(members) && g.localNames[t.name] > 0 && h.localNames[t.name] == 0
	})
}

// sheltered reports whether g has pins, and most lie by their own cloudlets.
func (s *sample) sheltered(g *group) bool {
	pins := thin(g.pins)
	return len(pins) > 0 && 3*count(pins, func(it *item) bool { return catalog.AtShelter(&it.Features, it.Site, s.sceneM) }) >= 2*len(pins)
}

// fled reports whether most people tell of an event from another town, as after an evacuation.
func (s *sample) fled() bool {
	far, near := 0, 0
	for _, g := range s.groups[:min(len(s.groups), s.rules.Settings.K)] {
		if g.localNames[g.top] < 2 || 2*g.localNames[g.top] <= len(g.top.pins) {
			continue
		}
		for _, it := range thin(g.top.items) {
			if it.Site != nil && it.Site.Distance(g.extent().centre) > townM {
				far++
			} else {
				near++
			}
		}
	}
	return far >= sureItems && far > near
}
