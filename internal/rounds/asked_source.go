package rounds

import (
	"iter"
	"maps"
	"sync"
	"sync/atomic"

	"crest/internal/base/contain"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// A request's step computes in the background, so that however many run, the rounds never wait for one. Only
// its questions come back to the goroutine of the rounds, and only those touch what the coordinator knows.

// ask runs the step of a ranking on demand.
func (a *attempt) ask() (*step.Result, error) {
	var result *step.Result
	var failure error
	in, query := a.in, a.job.demand.query
	next, stop := iter.Pull(func(put func(func() error) bool) {
		failure = contain.Run(func() (err error) {
			result, err = step.Ask(in, query, demandSource{a: a, put: put})
			return err
		})
	})
	var computing sync.Mutex
	alone := func(work func()) { computing.Lock(); work(); computing.Unlock() }
	defer a.c.config.Background(func() { alone(stop) })
	for {
		var question func() error
		if !a.aside(func() { alone(func() { question, _ = next() }) }) {
			return nil, errStopped
		}
		if question == nil {
			return result, failure
		}
		if err := question(); err != nil {
			return nil, err
		}
	}
}

// aside runs work in the background once a core is spare. It reports false if the attempt stops first.
func (a *attempt) aside(work func()) bool {
	c, d := a.c, a.job.demand
	if !a.await(c.hasSpareCore) {
		return false
	}
	var done atomic.Bool
	d.computing.Add(1)
	c.config.Background(func() {
		work()
		d.computing.Add(-1)
		done.Store(true)
	})
	return a.await(done.Load)
}

// hasSpareCore reports whether another request may compute.
func (c *Coordinator) hasSpareCore() bool {
	busy := 0
	for _, j := range c.asked {
		busy += int(j.demand.computing.Load())
	}
	return busy == 0 || busy < c.config.Cores-1 && !c.preparesRanking()
}

// await pauses the step until ready. It reports false if the attempt stops first.
func (a *attempt) await(ready func() bool) bool {
	for !ready() {
		if !a.pause(struct{}{}) {
			return false
		}
	}
	return true
}

// demandSource is an attempt as a source for the background. A ranking on demand asks none of the other questions of a step.Source.
type demandSource struct {
	step.Source

	a *attempt
	// put runs a question on the goroutine of the rounds, unless the attempt has stopped. Its error stops the attempt.
	put func(question func() error) bool
}

func onRounds[T any](s demandSource, question func() (T, error)) (answer T, err error) {
	err = errStopped
	s.put(func() error { answer, err = question(); return err })
	return answer, err
}

func (s demandSource) Load(at tally.Moment) (tally.Load, error) {
	return onRounds(s, func() (tally.Load, error) { return s.a.Load(at) })
}

func (s demandSource) Guards(scheme *tally.Scheme, least uint64, limit int) ([]guard.Sum, error) {
	return onRounds(s, func() ([]guard.Sum, error) { return s.a.Guards(scheme, least, limit) })
}

func (s demandSource) Earlier(scheme *tally.Scheme) (counts map[uint64]uint64) {
	s.put(func() error { counts = s.a.Earlier(scheme); return nil })
	return counts
}

func (s demandSource) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	a := s.a
	if q.Unmatched != nil {
		s.foreseeSamples(q)
		s.answerHeld(q.Unmatched, &q, func(p *peer, k *knowledge, window *tally.Window) func() func() {
			sample := sampleOf(p, a.in.Rules, q)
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
	return onRounds(s, func() ([][]tally.Drawn, error) { return a.Evidence(q) })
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
	return onRounds(s, func() (step.Top, error) { return s.a.Top(scheme, k, f) })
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
