package rounds

import (
	"slices"
	"sync"

	"crest/internal/rounds/bounds"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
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

// smallLoadStride is the longest stride at which a cloudlet sends all its votes in place of a push.
// Beyond it the hub would have to count a large load by itself, after the cut.
const smallLoadStride = 8

func isDense(s *step.State, stride uint64, guards bool) bool {
	return !guards && stride <= smallLoadStride || s.Stride != 0 && stride <= 2
}

// The most buckets that a push opens in case they get hot: at the cut, and when a step counts again.
const (
	mostWarm      = 12
	mostWarmAgain = 400
)

// firstPush notes a scheme as the attempt's latest, and returns what plans its push. An attempt
// that starts again has its answers already, and need not spend the time.
func (a *attempt) firstPush(s *tally.Scheme, f step.Forecast) func() *bounds.Request {
	before := a.scheme
	a.scheme, a.expected = s, f
	if a.uniform != nil && before != s && a.in.Regular() {
		a.c.dense = isDense(a.in.State, max(a.in.State.Stride, a.stride), f.Guards)
	}
	recount := before != nil && before != s || a.taught != nil && before == nil
	a.job.recounts = a.job.recounts || a.taught != nil || recount && before.Digest != s.Digest
	return sync.OnceValue(func() *bounds.Request {
		o := bounds.Outlook{Forecast: f, Excess: a.c.excess, Densest: a.c.densest, Warm: a.c.warm, Recount: recount || s.Filtered()}
		if a.uniform != nil && f.Guards && before != s {
			o.Densest = a.densest(s)
		}
		if s.Filtered() {
			o.Excess, o.Warm = usualExcess, nil
		} else {
			a.c.densest = o.Densest
		}
		// A request's forecast comes from a thin sample. If its first count needed guards, so will the second, and as light ones.
		if recount && s.Filtered() && a.least > 0 {
			o.Guards, o.Threshold, o.Excess = true, a.least, 0
		}
		if recount && o.Guards && before != nil {
			o.Warm = bounds.Warm(a.partials(before), f.Least(o.Likely(), f.Unmatched), mostWarmAgain)
		}
		return bounds.FirstPush(o)
	})
}

// densest estimates the highest sum of one district's windows.
func (a *attempt) densest(s *tally.Scheme) uint64 {
	const parts = 16
	var each [parts][guard.Districts]uint64
	parallel.Each(parts, func(part int) {
		for i := part; i < len(a.uniform); i += parts {
			s.WeighDistricts(&each[part], a.uniform[i], a.in.Rules.Site(a.peers[i].ID))
		}
	})
	var sums [guard.Districts]uint64
	for part := range each {
		for d, sum := range each[part] {
			sums[d] += sum
		}
	}
	sums[guard.Names] = 0
	return slices.Max(sums[:])
}

// remember takes hints from the latest ranking.
func (c *Coordinator) remember(a *attempt) {
	if !a.expected.Guards {
		return
	}
	threshold := a.threshold()
	c.warm = bounds.Warm(a.partials(a.result.Scheme), a.expected.Least(threshold, a.expected.Unmatched), mostWarm)
	if a.uniform != nil && threshold > 0 {
		excess := min(max(100*a.expected.Threshold/threshold, 100), 200) - 100
		c.excess = (2*c.excess + excess) / 3
	}
}

// threshold returns the last ranked score of a finished attempt, or zero if its ranking is not full.
func (a *attempt) threshold() uint64 {
	if top := a.result.Top; len(top) == a.in.Rules.Settings.K {
		return top[len(top)-1].Score
	}
	return 0
}
