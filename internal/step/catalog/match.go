package catalog

import (
	"maps"
	"math"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Matcher decides which event of a view a report belongs to. It is safe for
// concurrent use.
type Matcher struct {
	// events are those of the view and then their parts, and shown gives the index in the view of each.
	events []ViewEvent
	shown  []int
	// admits holds, for each event, every kind that may be compatible with it.
	admits []feature.KindSet
	sceneM int64
	// bands lists the events that reach into each strip of latitude.
	bands     map[int64][]int32
	bandUnits int64
	// named lists the events with each name, and worded those with a landmark that has each word.
	named, worded map[string][]bearer
	spellings     Spellings
	facilities    Facilities
	// A pin on a disc's centre was meant, and one on a placeholder was not.
	centres, placeholders map[geo.Point]bool
}

// bearer is an event that goes by a name.
type bearer struct {
	event  int32
	recurs bool
}

// A candidate's score is the grounds for the match, plus its fit of kind and of
// name, minus a cost of distance that decides between equals.
const (
	byNameAlone   = 3000
	byPlaceAlone  = 4000
	byNameAndArea = 5000

	// otherTown is the cost of a listed place far from the cloudlet: that of one about 6 km away.
	otherTown = 300

	mainKind  = 200
	knownKind = 185
	// nearKind loses to any event of the report's own kind at the same place.
	nearKind   = -1500
	noKind     = -1
	unsuitable = math.MinInt64

	fullName = 300
	partName = 100

	// doubling is what twice the likelihood adds to a score.
	doubling = 7
)

const (
	// townM is how far from its cloudlet a place may be in the same town.
	townM = 10_000
	// bandScenes is the height of a band.
	bandScenes = 4
	// MaxCoarseScenes is the precision past which a pin alone says nothing.
	MaxCoarseScenes = 16
)

// Precise reports whether f has a pin that can tell neighbouring events apart.
func Precise(f *feature.Features, sceneM int64) bool {
	const phoneM = 100
	return f.Source == feature.Pin && int64(f.PrecisionM) <= max(2*sceneM, phoneM)
}

// NewMatcher indexes v, which must not change afterwards.
func NewMatcher(v *View, r *rules.Rules) *Matcher {
	m := &Matcher{
		sceneM: r.Settings.SceneM,
		bands:  map[int64][]int32{}, bandUnits: max(bandScenes*r.Settings.SceneM, 100),
		named: map[string][]bearer{}, spellings: Spellings{}, facilities: NewFacilities(r),
		centres: map[geo.Point]bool{}, placeholders: map[geo.Point]bool{},
	}
	for _, p := range v.Placeholders {
		m.placeholders[p] = true
	}
	kinds := NewKinds(r)
	m.flatten(v)
	for i, e := range m.events {
		m.admits = append(m.admits, e.Kinds|kinds.Related(e.Kind))
		for _, d := range e.Shape {
			m.centres[d.Centre] = true
			for band, last := m.bandsAround(d.Centre, d.RadiusM); band <= last; band++ {
				if list := m.bands[band]; len(list) == 0 || list[len(list)-1] != int32(i) {
					m.bands[band] = append(list, int32(i))
				}
			}
		}
		for _, name := range e.Names {
			name, recurs := strings.CutSuffix(name, recursMark)
			if m.named[name] == nil {
				m.spellings.Add(name)
			}
			m.named[name] = append(m.named[name], bearer{int32(i), recurs})
		}
	}
	m.indexWords()
	return m
}

func (m *Matcher) flatten(v *View) {
	m.events = slices.Clone(v.Events)
	for i, e := range v.Events {
		m.events, m.shown = append(m.events, e.Parts...), append(m.shown, i)
	}
	for i, e := range v.Events {
		m.shown = append(m.shown, slices.Repeat([]int{i}, len(e.Parts))...)
	}
}

// indexWords lists the events by the words of their landmarks, but for the words
// that several places go by.
func (m *Matcher) indexWords() {
	m.worded = map[string][]bearer{}
	shared := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(m.named)) {
		// A longer name may have picked up a word of the sentence.
		if strings.Count(name, " ") != 1 || !m.facilities.In(name) || slices.ContainsFunc(m.named[name], func(b bearer) bool { return b.recurs }) {
			continue
		}
		for word := range strings.SplitSeq(name, " ") {
			if first, known := m.worded[word]; !known {
				m.worded[word] = m.named[name]
			} else if first[0].event != m.named[name][0].event {
				shared[word] = true
			}
		}
	}
	maps.DeleteFunc(m.worded, func(word string, _ []bearer) bool { return shared[word] })
}

// bandsAround counts a metre as a unit of latitude, which errs on the wide side.
func (m *Matcher) bandsAround(p geo.Point, metres int64) (first, last int64) {
	return (int64(p.Lat) - metres) / m.bandUnits, (int64(p.Lat) + metres) / m.bandUnits
}

// choice is the best candidate so far. The older event wins a tie.
type choice struct {
	event int32
	score int64
}

func (c *choice) consider(event int32, score int64) {
	if score > c.score || score == c.score && event < c.event {
		*c = choice{event, score}
	}
}

