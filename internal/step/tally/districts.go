package tally

import (
	"math/bits"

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

// DistrictOf returns the district that a report is sampled for: roughly that of its place, or else of its cloudlet. It is -1 without either.
func (s *Scheme) DistrictOf(f *feature.Features, site *geo.Point) int {
	switch site = f.SentFrom(site); {
	case s.grid == nil:
	case f.Distant != nil:
		return s.grid.At(f.AtDistantPin().Place)
	case f.Source != feature.Nowhere:
		return s.grid.At(f.Place)
	case site != nil:
		return s.grid.At(*site)
	}
	return -1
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
			return min(q.Stride, q.Districts.Of(s.DistrictOf(&v.Features, site)))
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
