package fleetclock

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
	"crest/internal/hub/witness"
	"crest/internal/link"
)

const (
	// tellingTime is how long a cloudlet that has linked may take to tell its time.
	tellingTime = 2 * time.Second
	// driftDivisor allows twice the 100 parts in a million by which a cloudlet's clock may drift without a hub.
	driftDivisor = 5000
)

// A Poll asks the cloudlets for the time that they have kept.
type Poll struct {
	Clock   *Clock
	Ledger  *ledger.Ledger
	Witness *witness.Witness
	// Links gives the options with which the hub takes links, and Voters the number of hubs that vote.
	Links  func() link.HubOptions
	Voters func() int
}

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

// Run ends the clock's doubt. After a boot, a wall clock that is a day ahead looks like a day's
// outage, and a step forward cannot be undone. Cloudlets that stayed up know better, so they are asked before they are told.
func (p Poll) Run(ctx context.Context) (err error) {
	if !HasHistory(p.Ledger, p.Witness) {
		if IsFarAhead(p.Clock.Latest()) {
			return p.askForDate(ctx)
		}
		p.Clock.trustWalls()
		return nil
	}
	p.Clock.NotBefore(Passed(p.Ledger, p.Witness))
	told, options := cloudletTimes{called: map[string]bool{}, ahead: map[string]time.Duration{}}, p.Links()
	options.Now = func() time.Time { return time.Time{} }
	options.OnClock = func(cloudlet string, theirs time.Time) { told.note(cloudlet, theirs, p.Clock.Now()) }
	listener, err := link.Listen(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()

	fleet, deadline := len(options.Cloudlets)-len(options.Revoked), time.Now().Add(link.CallingTime(options.Epoch))
	for p.Clock.Doubting() && sleep.For(ctx, watchGap) {
		leads, called := told.sorted()
		if called == 0 && listener.Silenced() {
			deadline = time.Now().Add(link.CallingTime(options.Epoch))
		}
		if called > fleet/2 || fleet == 0 { // Calls for help wait meanwhile, so the rest are not waited for.
			deadline = time.Now().Add(min(time.Until(deadline), tellingTime))
		}
		step, known := p.Clock.proposedStep()
		switch {
		case known && slices.ContainsFunc(leads, func(ahead time.Duration) bool { return confirms(ahead, step) }):
			p.Clock.trustWalls()
		case !known || time.Now().Before(deadline):
		case called > 0 || step < absurd || fleet == 0:
			return p.settle(step, leads, fleet)
		case p.Voters() > 1:
			return &consensus.Handover{Why: "no cloudlet has called to confirm the wall clocks"}
		}
	}
	return nil
}

// confirms reports whether a cloudlet that is so far ahead agrees with a step, but for its drift.
func confirms(ahead, step time.Duration) bool {
	return (ahead - step).Abs() <= maxDrift+step/driftDivisor
}

func (p Poll) settle(step time.Duration, leads []time.Duration, fleet int) error {
	instead, overruled := overrule(step, leads, fleet)
	if !overruled {
		p.Clock.trustWalls()
		return nil
	}
	slog.Warn("the cloudlets have kept another time than the wall clock's, and the fleet goes on with theirs",
		"wall_clock_ahead", (step - instead).Round(time.Second), "cloudlets", len(leads))
	p.Clock.resume(reading{p.Clock.Now().Add(instead), p.Clock.uptime()})
	// A restore without a witness has bounded the lost epochs by the wall clock, which may be behind.
	if guessed := p.Witness.Record().Reach.Guessed; guessed > p.Ledger.Reach().Guessed || guessed > 0 && p.Ledger.Integrity() == ledger.Unconfirmed {
		bound := ledger.BoundAt(p.Clock.Now(), p.Ledger.FirstRules().Settings)
		bound.Guessed = guessed
		return p.Witness.NoteReach(bound)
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