// hit is an event that a report names, with a score for how well.
type hit struct {
	choice
	// sole is true if one of those names is of no other place.
	sole bool
}

// Match returns the index in the view of the event that a report received at
// site belongs to, or -1. site may be nil.
func (m *Matcher) Match(f *feature.Features, site *geo.Point) int {
	var room [16]hit
	return m.index(m.choose(f, site, m.nameHits(room[:0], f)))
}

// MatchByPlace is a quicker Match for a report that is known to name no event.
func (m *Matcher) MatchByPlace(f *feature.Features) int { return m.index(m.choose(f, nil, nil)) }

func (m *Matcher) index(event int) int {
	if event < 0 {
		return -1
	}
	return m.shown[event]
}

// choose picks between the events that f names and those at its place.
func (m *Matcher) choose(f *feature.Features, site *geo.Point, named []hit) int {
	switch {
	case f.Source == feature.Pin && m.placeholders[f.Place]:
		unpinned := *f
		unpinned.Source, f = feature.Nowhere, &unpinned
	case (f.Rounded() || f.Source == feature.Site) && m.centres[f.Place] && (f.Source != feature.Site || m.facilities.Nameless(f)):
		f = new(f.Exact())
	}
	best := choice{-1, unsuitable}
	for _, hit := range named {
		grounds, fit := m.groundsByName(&m.events[hit.event], f, site), m.kindFit(hit.event, f)
		// Only the very name, if no other place has it, and with the event's own kind,
		// outweighs a good pin elsewhere. One that recurs needs that kind even with no pin.
		doubtful := Precise(f, m.sceneM) && (hit.score < fullName || !hit.sole || fit == nearKind) || !hit.sole && fit == nearKind
		overruled := grounds <= byNameAlone && doubtful
		if grounds != unsuitable && !overruled {
			best.consider(hit.event, grounds+hit.score+fit+doubling*m.events[hit.event].Heft)
		}
	}
	switch {
	case best.score > byPlaceAlone+mainKind+doubling*MaxHeft:
	case Precise(f, m.sceneM):
		m.considerShapes(&best, f)
	case best.event < 0 && f.Kind != 0 && (f.Source == feature.Pin || f.Source == feature.Site):
		return m.likeliestNear(f)
	}
	return int(best.event)
}

// nameHits appends the events of a compatible kind that f names.
func (m *Matcher) nameHits(hits []hit, f *feature.Features) []hit {
	add := func(bearers []bearer, score int64) (found bool) {
		for _, b := range bearers {
			if m.kindFit(b.event, f) == unsuitable {
				continue
			}
			found = true
			if i := slices.IndexFunc(hits, func(h hit) bool { return h.event == b.event }); i >= 0 {
				hits[i].score, hits[i].sole = hits[i].score+score/4, hits[i].sole || !b.recurs
			} else if len(hits) < maxAlike {
				hits = append(hits, hit{choice{b.event, score}, !b.recurs})
			}
		}
		return found
	}
	for _, p := range f.Phrases {
		score := int64(fullName)
		for _, name := range m.facilities.Names(p) {
			if !add(m.named[name], score) {
				var room [4]string
				for _, known := range m.spellings.Near(room[:0], name) {
					add(m.named[known], score/2)
				}
			}
			score = partName
		}
	}
	// With nothing better to go by, "old Pelican" is Pelican Bridge.
	if len(hits) == 0 && f.Kind != 0 && !Precise(f, m.sceneM) {
		for _, p := range f.Phrases {
			add(m.worded[m.facilities.loneWord(p)], partName)
		}
	}
	return hits
}

func (m *Matcher) kindFit(event int32, f *feature.Features) int64 {
	e := &m.events[event]
	switch {
	case f.Kind == e.Kind:
		return mainKind
	case e.Kinds.Has(f.Kind):
		return knownKind
	case f.Kind == 0:
		return noKind
	case m.admits[event].Has(f.Kind) || e.Kind != 0 && f.Kinds.Has(e.Kind):
		return nearKind
	}
	return unsuitable
}

// groundsByName scores an event that f names, by whether f's place or its
// cloudlet agrees.
func (m *Matcher) groundsByName(e *ViewEvent, f *feature.Features, site *geo.Point) int64 {
	cost := int64(-1)
	if f.Source == feature.Pin || f.Source == feature.Gazetteer {
		cost = shapeCost(e.Shape, f.Place, 2*m.sceneM+2*int64(f.PrecisionM))
	}
	var away int64
	switch {
	case site != nil:
		away = distanceTo(e, *site)
	case f.Source == feature.Pin:
		// With no site, only a pin can tell one town from another.
		away = distanceTo(e, f.Place)
	}
	switch {
	case cost >= 0 && (f.Source == feature.Pin || away <= townM):
		return byNameAndArea - cost
	case cost >= 0:
		// The gazetteer may list only a namesake of the place in the cloudlet's own town.
		return byNameAlone - otherTown
	case e.Reach.Km > 0 && away > e.Reach.Km*1000:
		return unsuitable
	}
	// Nearness outweighs the fit of a name only between towns, and cannot tell
	// neighbours apart.
	const stepM = 2000
	return byNameAlone - min(geo.Sqrt(away/stepM*stepM)*4, 900)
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
