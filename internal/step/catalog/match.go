package catalog

import (
	"maps"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// Matcher decides which event of a view a report belongs to. It is safe for
// concurrent use.
type Matcher struct {
	// events are those of the view and then their parts, and shown gives the index in the view of each.
	events []ViewEvent
	shown  []int
	// kinds repeats each event's. Most of a name's bearers are ruled out by those, and a region's events do not fit in a cache.
	kinds []kindsOf
	// public holds the kinds whose Public is true, and spreading those whose Spreads is.
	public, spreading feature.KindSet
	// wide is true for each event that covers ground.
	wide []bool
	// talkedOf lists, by kind, the events that have a NearKm.
	talkedOf [rules.MaxKinds + 1][]int32
	sceneM   int64
	// bands lists the events that reach into each strip of latitude.
	bands     map[int64][]int32
	bandUnits int64
	// named lists the events with each name, and worded those with a landmark that has each word.
	named, worded map[string][]bearer
	spellings     Spellings
	number        uint64
	facilities    Facilities
	// A pin on a disc's centre was meant, and one on a placeholder was not.
	centres, placeholders map[geo.Point]bool

	borders []border
	// entries finds an entry by its ID, if the view has a closing or a border.
	entries map[ID]int32
	// closings lists them by entry, and only holds each entry's Only. keptOut is as in KeptOutBy.
	closings map[int32][]Closing
	only     []feature.KindSet
	keptOut  map[uint64][]int
	// lastIDs holds each ruling's LastID.
	lastIDs map[uint64]ID
	// These are set only in a copy that matches one report. It passes over the entries of the closings in spared, or those after lastID.
	spared []Held
	lastID ID
}

type kindsOf struct {
	main feature.Kind
	// all are the event's Kinds, and admits every kind that may be compatible with it.
	all, admits feature.KindSet
}

// bearer is an event that goes by a name.
type bearer struct {
	event  int32
	recurs bool
	around bool
	shared bool
	rarity int64
}

const (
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
		number: matchers.Add(1), sceneM: r.Settings.SceneM,
		bands: map[int64][]int32{}, bandUnits: max(bandScenes*r.Settings.SceneM, 100),
		facilities: NewFacilities(r),
		centres:    map[geo.Point]bool{}, placeholders: map[geo.Point]bool{},
	}
	for _, p := range v.Placeholders {
		m.placeholders[p] = true
	}
	kinds := NewKinds(r)
	for i := range r.Lexicon.Kinds {
		if kinds.Of(feature.Kind(i + 1)).Public() {
			m.public |= 1 << (i + 1)
		}
		if kinds.Of(feature.Kind(i + 1)).Spreads() {
			m.spreading |= 1 << (i + 1)
		}
	}
	m.flatten(v)
	parallel.Do(m.indexSpellings, m.indexNames, func() { m.indexPlaces(kinds) })
	m.entries = map[ID]int32{}
	for i := 0; i < len(m.events) && len(v.Borders)+len(v.Closings) > 0; i++ {
		m.entries[m.events[i].ID] = int32(i)
	}
	m.indexBorders(v.Borders, m.entries)
	m.indexClosings(v.Closings)
	return m
}

func (m *Matcher) indexPlaces(kinds *Kinds) {
	for i, e := range m.events {
		m.kinds = append(m.kinds, kindsOf{e.Kind, e.Kinds, e.Kinds | kinds.Related(e.Kind)})
		m.wide = append(m.wide, CoversGround(e.Shape, m.sceneM))
		if e.Reach.NearKm > 0 {
			m.talkedOf[e.Kind] = append(m.talkedOf[e.Kind], int32(i))
		}
		for _, d := range e.Shape {
			m.centres[d.Centre] = true
			for band, last := m.bandsAround(d.Centre, d.RadiusM); band <= last; band++ {
				if list := m.bands[band]; len(list) == 0 || list[len(list)-1] != int32(i) {
					m.bands[band] = append(list, int32(i))
				}
			}
		}
	}
}

func (m *Matcher) indexNames() {
	m.named = make(map[string][]bearer, len(m.events))
	for i, e := range m.events {
		for _, n := range e.Names {
			m.named[n.Key] = append(m.named[n.Key], bearer{int32(i), n.Recurs, n.Around, n.Shared, n.Rarity})
		}
	}
	m.indexWords()
}

