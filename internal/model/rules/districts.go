package rules

// DefaultDistrictK is the length of a district's ranking, unless another is given.
const DefaultDistrictK = 10

// WithoutDistricts returns the rules that a cloudlet starts with. It has no use for borders, which may be large.
func (r *Rules) WithoutDistricts() *Rules {
	bare := *r
	bare.Districts, bare.DistrictK = nil, 0
	return &bare
}
