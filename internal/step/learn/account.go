package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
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
	// A kind is misread so seldom as a related one, as a guess at any one other, and as any one other for sure.
	readAsRelated, readAsNone, guessedWrong, readWrong = -2 * nat, -2 * nat, -9 * nat / 2, -7 * nat
	// toldElsewhere is the odds that a report comes to the cloudlets of any one other town.
	toldElsewhere = -4 * nat
	// listedElsewhere is the odds that a listed name means another place.
	listedElsewhere = -4 * nat
	// ownName is the odds against two events having one name, if no third piece has it.
	ownName = 7 * nat
	// unheardOf is more than any names can make up for.
	unheardOf = -24 * nat
)

// accountOf returns that of a piece's items.
func (s *sample) accountOf(p *piece) account {
	items, kind := p.items, p.kind
	best := s.toldAt(items, *cmp.Or(middleSite(items), &geo.Point{}), 0)
	placed := filter(items, showsPlace)
	for _, size := range s.sizesOf(p) {
		var tried []geo.Point
		for _, it := range placed {
			if slices.ContainsFunc(tried, func(p geo.Point) bool { return p.Distance(it.Place) <= 2*size.spreadM }) {
				continue
			}
			tried = append(tried, it.Place)
			a := s.toldAt(items, s.middleNear(placed, account{at: it.Place, spreadM: size.spreadM * 3 / 2}), size.spreadM)
			if a.odds += size.odds; a.odds > best.odds {
				best = a
			}
		}
	}
	best.odds += s.readingOdds(items, kind) + s.namingOdds(items, kind)
	return best
}

// sizesOf returns how widely p's witnesses may stand, each with its odds: at a scene, along a street or over a quarter.
func (s *sample) sizesOf(p *piece) []account {
	sceneM := s.sceneM * 2 / 5
	if !s.kinds.Of(p.kind).Spreads() && !slices.ContainsFunc(p.groups, s.wide) {
		return []account{{spreadM: sceneM}}
	}
	return []account{{odds: -nat / 2, spreadM: sceneM}, {odds: -2 * nat, spreadM: s.sceneM * 3 / 2}, {odds: -nat, spreadM: 4 * s.sceneM}}
}

func showsPlace(it *item) bool { return it.Source == feature.Pin || it.Source == feature.Gazetteer }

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
	case it.Source == feature.Gazetteer:
		return listedElsewhere
	case it.pinned && !it.drawn && (it.SenderAtStake() || it.lead != nil && it.lead.namesakes): // Who is in danger pins their own scene.
		return unheardOf
	case it.Site != nil && !it.sentNear(it.Place):
		return s.wrongPins - 2*nat
	case catalog.AtShelter(&it.Features, it.Site, s.sceneM):
		return s.wrongPins + 2*nat
	}
	return s.wrongPins
}

func (s *sample) witnesses(a account, it *item) bool { return a.witnessing(it) > s.straying(it) }

// middleNear returns the mean place of the items that show a's scene.
func (s *sample) middleNear(placed []*item, a account) geo.Point {
	var east, north, total int64
	for _, it := range placed {
		if s.witnesses(a, it) {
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
			a.odds += toldElsewhere
		}
		if !showsPlace(it) || slices.Contains(listed, it.Place) {
			continue
		}
		if !it.pinned { // A listed place, or a mast's, says no more for being given twice.
			listed = append(listed, it.Place)
		}
		there, elsewhere := a.witnessing(it), s.straying(it)
		if a.odds += max(there, elsewhere); there > elsewhere {
			sharpness += square(townRadiusM) / (2 * a.variance(it))
		}
	}
	a.odds -= ln(sharpness)
	return a
}

func (s *sample) readingOdds(items []*item, kind feature.Kind) (total odds) {
	var related [rules.MaxKinds + 1]int
	for _, it := range items {
		switch {
		case it.Kind == kind:
		case it.Kind == 0:
			total += readAsNone
		case s.akin(kind, it.Kind) || it.Kinds.Has(kind):
			related[it.Kind]++
			total += readAsRelated / int64(min(related[it.Kind], 2))
		case it.Guessed:
			total += guessedWrong
		default:
			total += readWrong
		}
	}
	return total
}

// namingOdds is as in model.go, for all of the items' proper names.
func (s *sample) namingOdds(items []*item, kind feature.Kind) (total odds) {
	var used []*name
	for _, it := range items {
		used = append(used, s.placeNames(it, kind)...)
	}
	names := partition(used, func(n *name) *name { return n })
	for _, same := range names {
		if n := len(same); n > 1 {
			total += lnGamma(2*n-1) - lnGamma(1) + int64(n-1)*(ownName-2*ln(same[0].pieces-1))
		}
	}
	return total + naming(len(used), len(names))
}

// placeNames returns those of an item's names that one event of a kind may have to itself.
func (s *sample) placeNames(it *item, kind feature.Kind) (names []*name) {
	for _, u := range it.uses {
		n := u.name
		switch {
		case !u.whole, u.mention, n.class == plain, n.district, n.amongHouses:
		case s.kinds.Of(kind).Person() && n.class < landmark && !n.several():
		case u.townLike() && catalog.IsTown(u.phrase), s.befallsHomes(kind) && !u.phrase.Address && (s.isStreet(n) || it.InTown):
		default:
			names = append(names, n)
		}
	}
	return names
}
