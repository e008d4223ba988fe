package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// venue is a place where a bundle's event may be.
type venue struct {
	standpoint
	// variance is that of its witnesses about it, and doubt that of the place itself, along each axis.
	variance, doubt int64
	// witnesses counts the precise pins that show it.
	witnesses int
	// odds is its likelihood, and in a bundle its share of that of all venues.
	odds odds
}

// townVariance is that of a place which is known only to be in some town.
const townVariance = 2500 * 2500

// isScene reports whether more than its town is known.
func (v *venue) isScene() bool { return v.doubt < townVariance }

// bellDensity returns that of a point so far, squared, from the middle of a bell with heavy tails, for each square metre.
func bellDensity(squared, variance int64) odds {
	const freedom = 6
	return (freedom/2+1)*lnRatio(freedom*variance, freedom*variance+squared) - ln(variance*44/7)
}

// within reports whether two points are at most so many metres apart, and if so their distance squared. Latitude alone rules most out.
func within(p, q geo.Point, metres int64) (squared int64, isNear bool) {
	if north := int64(p.Lat - q.Lat); max(north, -north) > metres {
		return 0, false
	}
	squared = p.DistanceSquared(q)
	return squared, squared <= square(metres)
}

// blur returns the variance that its pin's stated error adds.
func (st *statement) blur() int64 { return square(int64(st.PrecisionM)) / 2 }

// believed is the density of a pin that surely shows its scene, anywhere else.
const believed = -42 * nat

// wrongPinDensity returns that of its pin, if it has one and that is not at the scene. It is then at the sender's
// shelter, at their home in its town, or at a relative's anywhere.
func (k *linker) wrongPinDensity(st *statement) odds {
	const homeVariance, relativesVariance = 1500 * 1500, 60_000 * 60_000
	switch {
	case !st.hasPin:
		return 0
	case st.anchors || st.Meant || st.pinned && st.SenderAtStake() && (len(st.labels) == 0 || !k.isNoisy):
		return believed
	case st.Site == nil:
		return k.local.wrong + bellDensity(0, townVariance)
	}
	squared := st.Site.DistanceSquared(st.Place)
	elsewhere := lnSum(bellDensity(squared, homeVariance+st.blur()), bellDensity(squared, relativesVariance)-nat/2)
	return lnSum(k.local.wrong+elsewhere, bellDensity(squared, square(k.sceneM*2/3)+st.blur()))
}

// habits are the odds that a sender pins the scene or not, and gives its town or not.
// wrong is the odds that one who does not pin the scene pins some other place.
type habits struct{ pin, noPin, wrong, town, noTown odds }

// measureHabits is given how many of all items have a pin. People give the town from afar, and pin the scene from nearby.
func (k *linker) measureHabits(pins, items int) {
	all, local, afar := 10*(items+1), min(11*pins, 8*items)+1, 4*pins+1
	wrong := max(k.wrongPins, -2*nat)
	k.local = habits{lnRatio(local, all), lnRatio(all-local, all), wrong, lnRatio(3, 20), lnRatio(17, 20)}
	k.afar = habits{lnRatio(afar, all), lnRatio(all-afar, all), wrong, lnRatio(1, 2), lnRatio(1, 2)}
}

func (k *linker) habitsAt(st *statement, at *venue) *habits {
	if st.Site == nil {
		return &k.local
	}
	if _, isNear := within(*st.Site, at.at, 2*townM); isNear {
		return &k.local
	}
	return &k.afar
}

// pinOdds returns the likelihood of its pin as a witness's of a venue, whose ground may be nil, and as anybody else's.
// Those may also live in the venue's town, wherever they write.
func pinOdds(st *statement, at *venue, ground []geo.Point, rates *habits) (witness, other odds) {
	if !st.hasPin {
		return never, rates.noPin
	}
	variance, squared := at.variance+at.doubt+st.blur(), at.at.DistanceSquared(st.Place)
	density, away := bellDensity(squared, variance), squared
	if len(ground) > 0 && squared < square(reachSigmas)*variance {
		for _, p := range ground {
			squared = min(squared, p.DistanceSquared(st.Place))
		}
		density = max(density, bellDensity(squared, variance/4+st.blur())-ln(8))
	}
	if other = st.wrongPin; other > believed {
		other = lnSum(other, rates.wrong-nat+bellDensity(away, townVariance+st.blur()))
	}
	return rates.pin + density, rates.noPin + other
}

