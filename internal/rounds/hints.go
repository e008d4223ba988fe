package rounds

import (
	"slices"

	"crest/internal/rounds/bounds"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// hints are what the latest steps say about the next push. They affect its size
// and the chance of a pull, never an answer, so a new leader does without.
type hints struct {
	// foreseen is the last epoch that Likely has spoken of.
	foreseen int64
	// dense is true while samples hold nearly every vote.
	dense bool
	// The others are as in bounds.Outlook.
	excess, densest uint64
	warm            []guard.Bucket
}

// usualExcess is there because a sample counts a reporter more than once, and
// its k-th highest estimate is one of the lucky ones.
const usualExcess = 15

func (a *attempt) outlook(s *tally.Scheme, f step.Forecast) bounds.Outlook {
	if a.uniform != nil {
		a.c.dense = !f.Guards || a.in.State.Stride != 0 && max(a.in.State.Stride, a.stride) <= 2
	}
	if a.uniform != nil && f.Guards {
		var sums [guard.Districts]uint64
		for i, sample := range a.uniform {
			s.WeighDistricts(&sums, sample, a.in.Rules.Site(a.peers[i].ID))
		}
		sums[guard.Names] = 0
		a.c.densest = slices.Max(sums[:])
	}
	return bounds.Outlook{Forecast: f, Excess: a.c.excess, Densest: a.c.densest, Warm: a.c.warm}
}

// remember takes hints from the latest ranking.
func (c *Coordinator) remember(a *attempt) {
	top := a.result.Top
	if !a.expected.Guards || len(top) == 0 {
		return
	}
	threshold := top[len(top)-1].Score
	c.warm = bounds.Warm(a.partials(a.result.Scheme), threshold)
	if a.uniform != nil {
		excess := min(max(100*a.expected.Threshold/threshold, 100), 200) - 100
		c.excess = (2*c.excess + excess) / 3
	}
}
