package step

import "time"

// Learn must fit in the lead. If it does not, the next starts late too, and rankings never catch up.

// hurried reports whether the epochs are too short for so long a ranking. Its catalog
// then takes the links most of the lead, which leaves no time for a second large sample.
func (r *run) hurried() bool {
	const perRank = 15 * time.Millisecond
	return r.Rules.Settings.Lead() < perRank*time.Duration(r.k)
}

// mostUnmatched returns how many unmatched votes Learn has time to fetch and group.
func (r *run) mostUnmatched() uint64 {
	const perMs = 2
	if r.hurried() {
		return mostUnguarded / 4
	}
	return min(max(mostUnguarded, perMs*uint64(r.Rules.Settings.Lead().Milliseconds())), 4*r.sampleCap())
}
