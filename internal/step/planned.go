package step

import (
	"crest/internal/model/geo"
	"crest/internal/step/tally"
)

// A plan's strides suit the reports that Learn saw. A surge since then, or a cloudlet that Learn lacked, can give any number of
// votes at those strides. So every sample that follows a plan is thinned to what the step has time to learn from.

// thinned returns the answers to a query of the plan, with no more votes than the step can take.
func (r *run) thinned(q tally.Query, samples [][]tally.Drawn) [][]tally.Drawn {
	if r.Rules.Settings.EvidencePerEvent == 0 {
		return samples
	}
	sites := make([]*geo.Point, len(r.Producers))
	for i, p := range r.Producers {
		sites[i] = r.Rules.Site(p.ID)
	}
	return tally.Thin(samples, sites, q, int(r.mostPlanned(q)))
}

// mostPlanned returns the most votes that a step takes for a query of the plan. Up to the learning cut, that is
// twice what Learn aims at. Later ones are learnt while the ranking waits.
func (r *run) mostPlanned(q tally.Query) uint64 {
	if q.At == tally.Early {
		return 2 * (r.mostUnmatched() + uint64(len(q.Districts))*r.mostStraysEach())
	}
	return r.sampleCap()
}