func (k *linker) isWitness(st *statement, at *venue, ground []geo.Point) bool {
	witness, other := pinOdds(st, at, ground, k.habitsAt(st, at))
	return witness > other
}

// The odds that a report gives a listed town which is not its event's: one that the event's other reports give, its sender's, or any other.
const repeatedTown, sendersTown, otherTown = -7 * nat / 2, -9 * nat / 2, -9 * nat

// townOdds returns the likelihood of the town that it gives, or of its giving none.
func (k *linker) townOdds(st *statement, at *venue, rates *habits) odds {
	if st.town == nil {
		return rates.noTown
	}
	best := otherTown
	if st.givesOwnTown {
		best = sendersTown
	}
	for _, town := range st.town.listed {
		if squared, isNear := within(town.at, at.at, 5*town.reachM()); isNear {
			best = max(best, rates.town+min(3*lnRatio(square(town.reachM()), squared), 0))
		}
	}
	return best
}

// listingOdds returns the likelihood that the gazetteer has a label where it does, against that of a label which it
// lacks. It also returns the listing that is at the venue, or nil.
func listingOdds(l *label, at *venue) (total odds, there *listing) {
	total = -ln(2) // It may have only the namesakes.
	for i, place := range l.listed {
		if squared, isNear := within(place.at, at.at, 2*townM); isNear {
			inTown := bellDensity(squared, at.variance+at.doubt+place.variance()) - bellDensity(0, townVariance)
			fit := inTown + min(at.zone.distant-at.zone.local, 6*nat) - ln(2*len(l.listed))
			if total = lnSum(total, fit); fit > 0 && inTown > 0 {
				there = &l.listed[i]
			}
		}
	}
	return total, there
}

// placeOdds returns the likelihood of some statements' cloudlets, pins, towns and listed places, at a venue of home's.
func (k *linker) placeOdds(home *bundle, at *venue, few []*statement, without *statement) odds {
	total, own := k.zoneOdds(home, &at.standpoint, few, without), 0
	if without != nil {
		own = 1
	}
	for i, st := range few {
		rates := k.habitsAt(st, at)
		town := k.townOdds(st, at, rates)
		if st.town != nil && k.isNoisy && (home.towns.of(st.town) > own || slices.ContainsFunc(few[:i], func(earlier *statement) bool { return earlier.town == st.town })) {
			town = max(town, repeatedTown)
		}
		total += town + lnSum(pinOdds(st, at, home.ground, rates))
		for _, l := range st.labels {
			if l.listed != nil && home.labels.of(l) == own && usesOf(l, few[:i]) == 0 {
				listed, _ := listingOdds(l, at)
				total += listed
			}
		}
	}
	return total
}

// sizesOf returns how widely the witnesses of a kind of trouble may stand, each with its odds: at a scene, along a street or over a quarter.
func (k *linker) sizesOf(kind feature.Kind) [3]venue {
	costs := [3]odds{0, 3 * nat, 4 * nat}
	if k.kinds.Of(kind).Spreads() {
		costs = [3]odds{nat / 2, 3 * nat / 2, 2 * nat}
	}
	var sizes [3]venue
	for i, spreadM := range [3]int64{k.sceneM * 2 / 5, k.sceneM * 3 / 2, 4 * k.sceneM} {
		sizes[i] = venue{variance: square(spreadM), odds: -costs[i]}
	}
	return sizes
}

