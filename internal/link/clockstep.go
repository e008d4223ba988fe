package link

import (
	"errors"
	"time"

	"crest/internal/base/sleep"
)

const (
	// A change of more than clockStep within stepPoll is a step of the hub's clock.
	clockStep = time.Second
	stepPoll  = 200 * time.Millisecond
	// StepSpreads is how long a step takes to reach a cloudlet behind a satellite.
	StepSpreads = 3 * time.Second
)

var errClockStepped = errors.New("the hub's clock was set, so the cloudlet must read it again")

// watchClock closes every link when the hub's clock steps. A cloudlet reads it as
// it connects again, and would otherwise misdate its reports until its next reading.
func (l *Listener) watchClock() {
	var last clockSample
	for sleep.For(l.ctx, stepPoll) {
		was, before := last, time.Now()
		last = clockSample{hubTime: l.now().Round(0), at: before}
		last.roundTrip = time.Since(before)
		if was.hubTime.IsZero() || last.hubTime.IsZero() || last.differsFrom(was) <= clockStep+last.roundTrip+was.roundTrip {
			continue
		}
		for _, m := range l.fleet.all() {
			if conn := m.conn(); conn != nil {
				conn.closeFor(errClockStepped)
			}
		}
	}
}
