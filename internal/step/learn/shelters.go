package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// "The shelter is on fire", with no pin, is read as at its cloudlet. But a cloudlet may stand in a town hall, and the shelter
// across town. Witnesses who say the same, and pin another place, show that.

func isAtPresumedShelter(it *item) bool {
	return it.pinned && it.Wording == feature.AtPresumedShelter && it.Site != nil && *it.Site == it.Place
}

// witnessesShelter reports whether it pins a trouble of "the shelter", or of a place that is called one.
func witnessesShelter(it *item) bool {
	isCalledOne := len(it.Phrases) > 0 && slices.Contains(strings.Fields(it.Phrases[0].Names[0]), "shelter")
	return it.Wording == feature.OfTheShelter || isCalledOne && !isAtPresumedShelter(it)
}

// findShelters gives the reports that only presume their shelter to the one in town that witnesses have pinned, unless somebody
// at the cloudlet itself tells of that trouble.
func (s *sample) findShelters() {
	for _, presumed := range partition(filter(s.items, isAtPresumedShelter), func(it *item) kindAtSite { return kindAtSite{it.Kind, it.Place} }) {
		crowd := &siteCrowd{kindAtSite: kindAtSite{presumed[0].Kind, presumed[0].Place}, items: presumed, bare: presumed, marginM: s.sceneM}
		isThere := func(it *item) bool {
			isPlaced := it.pinned && !isAtPresumedShelter(it) || it.Source == feature.Site
			return it.Kind == crowd.kind && isPlaced && it.Place.Distance(crowd.site) <= s.sceneM
		}
		shelters := filter(s.groups, func(g *group) bool { return g.kind == crowd.kind && s.isShelterOf(g, crowd.site, len(presumed)) })
		if len(shelters) != 1 || count(s.items, isThere) >= min(solidPins, len(presumed)) {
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

// isShelterOf reports whether g is a shelter in a cloudlet's town, with too many witnesses to be a family that has heard of so many reports' trouble.
func (s *sample) isShelterOf(g *group, site geo.Point, reports int) bool {
	senders, _ := votes(filter(g.pins, witnessesShelter))
	if senders < solidPins || senders < cutPins && heavyPart*senders < reports || s.coversGround(g) {
		return false
	}
	away := g.extent().centre.Distance(site)
	return away > s.sceneM && away <= catalog.AfarM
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
