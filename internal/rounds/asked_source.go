package rounds

import (
	"maps"

	"crest/internal/step"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// ask runs the step of a ranking on demand.
func (a *attempt) ask() (*step.Result, error) {
	in, query := a.in, a.job.demand.query
	return a.inBackground(func(s backgroundSource) (*step.Result, error) { return step.Ask(in, query, demandSource{s}) })
}

// hasSpareCore reports whether another request may compute.
func (c *Coordinator) hasSpareCore() bool {
	busy := 0
	for _, j := range c.asked {
		busy += int(j.demand.computing.Load())
	}
	return busy == 0 || busy < c.config.Cores-1 && !c.preparesRanking()
}

// demandSource also counts in the background the votes that the hub holds, since many requests may run at once.
type demandSource struct{ backgroundSource }

func (s demandSource) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	a := s.a
	if q.Unmatched != nil {
		s.foreseeSamples(q)
		s.answerHeld(q.Unmatched, &q, func(p *peer, k *knowledge, window *tally.Window) func() func() {
			sample := sampleOf(a.job.budgetOf(p), a.in.Rules, q)
			key := keyOf(sample, q.Unmatched)
			if k.hasSample(key, q) {
				return nil
			}
			return func() func() {
				drawn, _ := window.Sample(q, sample.Limit)
				return func() { k.samples[key] = drawn }
			}
		})
	}
	return s.backgroundSource.Evidence(q)
}

// foreseeSamples estimates from the uniform sample how many votes each producer will draw. Most have few of any one area.
func (s demandSource) foreseeSamples(q tally.Query) {
	a, likely := s.a, map[*peer]int{}
	for i, sample := range a.uniform {
		mass, site := a.stride, a.in.Rules.Site(a.in.Producers[i].ID)
		for _, d := range sample {
			if q.Unmatched.Guards(&d.Features, site) {
				mass += d.Weight
			}
		}
		likely[a.peers[i]] = 1 + int(mass/max(q.Stride, uint64(a.in.Rules.Settings.Window+1)/2))
	}
	s.put(func() error { a.job.demand.likelyVotes = likely; return nil })
}

func (s demandSource) Top(scheme *tally.Scheme, k int, f step.Forecast) (step.Top, error) {
	s.answerHeld(scheme, nil, func(p *peer, k *knowledge, window *tally.Window) func() func() {
		held := s.a.votesOf(k)
		if held.sums[scheme.Digest] != nil || !p.canCount(scheme, k) {
			return nil
		}
		return func() func() {
			sums := window.Count(scheme)
			return func() { held.sums[scheme.Digest] = sums }
		}
	})
	return s.backgroundSource.Top(scheme, k, f)
}

// answerHeld does the work of a question under a scheme for the producers whose votes the hub holds. plan returns one
// producer's work, or nil. The work runs in the background, and returns what keeps its result.
func (s demandSource) answerHeld(scheme *tally.Scheme, sample *tally.Query, plan func(*peer, *knowledge, *tally.Window) (work func() (keep func()))) {
	var works []func() func()
	s.put(func() error {
		a := s.a
		a.job.demand.schemes[scheme.Digest] = true
		if err := a.awaitVotes(sample); err != nil {
			return err
		}
		a.job.demand.unfetched = len(a.known)
		for i, k := range a.known {
			if held := a.votesOf(k); held != nil {
				a.job.demand.unfetched--
				window := *held.window
				window.Censuses = maps.Clone(a.peers[i].censuses)
				if work := plan(a.peers[i], k, &window); work != nil {
					works = append(works, work)
				}
			}
		}
		return nil
	})
	results := make([]func(), len(works))
	parallel.Each(len(works), func(i int) { results[i] = works[i]() })
	s.put(func() error {
		for _, keep := range results {
			keep()
		}
		return nil
	})
}
