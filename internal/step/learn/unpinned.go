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

// groupByName groups the loose items that have a name but no precise pin, town by town.
func (s *sample) groupByName() []*group {
	loose := filter(s.items, func(it *item) bool { return it.loose() && !it.pinned })
	s.findDistricts()
	var groups []*group
	for _, named := range partition(loose, s.leadName) {
		lead := s.leadName(named[0])
		if lead == nil {
			continue
		}
		var places [][]*item
		for _, town := range byTown(named) {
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

// sheltered reports whether g has pins, and most lie by their own cloudlets.
func (s *sample) sheltered(g *group) bool {
	pins := thin(g.pins)
	return len(pins) > 0 && 3*count(pins, func(it *item) bool { return catalog.AtShelter(&it.Features, it.Site, s.sceneM) }) >= 2*len(pins)
}
