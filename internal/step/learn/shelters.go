package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// "The shelter is on fire", with no pin, is read as at its cloudlet. But a cloudlet may stand in a town hall, and the shelter
// across town. Witnesses who say the same, and pin another place, show that.

func isAtPresumedShelter(it *item) bool {
	return it.pinned && it.Wording == feature.AtPresumedShelter && it.Site != nil && *it.Site == it.Place
}

// findShelters gives the reports that only presume their shelter to the one in town that witnesses have pinned, unless somebody
// at the cloudlet itself tells of that trouble, or is caught in it.
func (s *sample) findShelters() {
	for _, presumed := range partition(filter(s.items, isAtPresumedShelter), func(it *item) kindAtSite { return kindAtSite{it.Kind, it.Place} }) {
		crowd := &siteCrowd{kindAtSite: kindAtSite{presumed[0].Kind, presumed[0].Place}, items: presumed, bare: presumed, marginM: s.sceneM}
		isThere := func(it *item) bool {
			isPlaced := it.pinned && (!isAtPresumedShelter(it) || it.SenderAtStake()) || it.Source == feature.Site
			return it.Kind == crowd.kind && isPlaced && it.Place.Distance(crowd.site) <= s.sceneM
		}
		shelters := filter(s.groups, func(g *group) bool { return g.kind == crowd.kind && s.isShelterOf(g, crowd) })
		if len(shelters) != 1 || slices.ContainsFunc(s.items, isThere) {
			continue
		}
		for _, same := range partition(presumed, groupOf) {
			g := same[0].group
			for _, it := range same {
				it.group, it.bySite = nil, crowd
			}
			g.shed()
		}
		shelters[0].addBare(presumed)
		s.groups = remaining(s.groups)
	}
}

// isShelterOf reports whether g is what a crowd means by "the shelter": witnesses say so at the same cloudlet and at the
// same time. They are more than a family, and at least as many as the crowd.
func (s *sample) isShelterOf(g *group, crowd *siteCrowd) bool {
	witnesses := filter(g.pins, func(it *item) bool {
		return it.Wording == feature.OfTheShelter && it.Site != nil && *it.Site == crowd.site
	})
	if senders, _ := votes(witnesses); senders <= mostInAHome || senders < len(crowd.bare) || s.coversGround(g) {
		return false
	}
	away := g.extent().centre.Distance(crowd.site)
	return away > s.sceneM && away <= catalog.AfarM && !s.fellSilent(witnesses, crowd.bare)
}

// toldPlaces holds, for each cloudlet's site, the places that some of its reports give.
type toldPlaces map[geo.Point][]geo.Point

func placesToldOf(items []*item) toldPlaces {
	const most = 64
	told := toldPlaces{}
	for _, it := range items {
		if sent := cmp.Or(it.asSent, it.Evidence); sent.Site != nil && (sent.Source == feature.Pin || sent.Source == feature.Gazetteer) {
			told[*sent.Site] = append(told[*sent.Site], sent.Place)
		}
	}
	for site, places := range told {
		told[site] = evenly(places, most)
	}
	return told
}

// shelters reports whether the people at a cloudlet come from the town of some ground: a fair part of the places that they give are there.
func (t toldPlaces) shelters(site geo.Point, ground catalog.Disc) bool {
	there := count(t[site], func(p geo.Point) bool { return ground.Holds(p, catalog.AfarM/2) })
	return there >= solidPins && fairPart*there >= len(t[site])
}
