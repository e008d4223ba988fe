package tally

import (
	"cmp"
	"math/bits"
	"slices"

	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/step/feature"
)

// Strides gives each district a stride, as one byte with its logarithm to base 2.
type Strides string

// mostLevel is far beyond any load.
const mostLevel = 40

// StridesOf rounds strides down to powers of two.
func StridesOf(strides []uint64) Strides {
	levels := make([]byte, len(strides))
	for d, stride := range strides {
		levels[d] = byte(min(bits.Len64(max(stride, 1))-1, mostLevel))
	}
	return Strides(levels)
}

// Of returns a district's stride, or a very long one if it has none.
func (s Strides) Of(district int) uint64 {
	if district < 0 || district >= len(s) {
		return 1 << mostLevel
	}
	return 1 << min(s[district], mostLevel)
}

// Whereabouts returns the point that gives an unmatched report its district: its place, or else its cloudlet's, if that is known.
func (s *Scheme) Whereabouts(f *feature.Features, site *geo.Point) (_ geo.Point, known bool) {
	switch site = f.SentFrom(site); {
	case f.Distant != nil:
		return f.AtDistantPin().Place, true
	case f.Source != feature.Nowhere && !s.OnPlaceholder(f):
		return f.Place, true
	case site != nil:
		return *site, true
	}
	return geo.Point{}, false
}

// SampledFor returns the districts that an unmatched report may lie in, for all that a cloudlet knows. It repeats some, and has -1 for none.
func (s *Scheme) SampledFor(f *feature.Features, site *geo.Point) (none district.Around) {
	if at, known := s.Whereabouts(f, site); known && s.grid != nil {
		return s.grid.Around(at)
	}
	for i := range none {
		none[i] = -1
	}
	return none
}

// districtOf returns the one of SampledFor with the shortest stride, or -1 if the query has no Districts.
func (q Query) districtOf(f *feature.Features, site *geo.Point) int {
	if q.Districts == "" {
		return -1
	}
	near := q.Unmatched.SampledFor(f, site)
	return slices.MinFunc(near[:], func(a, b int) int { return cmp.Compare(q.Districts.Of(a), q.Districts.Of(b)) })
}

// strayStride returns the stride of an unmatched vote, under a query that has no Guards.
func (q Query) strayStride(f *feature.Features, site *geo.Point) uint64 {
	return min(q.Stride, q.Districts.Of(q.districtOf(f, site)))
}

// FloorOf returns the stride that Window.Sample thinned a sample to, or 1. The weights need not show it, since only votes of less value stand for others.
func FloorOf(sample []Drawn) uint64 {
	if i := slices.IndexFunc(sample, func(d Drawn) bool { return d.Floor != 0 }); i >= 0 {
		return sample[i].Floor
	}
	return 1
}

// timesPerEvent is how many times a query's PerEvent the heaviest events of a district give.
const timesPerEvent = 4

// strideByDistrict returns a function that gives each vote's stride under a query that has Districts.
func (q Query) strideByDistrict(site *geo.Point) func(*Vote) uint64 {
	s, ofEvent := q.Unmatched, map[int]uint64{}
	return func(v *Vote) uint64 {
		event := -1
		if q.PerEvent > 0 {
			event = s.Match(&v.Features, site)
		}
		if event < 0 {
			return q.strayStride(&v.Features, site)
		}
		if ofEvent[event] == 0 {
			e := &s.Events[event]
			stride := uint64(1) << e.LogScore / max(e.Weight, 1) / q.PerEvent
			if centre := centreOf(e); centre != nil && s.grid != nil {
				stride = min(stride, max(stride/timesPerEvent, q.Districts.Of(s.grid.At(*centre))))
			}
			ofEvent[event] = max(min(q.Stride, stride), 1)
		}
		return ofEvent[event]
	}
}
