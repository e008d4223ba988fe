package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/workload"
)

// A cloudlet is healthy in an epoch if no fault touches it from recovery before
// the epoch's end until grace after it.
const (
	recovery = 2 * longestFault
	grace    = 5 * time.Second
)

func (s *Scenario) span() (first, last int64) {
	settings, logs := s.Rules.Settings, s.logs()
	return settings.EpochOf(logs.first), settings.EpochOf(logs.last)
}

// StrikeAtCuts cuts off, kills or slows a share of the fleet for 20 s in every
// epoch, each at its own moment from a second before the cut to two after it.
func (s *Scenario) StrikeAtCuts(share float64) {
	d := dice{rand.New(rand.NewPCG(s.Seed, 3))}
	first, last := s.span()
	for n := range last - first + 1 {
		for _, i := range d.Perm(len(s.Fleet.Producers))[:int(share*float64(len(s.Fleet.Producers)))] {
			s.Faults = append(s.Faults, workload.Fault{
				AtS: float64(n+1)*s.Rules.Settings.Epoch().Seconds() - 1 + 3*d.Float64(), ForS: longestFault.Seconds(),
				Producer: s.Fleet.Producers[i].ID, Fault: pick(d, workload.Cut, workload.Kill, workload.Slow),
			})
		}
	}
}

// FailOverAtCuts kills the leader at the end of every second epoch, or so long after it.
func (s *Scenario) FailOverAtCuts(after time.Duration) {
	first, last := s.span()
	for epoch := first + 2; epoch <= last; epoch += 2 {
		s.Failovers = append(s.Failovers, s.Rules.Settings.End(epoch).Add(after))
	}
}

// Delays returns, in rising order, how long after its end each of the scenario's
// epochs had a ranking with every healthy cloudlet. leftOut counts the epochs
// whose first ranking lacked one.
func (r *Result) Delays(s *Scenario) (delays []time.Duration, leftOut int) {
	for _, p := range r.Covering(s) {
		if delays = append(delays, p.Delay()); p.Revision > 1 {
			leftOut++
		}
	}
	slices.Sort(delays)
	return delays, leftOut
}

// Delay is from the epoch's end.
func (p *Published) Delay() time.Duration { return p.PublishedAt.Sub(p.EndsAt) }

// Covering returns each epoch's first ranking with every healthy cloudlet. An epoch may have none.
func (r *Result) Covering(s *Scenario) (covering []Published) {
	first, last := s.span()
	start, covered := s.Rules.Settings.End(first-1), map[int64]bool{}
	for _, p := range r.Published {
		end := p.EndsAt.Sub(start)
		healthy := func(m ranking.Missing) bool {
			return !slices.ContainsFunc(s.Faults, func(f workload.Fault) bool {
				return f.Producer == m.ID && f.At() < end+grace && f.At()+f.For() > end-recovery
			})
		}
		if p.Epoch <= last && !covered[p.Epoch] && !slices.ContainsFunc(p.Missing, healthy) {
			covering, covered[p.Epoch] = append(covering, p), true
		}
	}
	return covering
}
