package catalog

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// A touch is a short text for one thing that matching looks up for a report: a name, a square of the map, and so on. It depends
// on no catalog. A view that has only the events which a report's touches lead to matches that report as the whole view does.
// So each index of a Matcher has its sort of touch here, which is the first byte.
const (
	// The name follows. A word may also be one of a landmark's.
	nameTouch, wordTouch = 'n', 'w'
	// A name with a digit is never misspelt, so three bytes of its hash will do.
	numberedTouch = '#'
	// A level and the square's row and column follow.
	squareTouch = 's'
	// A point follows: the site that a vague report came from, or a distant pin.
	siteTouch, distantTouch = 't', 'd'
	// An ID follows.
	entryTouch = 'e'
)

// A square's side is smallestSquare in geo's units, doubled at each level. It is at least four times the error of a pin in it.
const smallestSquare, mostLevels = 1024, 16

// Toucher finds the touches of reports.
type Toucher struct {
	facilities Facilities
	sceneM     int64
}

// NewToucher returns the one that goes with matchers under the same rules.
func NewToucher(r *rules.Rules) Toucher { return Toucher{NewFacilities(r), r.Settings.SceneM} }

// Each calls yield with the touches of a report that was received at site. It may repeat some, and overwrites each with the next.
func (t Toucher) Each(f *feature.Features, site *geo.Point, yield func(touch []byte)) {
	room := make([]byte, 0, 64)
	for _, p := range f.Phrases {
		names, hasWords := t.facilities.Names(p), t.facilities.NameClass(p) != Landmark
		for i, name := range p.Names {
			switch {
			case hasWords && !strings.Contains(name, " "):
				yield(append(append(room, wordTouch), name...))
			case i < len(names) && hasDigit(name):
				yield(appendNumbered(room, name))
			case i < len(names):
				yield(append(append(room, nameTouch), name...))
			}
		}
	}
	if from := f.SentFrom(site); from != nil && f.Kind != 0 {
		yield(appendPoint(append(room, siteTouch), *from))
	}
	if f.Distant != nil {
		yield(appendPoint(append(room, distantTouch), f.Distant.At))
		f = new(f.AtDistantPin())
	}
	if f.Source != feature.Pin && f.Source != feature.Site {
		return
	}
	errorM, level := t.sceneM, 0
	if f.Source == feature.Pin && int64(f.PrecisionM) <= MaxCoarseScenes*t.sceneM && !Precise(f, t.sceneM) {
		errorM = max(errorM, f.RoughM())
	}
	for smallestSquare<<level < 4*errorM && level < mostLevels {
		level++
	}
	shift := func(units int32) int32 { return units >> level >> 10 }
	yield(appendPoint(append(room, squareTouch, byte(level)), geo.Point{Lat: shift(f.Place.Lat), Lon: shift(f.Place.Lon)}))
}

// TouchOf returns the touch that leads to the event with an ID, or with that as a part.
func TouchOf(id ID) string { return string(binary.AppendUvarint([]byte{entryTouch}, uint64(id))) }

func appendNumbered(touch []byte, name string) []byte {
	hash := xxhash.Sum64String(name)
	return append(touch, numberedTouch, byte(hash), byte(hash>>8), byte(hash>>16))
}

func appendPoint(touch wire.Writer, p geo.Point) []byte {
	touch.Int(int64(p.Lat))
	touch.Int(int64(p.Lon))
	return touch
}

// TouchIndex finds the events of a view that touches lead to. It is safe for concurrent use.
type TouchIndex struct {
	m    *Matcher
	byID map[ID]int32
	// numbered lists the names with a digit by their touches, and landmarks those that indexWords looks at by their words.
	numbered, landmarks map[string][]string
	// spellings is the matcher's, without its limit.
	spellings Spellings
	// closedWith lists the entries that each ruling closed.
	closedWith map[uint64][]int32
}

// NewTouchIndex returns that of a matcher's view.
func NewTouchIndex(m *Matcher) *TouchIndex {
	x := &TouchIndex{
		m: m, byID: map[ID]int32{}, numbered: map[string][]string{}, landmarks: map[string][]string{}, spellings: Spellings{}, closedWith: map[uint64][]int32{},
	}
	for entry, e := range m.events {
		x.byID[e.ID] = int32(entry)
		for _, c := range m.closings[int32(entry)] {
			x.closedWith[c.Ruling] = append(x.closedWith[c.Ruling], int32(entry))
		}
		for _, n := range e.Names {
			if isFirstBearer := m.named[n.Key][0].event == int32(entry); isFirstBearer {
				x.addName(n.Key)
			}
		}
	}
	return x
}

