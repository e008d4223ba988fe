package ranker

import (
	"context"
	"log/slog"
	"reflect"
	"runtime"
	"sync"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/hub/edge"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/votestore"
	"crest/internal/rounds"
)

// studyGap is how often a successor looks at its leader while a ranking is due, and for new copies once that is silent.
const studyGap = 50 * time.Millisecond

// Understudy does the I/O for a rounds.Understudy, at one of several hubs.
type Understudy struct {
	Ledger *ledger.Ledger
	Votes  *votestore.Store
	Clock  *fleetclock.Clock
	// Briefings returns a copy of those that this hub has been given. Copy is that of the hub's link.Port.
	Briefings func() edge.Briefings
	Copy      func(publicKey string, since time.Time) []byte
	// RankingDue is as in a peers.Line. HearsLeader is true while this hub follows another that is not silent.
	RankingDue, HearsLeader func() bool

	mu sync.Mutex
	// study is nil unless one is under way. It is of this fleet, and has the copies of those in taken.
	study *rounds.Understudy
	fleet []ledger.Member
	taken map[string]bool
	// hasPanicked puts off any study until the next epoch's end.
	hasPanicked bool
}

// Run studies each ranking that is due while the leader is silent, until ctx ends.
func (u *Understudy) Run(ctx context.Context) {
	settings := u.Ledger.FirstRules().Settings
	for {
		running := settings.EpochOf(u.Clock.Now())
		if !sleep.For(ctx, min(settings.End(running).Sub(u.Clock.Now()), longestSleep)) {
			return
		}
		if settings.EpochOf(u.Clock.Now()) == running {
			continue
		}
		for cut := time.Now().Add(settings.End(running).Sub(u.Clock.Now())); u.RankingDue() && sleep.For(ctx, studyGap); {
			for u.look(cut) && ctx.Err() == nil {
			}
		}
		u.mu.Lock()
		u.drop()
		u.hasPanicked = false
		u.mu.Unlock()
	}
}

// look works for one turn, after which the hub may take over, and reports whether there is more to do.
func (u *Understudy) look(cut time.Time) (goesOn bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.hasPanicked || u.HearsLeader() {
		u.drop()
		return false
	}
	if err := contain.Run(func() error { goesOn = u.turn(cut); return nil }); err != nil {
		slog.Error("cannot work a ranking out ahead of an election; this is a bug in crest", "error", err)
		u.study, u.hasPanicked = nil, true
	}
	return goesOn
}

func (u *Understudy) turn(cut time.Time) (goesOn bool) {
	if u.study == nil {
		briefings := u.Briefings()
		if len(briefings) == 0 {
			return false
		}
		u.fleet, u.taken = u.Ledger.Fleet(), map[string]bool{}
		u.study = rounds.NewUnderstudy(rounds.Config{
			Fleet: roundsFleet(u.fleet, nil), Ledger: u.Ledger, Votes: u.Votes, Returning: u.Ledger.Returning, Briefings: briefings, Cores: runtime.GOMAXPROCS(0),
		}, u.Clock.Now())
	}
	copies, latest := map[string][]byte{}, u.Ledger.Latest()
	for _, m := range u.fleet {
		if u.taken[m.ID] || edge.IsShutOut(m, latest) {
			continue
		}
		if data := u.Copy(m.PublicKey, cut); data != nil {
			copies[m.ID], u.taken[m.ID] = data, true
		}
	}
	return u.study.Study(copies)
}

// drop needs the lock.
func (u *Understudy) drop() {
	if u.study != nil {
		u.study.Close()
	}
	u.study, u.fleet, u.taken = nil, nil, nil
}

// takeOver returns the coordinator of the study under way, or nil if there is none, or it is of no use. u may be nil.
func (u *Understudy) takeOver(fleet []ledger.Member, setup rounds.Config, now func() time.Time) (c *rounds.Coordinator) {
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.study != nil && reflect.DeepEqual(fleet, u.fleet) {
		c, u.study = u.study.TakeOver(setup, now()), nil
		slog.Info("has worked on the ranking during the election", "copies", len(u.taken), "of_use", c != nil)
	}
	u.drop()
	return c
}