func (m *Matcher) indexSpellings() {
	known := make(map[string]bool, len(m.events))
	m.spellings = make(Spellings, 4*len(m.events))
	for _, e := range m.events {
		for _, n := range e.Names {
			if !known[n.Key] {
				known[n.Key] = true
				m.spellings.Add(n.Key)
			}
		}
	}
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
		if strings.Count(name, " ") != 1 || !m.facilities.In(name) || slices.ContainsFunc(m.named[name], func(b bearer) bool { return b.recurs || b.around }) {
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

// hit is an event that a report names, with what its names say.
type hit struct {
	event int32
	clue
	// first and last are the phrases that named it.
	first, last int
}

// onlyPhrase returns the phrase that names the event, or else the first if several do.
func (h hit) onlyPhrase() int {
	if h.first != h.last {
		return 0
	}
	return h.first
}

// Match returns the index in the view of the event that a report received at
// site belongs to, or -1. site may be nil.
func (m *Matcher) Match(f *feature.Features, site *geo.Point) int { return m.index(m.entry(f, site)) }

// entry is Match, but tells the parts of a merged event apart.
func (m *Matcher) entry(f *feature.Features, site *geo.Point) int {
	return orElse(-1, func() int {
		var room [16]hit
		return m.choose(f, site, m.nameHits(room[:0], f, f.SentFrom(site)))
	})
}

func (m *Matcher) index(event int) int {
	if event < 0 {
		return -1
	}
	return m.shown[event]
}

// choose picks between the events that f names and those at its place.
func (m *Matcher) choose(f *feature.Features, site *geo.Point, named []hit) int {
	site, f = f.SentFrom(site), m.InRegion(f)
	if shelter := m.shelterAway(f, site); shelter >= 0 {
		return shelter
	}
	switch {
	case m.OnPlaceholder(f):
		f = new(f.Unpinned())
	case (f.Rounded() || f.Source == feature.Site) && m.centres[f.Place] && (f.Source != feature.Site || m.facilities.Nameless(f)):
		// The point may be the centre of another trouble's event.
		if event := m.chooseAt(new(f.Exact()), site, named); event >= 0 || f.Source != feature.Site {
			return event
		}
	}
	return m.chooseAt(f, site, named)
}

// chooseAt is choose, once f's place is settled.
func (m *Matcher) chooseAt(f *feature.Features, site *geo.Point, named []hit) int {
	best := choice{-1, unsuitable}
	for _, hit := range named {
		m.weigh(&best, hit, f, site)
	}
	switch {
	case Precise(f, m.sceneM):
		for band, last := m.bandsAround(f.Place, m.blur(f)); band <= last; band++ {
			for _, event := range m.bands[band] {
				if !slices.ContainsFunc(named, func(h hit) bool { return h.event == event }) {
					m.weigh(&best, hit{event: event}, f, site)
				}
			}
		}
	case best.event < 0 && f.Kind != 0:
		if f.Source == feature.Pin || f.Source == feature.Site {
			if event := m.likeliestNear(f); event >= 0 {
				return event
			}
		}
		return m.talkOfTown(f, site)
	}
	return int(m.acrossBorders(best.event, f, site, named))
}

// weigh offers an event if all the clues together are grounds enough.
func (m *Matcher) weigh(best *choice, h hit, f *feature.Features, site *geo.Point) {
	kind := m.kindClue(h.event, f)
	if kind == against || m.otherHouse(h.event, f) {
		return
	}
	e := &m.events[h.event]
	place, there := m.placeClue(h.event, f, h.grounds > 0)
	if place == pinElsewhere && (AtShelter(f, site, m.sceneM) || writesHome(e, f, site) || writesFromAfar(e, f)) {
		place = roughlyElsewhere
	}
	elsewhereInTown := f.InTown && place == pinElsewhere && !(m.public | m.spreading).Has(f.Kind)
	if h.first > 0 && (m.tellsOfAnother(h, f, there) || !there && m.isOwnTownsBuilding(h, f)) || m.inAnotherTown(e, f) || elsewhereInTown {
		return
	}
	if place == pinElsewhere && m.facilities.PleadsAtPin(f, m.sceneM) || m.isOfAnotherTownsStreet(h.event, f, site) {
		return
	}
	if !there && h.first > 0 && m.facilities.IsLandmark(f.Phrases[0]) {
		h.grounds -= aboutAnother
	}
	if sum := kind.grounds + place.grounds + h.grounds; sum >= enough {
		if from := m.siteClue(e, f, site, there, h); sum+from.grounds >= enough {
			best.consider(h.event, bit*e.LogScore+kind.odds+place.odds+h.odds+from.odds)
		}
	}
}

// isOfAnotherTownsStreet reports whether an event is a flood or the like on many streets, and f names only a street, from a cloudlet far off.
func (m *Matcher) isOfAnotherTownsStreet(event int32, f *feature.Features, site *geo.Point) bool {
	e := &m.events[event]
	if site == nil || !m.wide[event] || !m.spreading.Has(e.Kind) || !m.facilities.OnlyStreets(f) {
		return false
	}
	isItsOwnName := func(n Name) bool { return n.Rarity <= 1 && n.Key == f.Phrases[0].Names[0] }
	return !slices.ContainsFunc(e.Names, isItsOwnName) && !slices.ContainsFunc(e.Shape, func(d Disc) bool { return d.Holds(*site, OwnStreetsM) })
}

// tellsOfAnother reports whether f begins with a house or a building, and names the event only after that, as in
// "90 Oak Ave, Belle Rive". A pin at the event says more, and a nickname may follow a building that is the event's.
func (m *Matcher) tellsOfAnother(h hit, f *feature.Features, there bool) bool {
	first := f.Phrases[0]
	isBuilding := func(key string) bool { return m.facilities.In(key) && !m.facilities.Broad(key) }
	if there && (f.Source == feature.Pin || first.Listed) || m.wide[h.event] || !first.Address && (!proper(first.Text) || !isBuilding(first.Names[0])) {
		return false
	}
	if slices.ContainsFunc(m.events[h.event].Names, func(n Name) bool { return n.Rarity == 0 && (isBuilding(n.Key) || feature.IsHouse(n.Key)) }) {
		return true
	}
	// The event may be all of a town's, and a flood or the like takes in its houses.
	return !m.spreading.Has(f.Kind) && (first.Address || IsTown(f.Phrases[h.first]))
}

// isOwnTownsBuilding reports whether f begins with a listed town that the event is far from, and then names an unlisted building.
func (m *Matcher) isOwnTownsBuilding(h hit, f *feature.Features) bool {
	town, building := f.Phrases[0], f.Phrases[h.first]
	return IsTown(town) && !building.Listed && m.facilities.IsLandmark(building) && distanceTo(&m.events[h.event], town.At) > AfarM
}

// IsTown reports whether p is a listed place that may be as large as a town.
func IsTown(p *feature.Phrase) bool {
	const smallestM = 1000
	return p.ExtentM >= smallestM
}

// inAnotherTown reports whether f gives an address or a building in a listed town, and e is far from that.
func (m *Matcher) inAnotherTown(e *ViewEvent, f *feature.Features) bool {
	const townM = 4000
	if f.Source != feature.Gazetteer || len(f.Phrases) < 2 || !IsTown(f.Phrases[1]) || len(e.Shape) == 0 {
		return false
	}
	first := f.Phrases[0]
	return (first.Address || !first.Listed && m.facilities.IsLandmark(first)) &&
		distanceTo(e, f.Place) > townM+4*int64(f.PrecisionM)
}

// otherHouse reports whether a compact event goes by houses, and f gives the address of none of them.
func (m *Matcher) otherHouse(event int32, f *feature.Features) bool {
	if len(f.Phrases) == 0 || !f.Phrases[0].Address || m.wide[event] {
		return false
	}
	p, names := f.Phrases[0], m.events[event].Names
	return slices.ContainsFunc(names, func(n Name) bool { return p.OtherHouse(n.Key) && n.Rarity <= 1 }) &&
		!slices.ContainsFunc(names, func(n Name) bool { return n.Key == p.Names[0] })
}