func (x *TouchIndex) addName(name string) {
	if hasDigit(name) {
		touch := string(appendNumbered(nil, name))
		x.numbered[touch] = append(x.numbered[touch], name)
	} else if len(name) >= shortestMisspelt {
		for length := len(name) - 1; length <= len(name)+1; length++ {
			for _, h := range halves(name, length) {
				x.spellings[h] = append(x.spellings[h], spelling{name, lettersOf(name)})
			}
		}
	}
	if strings.Count(name, " ") == 1 && x.m.facilities.In(name) {
		for word := range strings.SplitSeq(name, " ") {
			x.landmarks[word] = append(x.landmarks[word], name)
		}
	}
}

// Add marks the events that a touch leads to, by their indexes in the view. A malformed touch leads to any or none.
func (x *TouchIndex) Add(events map[int]bool, touch string) {
	if touch == "" {
		return
	}
	add := func(entry int32) { x.AddEvent(events, x.m.shown[entry]) }
	addBearers := func(names ...string) {
		for _, name := range names {
			for _, b := range x.m.named[name] {
				add(b.event)
			}
		}
	}
	switch rest := touch[1:]; touch[0] {
	case wordTouch:
		addBearers(x.decidersOf(rest)...)
		addBearers(x.namesLike(rest)...)
	case nameTouch:
		addBearers(x.namesLike(rest)...)
	case numberedTouch:
		addBearers(x.numbered[touch]...)
	case entryTouch:
		if entry, found := x.byID[ID(wire.NewReader([]byte(rest)).Uint())]; found {
			add(entry)
		}
	case squareTouch:
		x.addSquare(add, wire.NewReader([]byte(rest)))
	case siteTouch:
		site := readPoint(wire.NewReader([]byte(rest)))
		for _, entry := range slices.Concat(x.m.talkedOf[:]...) {
			if e := &x.m.events[entry]; distanceTo(e, site) < 1000*e.Reach.NearKm {
				add(entry)
			}
		}
	case distantTouch:
		pin := readPoint(wire.NewReader([]byte(rest)))
		if entry := slices.IndexFunc(x.m.events, func(e ViewEvent) bool { return len(e.Shape) > 0 && distanceTo(&e, pin) <= regionM }); entry >= 0 {
			add(int32(entry))
		}
	}
}

// AddEvent marks one event, and all that were closed together with it, since they share a ruling's LastID.
func (x *TouchIndex) AddEvent(events map[int]bool, event int) {
	if events[event] {
		return
	}
	events[event] = true
	for _, ruling := range x.m.Rulings(event) {
		for _, entry := range x.closedWith[ruling] {
			x.AddEvent(events, x.m.shown[entry])
		}
	}
}

// namesLike returns a name and those one typo from it. If the matcher's limit hides one of those, it adds the names that crowd that out.
func (x *TouchIndex) namesLike(name string) []string {
	names := x.spellings.Near([]string{name}, name)
	if len(names) > len(x.m.spellings.Near([]string{name}, name)) {
		for _, h := range halves(name, len(name)) {
			for _, known := range x.m.spellings[h] {
				names = append(names, known.name)
			}
		}
	}
	return names
}

// decidersOf returns the names that decide which event goes by a word. Two are enough to show that several do.
func (x *TouchIndex) decidersOf(word string) []string {
	first := ""
	for _, name := range x.landmarks[word] {
		switch {
		case slices.ContainsFunc(x.m.named[name], func(b bearer) bool { return b.recurs || b.around }):
		case first == "":
			first = name
		case x.m.named[name][0].event != x.m.named[first][0].event:
			return []string{first, name}
		}
	}
	return x.landmarks[word]
}

// addSquare adds the entries that a pin in a square may be in or near.
func (x *TouchIndex) addSquare(add func(entry int32), r *wire.Reader) {
	side := int64(smallestSquare) << min(r.Byte(), mostLevels)
	middle := func(row, most int64) int32 {
		return int32(min(max(min(max(row, math.MinInt32), math.MaxInt32)*side+side/2, -most), most))
	}
	centre := geo.Point{Lat: middle(r.Int(), 90*geo.UnitsPerDegree), Lon: middle(r.Int(), 180*geo.UnitsPerDegree)}
	// Half the diagonal and the pin's error make just over one side. The rest allows for the map's distortion.
	margin := side * 5 / 4
	for band, last := x.m.bandsAround(centre, margin); band <= last; band++ {
		for _, entry := range x.m.bands[band] {
			if slices.ContainsFunc(x.m.events[entry].Shape, func(d Disc) bool { return d.Holds(centre, margin+d.RadiusM/8) }) {
				add(entry)
			}
		}
	}
}

// EntryOwner takes the number that begins one of a View's entries, and returns the ID of its event, or zero.
func EntryOwner(start uint64) ID { return ID(start >> 2) }
