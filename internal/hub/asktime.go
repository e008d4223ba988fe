package hub

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/config"
)

const (
	// tellingTime is how long a cloudlet that has linked may take to tell its time.
	tellingTime = 2 * time.Second
	// driftDivisor allows twice the 100 parts in a million by which a cloudlet's clock may drift without a hub.
	driftDivisor = 5000
)

// cloudletTimes is what the cloudlets that have called say of the fleet's clock.
type cloudletTimes struct {
	mu     sync.Mutex
	called map[string]bool
	// ahead is how far each that has kept the time is ahead of the hub.
	ahead map[string]time.Duration
}

func (t *cloudletTimes) note(cloudlet string, theirs, ours time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.called[cloudlet] = true
	// The hub's is a time that is known to have passed.
	if ahead := theirs.Sub(ours); ahead > -maxDrift {
		t.ahead[cloudlet] = max(ahead, 0)
	}
}

func (t *cloudletTimes) sorted() (leads []time.Duration, called int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Sorted(maps.Values(t.ahead)), len(t.called)
}

// checkWallClocks ends the clock's doubt. After a boot, a wall clock that is a day ahead looks like a day's
// outage, and a step forward cannot be undone. Cloudlets that stayed up know better, so they are asked before they are told.
func (h *hub) checkWallClocks(ctx context.Context) (err error) {
	if !h.hasHistory() {
		h.clock.trustWalls()
		return nil
	}
	h.clock.notBefore(h.passed())
	told, options := cloudletTimes{called: map[string]bool{}, ahead: map[string]time.Duration{}}, h.linkOptions()
	options.Now = func() time.Time { return time.Time{} }
	options.OnClock = func(cloudlet string, theirs time.Time) { told.note(cloudlet, theirs, h.clock.now()) }
	listener, err := link.Listen(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()

	fleet, deadline := len(options.Cloudlets)-len(options.Revoked), time.Now().Add(h.callingTime())
	for h.clock.doubting() && sleep.For(ctx, watchGap) {
		leads, called := told.sorted()
		if called == 0 && listener.Silenced() {
			deadline = time.Now().Add(h.callingTime())
		}
		if called > fleet/2 || fleet == 0 { // Calls for help wait meanwhile, so the rest are not waited for.
			deadline = time.Now().Add(min(time.Until(deadline), tellingTime))
		}
		step, known := h.clock.proposedStep()
		switch {
		case known && slices.ContainsFunc(leads, func(ahead time.Duration) bool { return confirms(ahead, step) }):
			h.clock.trustWalls()
		case !known || time.Now().Before(deadline):
		case called > 0 || step < absurd || fleet == 0:
			return h.settle(step, leads, fleet)
		case len(h.roster().In(config.Voting)) > 1:
			return &consensus.Handover{Why: "no cloudlet has called to confirm the wall clocks"}
		}
	}
	return nil
}

// confirms reports whether a cloudlet that is so far ahead agrees with a step, but for its drift.
func confirms(ahead, step time.Duration) bool {
	return (ahead - step).Abs() <= maxDrift+step/driftDivisor
}

func (h *hub) settle(step time.Duration, leads []time.Duration, fleet int) error {
	instead, overruled := overrule(step, leads, fleet)
	if !overruled {
		h.clock.trustWalls()
		return nil
	}
	slog.Warn("the cloudlets have kept another time than the wall clock's, and the fleet goes on with theirs",
		"wall_clock_ahead", (step - instead).Round(time.Second), "cloudlets", len(leads))
	h.clock.resume(reading{h.clock.now().Add(instead), h.clock.uptime()})
	// A restore without a witness has bounded the lost epochs by the wall clock, which may be behind.
	if guessed := h.witness.Record().Reach.Guessed; guessed > h.ledger.Reach().Guessed || guessed > 0 && h.ledger.Integrity() == ledger.Unconfirmed {
		bound := reachBy(h.clock.now(), h.ledger.FirstRules().Settings)
		bound.Guessed = guessed
		return h.witness.NoteReach(bound)
	}
	return nil
}

// overrule returns the step to take in place of the wall clocks', which no cloudlet confirms. A shorter
// one can be made up with `crest accept-clock`. A longer one is for good, so it takes most of the fleet.
func overrule(step time.Duration, leads []time.Duration, fleet int) (instead time.Duration, overruled bool) {
	if len(leads) == 0 {
		return 0, false
	}
	if middle := leads[len(leads)/2]; middle < step {
		return middle, true
	}
	if most := len(leads) - 1 - fleet/2; most >= 0 && leads[most] > step {
		return leads[most], true
	}
	return 0, false
}
