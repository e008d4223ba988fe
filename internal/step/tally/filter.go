package tally

import (
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Filter narrows a scheme to some reports of trouble, for a ranking on demand. Denials,
// all-clears and corrections always have their effect. The zero Filter admits every report.
type Filter struct {
	// Kinds, unless zero, admits reports that mention one of them. Bit zero stands for no kind.
	Kinds feature.KindSet
	// SouthWest and NorthEast, unless they are equal, are the corners of the area.
	SouthWest, NorthEast geo.Point
}

func (f *Filter) encode() string {
	var w wire.Writer
	w.Uint(uint64(f.Kinds))
	for _, n := range [...]int32{f.SouthWest.Lat, f.SouthWest.Lon, f.NorthEast.Lat, f.NorthEast.Lon} {
		w.Int(int64(n))
	}
	return string(w)
}

func parseFilter(entry string) (*Filter, error) {
	r := wire.NewReader([]byte(entry))
	corner := func() geo.Point { return geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())} }
	f := &Filter{Kinds: feature.KindSet(r.Uint()), SouthWest: corner(), NorthEast: corner()}
	return f, r.End()
}

func (f *Filter) holds(p geo.Point) bool {
	west, east := f.SouthWest.Lon, f.NorthEast.Lon
	between := west <= p.Lon && p.Lon <= east || west > east && (west <= p.Lon || p.Lon <= east)
	return between && f.SouthWest.Lat <= p.Lat && p.Lat <= f.NorthEast.Lat
}

// centreOf is nil for an event that is known only by name, as are all that rulings merged into it.
func centreOf(e *catalog.ViewEvent) *geo.Point {
	if len(e.Shape) > 0 {
		return new(catalog.Outline(e.Shape).Centre)
	}
	for i := range e.Parts {
		if centre := centreOf(&e.Parts[i]); centre != nil {
			return centre
		}
	}
	return nil
}

// Filtered reports whether the scheme is for a ranking on demand.
func (s *Scheme) Filtered() bool { return s != nil && s.filter != nil }

// Admits reports whether the scheme's filter lets a report of trouble count.
func (s *Scheme) Admits(f *feature.Features, site *geo.Point) bool {
	return !s.Filtered() || s.admits(f, site, s.Match(f, site))
}

// admits is Admits, given the report's event.
func (s *Scheme) admits(f *feature.Features, site *geo.Point, event int) bool {
	switch filter := s.filter; {
	case filter == nil:
		return true
	case filter.Kinds != 0 && filter.Kinds&(f.Kinds|1<<f.Kind) == 0:
		return false
	case filter.SouthWest == filter.NorthEast:
		return true
	}
	at := s.placeOf(f, site, event)
	return at != nil && s.filter.holds(*at)
}

// placeOf returns where a report counts as being, or nil. That is where its event is, or its part of a merged
// one, even if it has no pin or came from a distant shelter. Only one that covers ground is shared out by its pins.
func (s *Scheme) placeOf(f *feature.Features, site *geo.Point, event int) (own *geo.Point) {
	switch f.Source {
	case feature.Pin, feature.Gazetteer, feature.Site:
		own = &f.Place
	case feature.Nowhere:
	}
	if event < 0 || s.centres[event] == nil {
		return own
	}
	part, coversGround := s.matcher.Part(f, site, event)
	holds := func(d catalog.Disc) bool { return d.Holds(*own, 0) }
	switch {
	case part == nil || len(part.Shape) == 0:
		return s.centres[event]
	case own != nil && coversGround && slices.ContainsFunc(part.Shape, holds):
		return own
	}
	return centreOf(part)
}