// venuesOf returns the places where the event of a few statements may be, each with its likelihood.
func (k *linker) venuesOf(few []*statement, kind feature.Kind) []venue {
	scenes, towns := k.pointsOf(few)
	sizes := k.sizesOf(kind)
	all := make([]venue, 0, len(sizes)*len(scenes)+len(towns))
	for _, size := range sizes {
		first := len(all)
		for _, p := range scenes {
			at := size
			if at.standpoint = p; !slices.ContainsFunc(all[first:], func(tried venue) bool { return tried.at.DistanceSquared(p.at) <= 4*size.variance }) && k.fit(&at, few) {
				all = append(all, at)
			}
		}
	}
	for _, p := range towns {
		at := venue{standpoint: p, variance: sizes[0].variance, doubt: townVariance}
		at.odds = at.troubles() + k.placeOdds(&noBundle, &at, few, nil)
		all = append(all, at)
	}
	return all
}

// pointsOf returns the scenes that a few statements pin or name, and the towns that they give or were sent in.
func (k *linker) pointsOf(few []*statement) (scenes, towns []standpoint) {
	isNear := func(list []standpoint, p geo.Point, metres int64) bool {
		return slices.ContainsFunc(list, func(q standpoint) bool { _, near := within(p, q.at, metres); return near })
	}
	for i, st := range few {
		if st.hasPin && !isNear(scenes, st.Place, k.sceneM) {
			scenes = append(scenes, k.zones.standpoint(st.Place))
		}
		if st.from != nil && !isNear(towns, st.from.at, zoneM) {
			towns = append(towns, st.from.standpoint)
		}
		if st.town == nil || slices.ContainsFunc(few[:i], func(earlier *statement) bool { return earlier.town == st.town }) {
			continue
		}
		before := towns
		for _, town := range st.town.listed {
			if !isNear(before, town.at, zoneM) {
				towns = append(towns, town.standpoint)
			}
		}
	}
	if len(towns)+len(scenes) == 0 && k.isNoisy {
		towns = append(towns, k.zones.anywhere())
	}
	for i, st := range few {
		for _, l := range st.labels {
			if usesOf(l, few[:i]) > 0 {
				continue
			}
			for _, place := range l.listed {
				if (len(l.listed) <= solidPins || isNear(towns, place.at, 2*townM)) && !isNear(scenes, place.at, k.sceneM) {
					scenes = append(scenes, place.standpoint)
				}
			}
		}
	}
	return scenes, towns
}

// fit moves a venue to the middle of what shows it, and adds its likelihood. It reports whether anything shows it.
func (k *linker) fit(at *venue, few []*statement) bool {
	const one = 1 << 16
	var east, north, weights int64
	add := func(p geo.Point, blur int64) {
		x, y := at.at.Offset(p)
		weight := one*at.variance/(at.variance+blur) + 1
		east, north, weights = east+weight*x, north+weight*y, weights+weight
	}
	rough := *at
	rough.doubt = at.variance
	for i, st := range few {
		if st.hasPin && k.isWitness(st, &rough, nil) {
			if add(st.Place, st.blur()); st.pinned {
				at.witnesses++
			}
		}
		for _, l := range st.labels {
			if l.listed == nil || usesOf(l, few[:i]) > 0 {
				continue
			}
			if _, there := listingOdds(l, &rough); there != nil {
				add(there.at, there.variance())
			}
		}
	}
	if weights == 0 {
		return false
	}
	at.at = at.at.Move(east/weights, north/weights)
	doubt := min(at.variance*one/weights+1, townVariance)
	at.odds += at.troubles() + k.placeOdds(&noBundle, at, few, nil) + lnRatio(doubt, townVariance)
	at.doubt = doubt
	return true
}

func likelihoodOf(venues []venue) odds {
	total := never
	for _, at := range venues {
		total = lnSum(total, at.odds)
	}
	return total
}

// likeliest returns those of some venues that have a fair chance, each with its share of the whole.
func likeliest(venues []venue) []venue {
	const most, faint = 16, -9 * nat / 2
	total := likelihoodOf(venues)
	venues = slices.DeleteFunc(venues, func(at venue) bool { return at.odds < total+faint })
	for i := range venues {
		venues[i].odds -= total
	}
	slices.SortStableFunc(venues, func(a, b venue) int { return cmp.Compare(b.odds, a.odds) })
	return venues[:min(len(venues), most)]
}
