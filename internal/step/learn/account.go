package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// The mixture (model.go) sees only precise pins, and believes them all. An event of five reports may have
// two such pins, and one of them wrong. So a few reports are judged by all that they say: their kinds, their
// names, their cloudlets, and positions of any precision, each of which may be only where its sender stood.

// account is the likeliest story of some reports, if they are all of one event.
type account struct {
	// odds is its likelihood, with places measured against one anywhere in town.
	odds odds
	// at is its scene, and spreadM the deviation of its witnesses. That is zero if no report shows the scene.
	at      geo.Point
	spreadM int64
}

const (
	// townRadiusM is how far a town's people live from its middle.
	townRadiusM = townM / 2
	// listedElsewhere is the odds that a listed name means another place.
	listedElsewhere = -4 * nat
	// unheardOf is more than any names can make up for.
	unheardOf = -24 * nat
)

// accountOf returns that of some items of a kind. wideM, unless zero, is how widely they are known to lie.
func (s *sample) accountOf(items []*item, kind feature.Kind, wideM int64) account {
	best := account{odds: never}
	var placedRoom [2 * mostJudged]*item
	var triedRoom [2 * mostJudged]geo.Point
	placed, tried := placedRoom[:0], triedRoom[:0]
	isNew := func(p geo.Point, withinM int64) bool {
		if slices.ContainsFunc(tried, func(q geo.Point) bool { return p.DistanceSquared(q) <= square(withinM) }) {
			return false
		}
		tried = append(tried, p)
		return true
	}
	for _, it := range items {
		if showsPlace(it) {
			placed = append(placed, it)
		}
		if town := *cmp.Or(it.town, it.Site, &it.Place); isNew(town, townM) {
			if a := s.toldAt(items, town, 0); a.odds > best.odds {
				best = a
			}
		}
	}
	for _, size := range s.sizesOf(kind, wideM) {
		if size.odds == never {
			break
		}
		tried = tried[:0]
		for _, it := range placed {
			if !isNew(it.Place, 2*size.spreadM) {
				continue
			}
			a := s.toldAt(items, s.middleNear(placed, account{at: it.Place, spreadM: size.spreadM * 3 / 2}), size.spreadM)
			if a.odds += size.odds; a.odds > best.odds {
				best = a
			}
		}
	}
	return best
}

// sizesOf returns how widely an event's witnesses may stand, each with its odds: at a scene, along a street or over a quarter.
func (s *sample) sizesOf(kind feature.Kind, wideM int64) [3]account {
	sceneM, streetM, quarterM := max(s.noiseM*5/6, s.sceneM*3/10), s.sceneM*3/2, max(wideM, 4*s.sceneM)
	switch {
	case s.kinds.Of(kind).Spreads() || wideM > 0:
		return [3]account{{odds: -nat / 2, spreadM: sceneM}, {odds: -5 * nat / 2, spreadM: streetM}, {odds: -6 * nat / 5, spreadM: quarterM}}
	case s.busy && !s.befallsHomes(kind):
		return [3]account{{spreadM: sceneM}, {odds: -9 * nat / 2, spreadM: streetM}, {odds: -7 * nat / 2, spreadM: quarterM}}
	}
	return [3]account{{spreadM: sceneM}, {odds: never}}
}

func showsPlace(it *item) bool {
	return it.Source == feature.Pin && !it.piled || it.Source == feature.Gazetteer
}

// variance is that of an item's place about a's scene, along each axis.
func (a account) variance(it *item) int64 {
	return square(a.spreadM) + square(int64(it.PrecisionM))/2 + 1
}

// witnessing returns the odds of an item's place if it shows a's scene.
func (a account) witnessing(it *item) odds {
	const freedom = 12
	variance := a.variance(it)
	if a.spreadM == 0 || a.at.DistanceSquared(it.Place) > square(reachSigmas)*variance {
		return never
	}
	return min(lnRatio(square(townRadiusM), 2*variance), 12*nat) + (freedom/2+1)*lnRatio(freedom*variance, freedom*variance+a.at.DistanceSquared(it.Place))
}

// straying returns the odds of an item's place if it does not show the scene. A listed place is then a namesake.
func (s *sample) straying(it *item) odds {
	switch {
	case int64(it.PrecisionM) > townRadiusM:
		return 0
	case givesOnlyTown(it):
		return -nat / 2
	case it.Source == feature.Gazetteer:
		return listedElsewhere
	case it.pinned && !it.drawn && s.pinsOwnScene(it):
		return unheardOf
	case it.Site != nil && !it.sentNear(it.Place):
		return s.wrongPins - 2*nat
	case catalog.AtShelter(&it.Features, it.Site, s.sceneM):
		return s.wrongPins + 2*nat
	}
	return s.wrongPins
}

func (a account) hasWitness(it *item) bool { return a.witnessing(it) > it.straying }

// middleNear returns the mean place of the items that show a's scene.
func (s *sample) middleNear(placed []*item, a account) geo.Point {
	var east, north, total int64
	for _, it := range placed {
		if a.hasWitness(it) {
			x, y := a.at.Offset(it.Place)
			weight := 1024*square(a.spreadM)/a.variance(it) + 1
			east, north, total = east+weight*x, north+weight*y, total+weight
		}
	}
	return a.at.Move(east/max(total, 1), north/max(total, 1))
}

// toldAt returns the account of items' places and cloudlets, given their scene.
func (s *sample) toldAt(items []*item, at geo.Point, spreadM int64) account {
	a := account{at: at, spreadM: spreadM}
	var listed []geo.Point
	var sharpness int64 // how many times better than the town alone the scene is known
	for _, it := range items {
		if it.Site != nil && !it.sentNear(at) {
			a.odds += it.afar
		}
		if it.town != nil && it.town.DistanceSquared(at) > square(catalog.AfarM) {
			a.odds += listedElsewhere
		}
		if !showsPlace(it) || slices.Contains(listed, it.Place) {
			continue
		}
		if !it.pinned { // A listed place, or a mast's, says no more for being given twice.
			listed = append(listed, it.Place)
		}
		there, elsewhere := a.witnessing(it), it.straying
		if a.odds += max(there, elsewhere); there > elsewhere {
			sharpness += square(townRadiusM) / (2 * a.variance(it))
		}
	}
	a.odds -= ln(sharpness)
	return a
}

// givesOnlyTown reports whether an item's place is the middle of the town that it names.
func givesOnlyTown(it *item) bool { return it.town != nil && *it.town == it.Place }

// pinsOwnScene reports whether an item's sender is in danger, or tells of one house in a town, or of one of several namesakes.
func (s *sample) pinsOwnScene(it *item) bool {
	return it.SenderAtStake() || it.InTown && !s.kinds.Of(it.Kind).Public() || it.lead != nil && it.lead.namesakes
}
