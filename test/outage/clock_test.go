package outage

import (
	"testing"
	"time"

	"crest/internal/lab/bench/wallclock"
	"crest/internal/lab/bench/wallclock/wallclocktest"
)

func TestARunningHubIgnoresAJumpOfItsClock(t *testing.T) {
	t.Parallel()
	hub := program
	if !testing.Short() && !wallclock.Settable(program) {
		hub = wallclocktest.Build(t)
	}
	for _, jump := range []time.Duration{24 * time.Hour, 10 * time.Minute, -24 * time.Hour} {
		t.Run(jump.String(), func(t *testing.T) {
			r := start(t, plan{hubProgram: hub})
			r.tell(far, market, 30)
			before := r.settled()
			r.must(r.clock.Set(jump))
			time.Sleep(2 * time.Second)
			status := get[struct {
				SkewMs int64 `json:"clock_skew_ms"`
			}](r, "/v1/status")
			if said := time.Duration(status.SkewMs) * time.Millisecond; (said - jump).Abs() > time.Minute {
				t.Errorf("the status gives the hub's clock as %v ahead", said)
			}
			r.must(r.clock.Set(0))
			if p := r.settled(); p.EndsAt.After(time.Now().Add(time.Second)) {
				t.Fatalf("the latest ranking ends %v from now", time.Until(p.EndsAt))
			}
			r.unchangedSince(before)
		})
	}
}
