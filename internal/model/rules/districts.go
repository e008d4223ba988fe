package rules

import (
	"errors"

	"crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/model/position"
)

// DefaultDistrictK is the length of a district's ranking, unless another is given.
const DefaultDistrictK = 10

// WithoutDistricts returns the rules that a cloudlet starts with. It has no use for borders, which may be large.
func (r *Rules) WithoutDistricts() *Rules {
	bare := *r
	bare.Districts, bare.DistrictK = nil, 0
	return &bare
}

// CheckDistricts refuses districts that are all out of every cloudlet's reach, since their rankings would stay empty.
func CheckDistricts(districts *district.Map, sites map[string]geo.Point) error {
	for _, site := range sites {
		if _, inReach := districts.Nearest(site, position.ReachM); inReach {
			return nil
		}
	}
	if len(sites) == 0 {
		return nil
	}
	return errors.New("every district is far from every cloudlet; check that it is the right region, and that each point has its longitude first")
}
