package catalog

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// CoversGround reports whether a shape is wider than any one scene.
func CoversGround(shape []Disc, sceneM int64) bool {
	const wideScenes = 4
	return len(shape) > 0 && Outline(shape).RadiusM > wideScenes*sceneM
}

// Part returns the part of a merged event that a report belongs to, or nil, and whether that is wider than any one scene.
// It is given the report's event.
func (m *Matcher) Part(f *feature.Features, site *geo.Point, event int) (_ *ViewEvent, coversGround bool) {
	entry := event
	if len(m.events[event].Parts) > 0 || len(m.closings) > 0 {
		entry = m.entry(f, site)
	}
	if entry < 0 {
		return nil, false
	}
	return &m.events[entry], m.wide[entry]
}

// blur is how far outside a disc a precise pin's stated error may put it.
func (m *Matcher) blur(f *feature.Features) int64 { return min(int64(f.PrecisionM), m.sceneM) }

// placeClue returns what f's place says of an event, and whether it is at or beside it.
// Only a report that names the event can be its own from outside its shape.
func (m *Matcher) placeClue(event int32, f *feature.Features, named bool) (_ clue, there bool) {
	shape, precise := m.events[event].Shape, Precise(f, m.sceneM)
	if f.Source != feature.Pin && f.Source != feature.Gazetteer {
		return clue{}, false
	}
	best, blur := clue{odds: unsuitable}, m.blur(f)
	for _, d := range shape {
		squared := d.Centre.DistanceSquared(f.Place)
		// A disc allows for the usual error of a pin, and a worse one adds its square.
		within := func(r int64) bool { return squared <= min(r*r+3*blur*blur, (r+blur)*(r+blur)) }
		inside := precise && within(d.RadiusM)
		if beside := d.RadiusM + 2*m.sceneM + 2*int64(f.PrecisionM); !inside && (!named || squared > beside*beside) {
			continue
		}
		spread := d.RadiusM*d.RadiusM + 1
		if !precise {
			spread += 4 * int64(f.PrecisionM) * int64(f.PrecisionM)
		}
		there, best.odds = true, max(best.odds, m.bell(squared, spread, len(shape)))
		switch {
		case !inside:
			best.grounds = max(best.grounds, besideShape)
		case m.wide[event]:
			best.grounds = onGround
		case !named && !within(max(d.RadiusM*3/5, m.sceneM)) && m.namesLandmark(f):
			// It is at the edge, and says that it is somewhere else.
		default:
			best.grounds = inScene
		}
	}
	switch {
	case there && f.Source == feature.Gazetteer:
		best.odds = min(best.odds, listedPlace)
		return best, true
	case there:
		return best, true
	case precise:
		return pinElsewhere, false
	case len(shape) == 0:
		return clue{}, false
	}
	return roughlyElsewhere, false
}

// bell returns the odds of a pin so far, squared, from the centre of one of so many discs, whose
// radius squared is spread, against those of a pin anywhere in town. So a small disc wins its own ground inside a large one.
func (m *Matcher) bell(squared, spread int64, discs int) int64 {
	const townScenes, atEdge = 80, 7 * bit
	peak := lg(townScenes*townScenes*m.sceneM*m.sceneM) - lg(spread) - lg(int64(discs))
	return max(max(peak, atEdge/2)-atEdge*squared/spread, pinElsewhere.odds+2*bit)
}

// siteClue returns what f's cloudlet says of e: it tells a name's two towns apart.
func (m *Matcher) siteClue(e *ViewEvent, f *feature.Features, site *geo.Point, there bool, h hit) clue {
	if site == nil && f.Source == feature.Pin {
		site = &f.Place // then only a pin can tell one town from another
	}
	if site == nil || there && Precise(f, m.sceneM) {
		return clue{}
	}
	const anyKm = 100
	away, reach := distanceTo(e, *site), 1000*cmp.Or(e.Reach.Km, anyKm)
	toTown, namesTown := distanceToNamedTown(e, f, h.onlyPhrase())
	weakName := h.grounds > 0 && h.grounds <= recurring
	outOfReach := e.Reach.Km > 0 && away > reach || e.Reach.Local && weakName && away > AfarM
	ofThirdTown := namesTown && toTown > NearbyM && !namesTownAt(f, *site)
	if !there && (ofThirdTown || outOfReach && toTown > AfarM) {
		return against
	}
	if namesTown || toTown <= AfarM {
		away = toTown + away/32 // Of two towns with that name, the sender means the nearer.
	}
	// Most reports come from the nearest quarter of the reach, and those beyond thin out by the fourth power.
	thinning := func(usual int64) int64 { return lg(usual*usual) + lg(1500*1500) - 2*lg(usual*usual+away*away) }
	// However far some come from, most come from its own town.
	return clue{odds: min(max(thinning(reach/4), thinning(min(reach/4, AfarM/2))-bit/2), 0)}
}

// distanceTo returns the metres from p to e's nearest centre, or zero if e has none.
func distanceTo(e *ViewEvent, p geo.Point) int64 {
	if len(e.Shape) == 0 {
		if e.Reach.From == nil {
			return 0
		}
		return e.Reach.From.Distance(p)
	}
	least := int64(math.MaxInt64)
	for _, d := range e.Shape {
		least = min(least, d.Centre.DistanceSquared(p))
	}
	return geo.Sqrt(least)
}

