package catalog

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Border shares out the reports that would suit both of two events that a ruling holds apart.
// It is fixed at the ruling, so nothing that either event learns later can move it.
type Border struct {
	By    Cause   `json:"by,omitempty"`
	Sides [2]Side `json:"sides"`
}

// Cause is what a commander told two events apart by.
type Cause uint8

const (
	// ByEvidence leaves it to their names, and then to their places.
	ByEvidence Cause = iota
	// ByPlace puts the places first.
	ByPlace
	// ByName gives the first side every report with one of its names.
	ByName
)

// Side is one event at a border, as it was at the ruling.
type Side struct {
	Event ID `json:"event"`
	// At is its middle, or nil if the two did not lie apart.
	At *geo.Point `json:"at,omitempty"`
	// Names are the keys of those that tell it from the other.
	Names []string `json:"names,omitempty"`
}

// Borders returns those in force, oldest first. A part that a later split takes
// from one side stands at the same border.
func (v Overlay) Borders() (borders []Border) {
	for _, o := range v.catalog.Orders {
		if o.Border == nil {
			continue
		}
		b := *o.Border
		for _, first := range v.withLaterParts(o, b.Sides[0].Event) {
			for _, second := range v.withLaterParts(o, o.Border.Sides[1].Event) {
				b.Sides[0].Event, b.Sides[1].Event = v.catalog.Heir(first), v.catalog.Heir(second)
				if b.Sides[0].Event != b.Sides[1].Event {
					borders = append(borders, b)
				}
			}
			b = *o.Border
		}
	}
	return borders
}

// border is a Border between two of a matcher's entries.
type border struct {
	Border
	entries [2]int32
}

func (m *Matcher) indexBorders(borders []Border, index map[ID]int32) {
	for _, b := range borders {
		first, hasFirst := index[b.Sides[0].Event]
		second, hasSecond := index[b.Sides[1].Event]
		if hasFirst && hasSecond {
			m.borders = append(m.borders, border{b, [2]int32{first, second}})
		}
	}
}

// acrossBorders returns the entry that the rulings give a report whose likeliest is best.
func (m *Matcher) acrossBorders(best int32, f *feature.Features, site *geo.Point, named []hit) int32 {
	for i := range m.borders {
		b := &m.borders[i]
		own := slices.Index(b.entries[:], best)
		if own < 0 {
			continue
		}
		other, rival := hit{event: b.entries[1-own]}, choice{-1, unsuitable}
		if at := slices.IndexFunc(named, func(h hit) bool { return h.event == other.event }); at >= 0 {
			other = named[at]
		}
		if m.weigh(&rival, other, f, site); rival.event >= 0 && m.side(b, f) == 1-own {
			best = rival.event
		}
	}
	return best
}

// side returns the side of a border that a report is on, or -1 if it does not say.
func (m *Matcher) side(b *border, f *feature.Features) int {
	byName, byPin := m.sideByName(b, f), m.sideByPin(b, f)
	if byName < 0 || b.By == ByPlace && byPin >= 0 {
		return byPin
	}
	return byName
}

func (m *Matcher) sideByName(b *border, f *feature.Features) int {
	names := func(s Side) bool {
		return slices.ContainsFunc(f.Phrases, func(p *feature.Phrase) bool {
			return slices.ContainsFunc(m.facilities.Names(p), func(key string) bool { return slices.Contains(s.Names, key) })
		})
	}
	switch first, second := names(b.Sides[0]), names(b.Sides[1]); {
	case first && (!second || b.By == ByName):
		return 0
	case second && !first:
		return 1
	}
	return -1
}

// sideByPin returns the nearer side, unless the report's kind suits the other better.
func (m *Matcher) sideByPin(b *border, f *feature.Features) int {
	if b.Sides[0].At == nil || b.Sides[1].At == nil || !Precise(f, m.sceneM) {
		return -1
	}
	nearer := 0
	if b.Sides[1].At.DistanceSquared(f.Place) < b.Sides[0].At.DistanceSquared(f.Place) {
		nearer = 1
	}
	if m.kindClue(b.entries[nearer], f).odds < m.kindClue(b.entries[1-nearer], f).odds {
		return -1
	}
	return nearer
}
