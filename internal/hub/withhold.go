package hub

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
)

// RankingPatience is how long after an epoch's end its ranking is overdue.
const RankingPatience = 30 * time.Second

var (
	errUnconfirmed = errors.New("this hub is new, restored or copied, and serves nothing until the cloudlets have said what they remember of the cluster; " +
		"start them and any other hubs, and try again in a minute. To go on without any, stop every hub and run `crest restore`")
	errBehind  = errors.New("this hub is restored, or has lost part of its disk, and answers only once a leader has caught it up; ask another hub")
	errOverdue = errors.New("the next ranking is overdue; read the leading hub's log")
	errLost    = errors.New("the cloudlets remember a history that this hub has lost, so it serves nothing; stop every hub, and run " +
		"`crest restore FILE` with a backup, or `crest restore --empty` to accept the loss")
)

// withheld returns why the hub must serve nothing, or nil.
func (h *hub) withheld() error {
	if state := h.roster().Find(h.cfg.ID).State; state == config.Leaving || state == "" {
		return errRemoved
	}
	if links := h.links.Load(); links != nil && links.history.isOutdated() {
		return errOutdated
	}
	// Several hubs hold a restored backup for a moment before their leader can add what it lacks.
	if owed := h.owed.Load(); owed > 0 && h.ledger.Facts() < owed {
		return errBehind
	}
	h.owed.Store(0)
	return map[ledger.Integrity]error{ledger.Unconfirmed: errUnconfirmed, ledger.Lost: errLost}[h.ledger.Integrity()]
}

// unready returns a function that says why a hub which started then cannot do its job, or nil.
func (h *hub) unready(started time.Time) func() error {
	return func() error {
		if own := h.ownTroubles(); len(own) > 0 {
			return errors.New(own[0].Text)
		}
		if err := h.clock.unset(); err != nil {
			return err
		}
		latest, patience := h.ledger.Latest(), h.ledger.FirstRules().Settings.Epoch()+RankingPatience
		if latest != nil && min(h.clock.now().Sub(latest.EndsAt), time.Since(started)) > patience {
			return errOverdue
		}
		return nil
	}
}

// callingTime is long enough for any cloudlet that is in reach to notice the hub and call.
func (h *hub) callingTime() time.Duration {
	return min(h.ledger.FirstRules().Settings.Epoch()+4*time.Second, time.Minute)
}

// confirm gives the cloudlets time to say what they remember, if nothing else vouches for the ledger.
func (h *hub) confirm(ctx context.Context, remembered *history, silenced func() bool) error {
	if h.ledger.Integrity() != ledger.Unconfirmed {
		return nil
	}
	slog.Info(errUnconfirmed.Error())
	deadline := time.Now().Add(h.callingTime())
	// A new hub looks like one whose machine was replaced, and whose first token may have been revoked.
	needsOne := h.ledger.Reach().Guessed == 0
	for sleep.For(ctx, 20*time.Millisecond) {
		if silenced() {
			deadline = time.Now().Add(h.callingTime())
		}
		silent, all := remembered.unheard()
		if silent == 0 || time.Now().After(deadline) && len(remembered.recalled) == 0 && (silent < all || !needsOne) {
			return h.ledger.Confirm(h.clock.now())
		}
	}
	return nil
}

// takeBack brings the ledger up to what a cloudlet remembers. If that is a whole
// history of which no operator has accepted the loss, the hubs then wait for one.
func (h *hub) takeBack(remembered ledger.Reach) error {
	now, own := h.clock.now(), h.ledger.Reach()
	bound := reachBy(now, h.ledger.FirstRules().Settings)
	if own.Guessed == 0 && own.Join(remembered).Born != own.Born {
		return h.ledger.DeclareLost(remembered.Join(bound), now)
	}
	bound.Guessed = 0 // the cloudlets are being heard already
	return h.ledger.Reincarnate(remembered.Join(bound), now)
}
