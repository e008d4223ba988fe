package recovery

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/hub/memo"
	"crest/internal/link"
)

var (
	errUnconfirmed = errors.New("this hub is new, restored or copied, and serves nothing until the cloudlets have said what they remember of the cluster; " +
		"start them and any other hubs, and try again in a minute. To go on without any, stop every hub and run `crest restore`")
	errBehind = errors.New("this hub is restored, or has lost part of its disk, and answers only once a leader has caught it up; ask another hub")
	// ErrLost is what a hub answers while it waits for a restore.
	ErrLost = errors.New("the cloudlets remember a history that this hub has lost, so it serves nothing; stop every hub, and run " +
		"`crest restore FILE` with a backup, or `crest restore --empty` to accept the loss")
)

// Withheld returns why the hub must serve nothing, or nil.
func (s *Service) Withheld() error {
	if s.Members.IsRemoved() {
		return membership.ErrRemoved
	}
	if links := s.Members.Router.Links(); links != nil && links.Memos.IsOutdated() {
		return memo.ErrOutdated
	}
	// Several hubs hold a restored backup for a moment before their leader can add what it lacks.
	if owed := s.owed.Load(); owed > 0 && s.Ledger.Facts() < owed {
		return errBehind
	}
	s.owed.Store(0)
	return map[ledger.Integrity]error{ledger.Unconfirmed: errUnconfirmed, ledger.Lost: ErrLost}[s.Ledger.Integrity()]
}

// leastWaitForMemos leaves slack in short epochs, since a slow cloudlet may be the only one that remembers a revocation.
const leastWaitForMemos = 12 * time.Second

// Confirm gives the cloudlets time to say what they remember, if nothing else vouches for the ledger.
func (s *Service) Confirm(ctx context.Context, remembered *memo.Keeper, silenced func() bool) error {
	if s.Ledger.Integrity() != ledger.Unconfirmed {
		return nil
	}
	slog.Info(errUnconfirmed.Error())
	wait := max(link.CallingTime(s.Ledger.FirstRules().Settings.Epoch()), leastWaitForMemos)
	deadline := time.Now().Add(wait)
	// A new hub looks like one whose machine was replaced, and whose first token may have been revoked.
	needsOne := s.Ledger.Reach().Guessed == 0
	for sleep.For(ctx, 20*time.Millisecond) {
		if silenced() {
			deadline = time.Now().Add(wait)
		}
		silent, all := remembered.Unheard()
		if silent == 0 || time.Now().After(deadline) && !remembered.HasRecall() && (silent < all || !needsOne) {
			return s.Ledger.Confirm(s.Clock.Now())
		}
	}
	return nil
}

// TakeBack brings the ledger up to what a cloudlet remembers. If that is a whole
// history of which no operator has accepted the loss, the hubs then wait for one.
func (s *Service) TakeBack(remembered ledger.Reach) error {
	now, own := s.Clock.Now(), s.Ledger.Reach()
	bound := ledger.BoundAt(now, s.Ledger.FirstRules().Settings)
	if own.Guessed == 0 && own.Join(remembered).Born != own.Born {
		return s.Ledger.DeclareLost(remembered.Join(bound), now)
	}
	bound.Guessed = 0 // the cloudlets are being heard already
	return s.Ledger.Reincarnate(remembered.Join(bound), now)
}