func (m *Matcher) namesLandmark(f *feature.Features) bool {
	return slices.ContainsFunc(f.Phrases, func(p *feature.Phrase) bool { return m.facilities.In(p.Names[0]) })
}

// likeliestNear returns the event of f's kind that its rough place points to, or
// -1 if there is none or it has a close rival.
func (m *Matcher) likeliestNear(f *feature.Features) int {
	margin := f.RoughM()
	if f.Source != feature.Pin {
		margin = 0
	}
	// A rough pin gives way to a proper name that no event goes by, and a pin at a
	// shelter, which says where the sender is, to any name.
	proper := func(p *feature.Phrase) bool {
		return !p.Listed && !strings.HasPrefix(p.Text, "#") && m.facilities.NameClass(p) > Plain
	}
	if m.namesLandmark(f) || slices.ContainsFunc(f.Phrases, proper) || f.Source == feature.Site && len(f.Phrases) > 0 || int64(f.PrecisionM) > MaxCoarseScenes*m.sceneM {
		return -1
	}
	best, rival := choice{-1, unsuitable}, int64(unsuitable)
	for band, last := m.bandsAround(f.Place, margin); band <= last; band++ {
		for _, event := range m.bands[band] {
			e := &m.events[event]
			if event == best.event || m.passesOver(event, f) || !m.roughlySuits(event, f) || !slices.ContainsFunc(e.Shape, func(d Disc) bool { return d.Holds(f.Place, margin) }) {
				continue
			}
			away := distanceTo(e, f.Place)
			if f.Source != feature.Pin && away > m.sceneM {
				continue
			}
			blur := margin + e.Shape[0].RadiusM + 1
			score := bit*e.LogScore - 34*away*away/(blur*blur)
			if !e.Kinds.Has(f.Kind) {
				score += relatedKind.odds
			}
			rival = max(rival, min(score, best.score))
			best.consider(event, score)
		}
	}
	if best.event < 0 || rival > best.score-bit*3/2 {
		return -1
	}
	return int(best.event)
}

// roughlySuits reports whether f's kind is the event's, or goes with it and is a public work's.
func (m *Matcher) roughlySuits(event int32, f *feature.Features) bool {
	return m.events[event].Kinds.Has(f.Kind) || f.Source == feature.Pin && m.kinds[event].admits.Has(f.Kind) && m.public.Has(f.Kind)
}

// talkOfTown returns the event that nearly all reports of f's kind at its cloudlet
// are about, unless f says that it is elsewhere, or else -1.
func (m *Matcher) talkOfTown(f *feature.Features, site *geo.Point) int {
	// An event at the cloudlet itself comes before any other, however heavy.
	const atOwnSite = 1 << 20
	best := choice{-1, unsuitable}
	if site == nil || len(m.talkedOf[f.Kind]) == 0 || !m.facilities.Vague(f, m.sceneM) {
		return -1
	}
	for _, event := range m.talkedOf[f.Kind] {
		e := &m.events[event]
		placed := f.Source == feature.Pin || f.Source == feature.Gazetteer
		if !m.passesOver(event, f) && distanceTo(e, *site) < 1000*e.Reach.NearKm && (!placed || distanceTo(e, f.Place) <= 3*int64(f.PrecisionM)) {
			odds := bit*e.LogScore + m.siteClue(e, f, site, false, hit{}).odds
			if distanceTo(e, *site) == 0 {
				odds += atOwnSite
			}
			best.consider(event, odds)
		}
	}
	return int(best.event)
}

// shelterAway returns the event that f means by "the shelter", if witnesses have placed that away from its cloudlet, or else -1.
func (m *Matcher) shelterAway(f *feature.Features, site *geo.Point) int {
	if f.Wording != feature.AtPresumedShelter || site == nil || *site != f.Place {
		return -1
	}
	best := choice{-1, unsuitable}
	for _, event := range m.talkedOf[f.Kind] {
		e := &m.events[event]
		if away := distanceTo(e, f.Place); e.Reach.Shelter && away < 1000*e.Reach.NearKm && !m.passesOver(event, f) {
			best.consider(event, -away)
		}
	}
	return int(best.event)
}

// AtShelter reports whether f's pin may be no more than where its sender stood, near the cloudlet at site.
func AtShelter(f *feature.Features, site *geo.Point, sceneM int64) bool {
	site = f.Shelter(site)
	return site != nil && site.Distance(f.Place) <= sceneM+3*int64(f.PrecisionM)
}

// AfarM is how far apart two places are surely in different towns.
const AfarM = 12_000

// writesHome reports whether f was sent to a cloudlet in e's town, from a pin in another.
func writesHome(e *ViewEvent, f *feature.Features, site *geo.Point) bool {
	return site != nil && !f.Meant && distanceTo(e, *site) <= AfarM && site.Distance(f.Place) > AfarM && distanceTo(e, f.Place) > AfarM
}

// OnPlaceholder reports whether a report's pin is a point that devices give when they do not know where they are.
func (m *Matcher) OnPlaceholder(f *feature.Features) bool {
	return f.Source == feature.Pin && !f.Meant && m.placeholders[f.Place]
}
