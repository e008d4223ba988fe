package rounds

import (
	"iter"
	"sync"
	"sync/atomic"

	"crest/internal/base/contain"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Only the regular job computes on the goroutine of the rounds. The step of a revision, a late epoch or a request runs in the
// background, on inputs that never change. Its questions come back to the rounds, and only those touch what the coordinator knows.

// inBackground runs a step there.
func (a *attempt) inBackground(compute func(backgroundSource) (*step.Result, error)) (*step.Result, error) {
	var result *step.Result
	var failure error
	next, stop := iter.Pull(func(put func(func() error) bool) {
		failure = contain.Run(func() (err error) {
			result, err = compute(backgroundSource{a, put})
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

// aside runs work in the background, and that of a request only once a core is spare. It reports false if the attempt stops first.
func (a *attempt) aside(work func()) bool {
	c := a.c
	running := &c.worker.running
	if d := a.job.demand; d != nil {
		if running = &d.computing; !a.await(c.hasSpareCore) {
			return false
		}
	}
	var done atomic.Bool
	running.Add(1)
	c.config.Background(func() {
		work()
		done.Store(true)
		running.Add(-1)
		c.pressed.Store(true)
	})
	c.worker.hasJob = c.worker.hasJob || a.job.demand == nil && !done.Load()
	return a.await(done.Load)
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

// backgroundSource is an attempt as a step.Source for the background.
type backgroundSource struct {
	a *attempt
	// put runs a question on the goroutine of the rounds, unless the attempt has stopped. Its error stops the attempt.
	put func(question func() error) bool
}

func onRounds[T any](s backgroundSource, question func() (T, error)) (answer T, err error) {
	err = errStopped
	s.put(func() error { answer, err = question(); return err })
	return answer, err
}

func (s backgroundSource) Load(at tally.Moment) (tally.Load, error) {
	return onRounds(s, func() (tally.Load, error) { return s.a.Load(at) })
}

func (s backgroundSource) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	return onRounds(s, func() ([][]tally.Drawn, error) { return s.a.Evidence(q) })
}

func (s backgroundSource) Latest(scheme *tally.Scheme, stride uint64, districts tally.Strides, f step.Forecast) ([][]tally.Drawn, error) {
	return onRounds(s, func() ([][]tally.Drawn, error) { return s.a.Latest(scheme, stride, districts, f) })
}

func (s backgroundSource) Top(scheme *tally.Scheme, k int, f step.Forecast) (step.Top, error) {
	return onRounds(s, func() (step.Top, error) { return s.a.Top(scheme, k, f) })
}

func (s backgroundSource) Districts(scheme *tally.Scheme, q step.Quota) ([][]step.Scored, error) {
	return onRounds(s, func() ([][]step.Scored, error) { return s.a.Districts(scheme, q) })
}

func (s backgroundSource) Guards(scheme *tally.Scheme, least uint64, limit int) ([]guard.Sum, error) {
	return onRounds(s, func() ([]guard.Sum, error) { return s.a.Guards(scheme, least, limit) })
}

func (s backgroundSource) Moves(scheme *tally.Scheme) (step.Moved, error) {
	return onRounds(s, func() (step.Moved, error) { return s.a.Moves(scheme) })
}

func (s backgroundSource) Earlier(scheme *tally.Scheme) (counts map[uint64]uint64) {
	s.put(func() error { counts = s.a.Earlier(scheme); return nil })
	return counts
}

func (s backgroundSource) Cuts() (cuts []uint64) {
	s.put(func() error { cuts = s.a.Cuts(); return nil })
	return cuts
}

func (s backgroundSource) Sizes() (sizes []uint64) {
	s.put(func() error { sizes = s.a.Sizes(); return nil })
	return sizes
}
