package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// Names are unique only locally, so each neighbourhood has a sample of its own, and is grouped by itself. What a few
// reports cannot show, such as how often pins are wrong, is measured over its region: the neighbourhoods around it,
// up to a gap of earshotM. Nothing beyond that changes its groups.
const earshotM = catalog.EarshotM

// newFleetSample indexes the evidence by neighbourhoods.
func newFleetSample(in Input) *sample {
	s := judgePins(in)
	s.divide()
	s.eachNeighbourhood((*sample).judgeNames)
	return s
}

// divide gives each item to the sample of the neighbourhood that it tells of.
func (s *sample) divide() {
	var all []*sample
	for _, placings := range partition(s.locate(), func(p *placing) int { return p.in }) {
		own := *s
		own.items, own.at = nil, placings[0].at
		for _, p := range placings {
			own.items = append(own.items, p.item)
		}
		all = append(all, &own)
	}
	// The fullest take longest, so they start first.
	sortDown(all, func(own *sample) int64 { return int64(len(own.items)) })
	s.neighbourhoods = all
	for _, region := range s.regions() {
		items := 0
		for _, own := range region {
			items += len(own.items)
		}
		for _, own := range region {
			own.regionItems = items
		}
	}
}

// regions divides the neighbourhoods at the gaps that are wider than earshotM.
func (s *sample) regions() (regions [][]*sample) {
	for left := slices.Clone(s.neighbourhoods); len(left) > 0; {
		region := []*sample{left[0]}
		left = left[1:]
		for i := 0; i < len(region); i++ {
			isNear := func(own *sample) bool { return own.at.DistanceSquared(region[i].at) <= square(earshotM) }
			region, left = append(region, filter(left, isNear)...), slices.DeleteFunc(left, isNear)
		}
		regions = append(regions, region)
	}
	return regions
}

// eachNeighbourhood does some work on each one's sample, in parallel.
func (s *sample) eachNeighbourhood(work func(*sample)) {
	parallel.Each(len(s.neighbourhoods), func(i int) { work(s.neighbourhoods[i]) })
}

// around returns the sample of g's neighbourhood, in which its names are counted. g may be nil.
func (s *sample) around(g *group) *sample {
	switch {
	case g == nil || g.size() == 0:
		return s
	case len(g.pins) > 0:
		return g.pins[0].in
	}
	return g.others[0].in
}
