package recovery

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/calls"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
	"crest/internal/model/health"
	"crest/internal/model/homeward"
)

// Service is one hub's recovery.
type Service struct {
	Config  *config.Hub
	Witness *witness.Witness
	Ledger  *ledger.Ledger
	Clock   *fleetclock.Clock
	Members *membership.Service
	Outbox  *outbox.Box
	Calls   *calls.Register
	// TakeLapsed commits the decisions of a removed hub, which show in their rows but close no call.
	TakeLapsed func(context.Context, []homeward.Item) ([]uint64, error)

	// firstStart means that the state folder came straight from `crest init`.
	firstStart bool
	// unwitnessed means that the hub started with rankings of which its witness knew nothing.
	unwitnessed bool
	// owed is how many facts the witness knew of at the start, until the ledger has as many.
	owed atomic.Uint64
	// unregained means that a ledger in partedDir could not be read.
	unregained atomic.Bool
	// uninherited has the IDs of the former hubs whose ledgers are on offer, and cannot be read.
	uninherited sync.Map
}

// Begin compares the ledger with its witness, which from then on follows it.
func (s *Service) Begin() error {
	s.owed.Store(s.Witness.Record().Reach.Facts)
	s.unwitnessed = s.Witness.Record().Reach.Facts == 0 && s.Ledger.Latest() != nil
	s.firstStart = os.Remove(filepath.Join(s.Config.Dir, config.FirstStartFile)) == nil
	return s.Ledger.Witness(s.Witness.NoteReach)
}

// PrepareAlone readies a lone hub's ledger. It comes before the API, where a ruling would make the ledger look whole.
func (s *Service) PrepareAlone(ctx context.Context) error {
	if err := s.loadBackup(); err != nil {
		return err
	}
	// A new ledger is withheld until it is prepared, and must not bear a wrong date.
	if awaitsDate := s.Clock.Doubting() && !fleetclock.HasHistory(s.Ledger, s.Witness); !awaitsDate {
		if err := s.PrepareLedger(ctx); err != nil {
			return err
		}
	}
	return s.doubtIfCopied()
}

// Run keeps the trace and brings back decisions and calls, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.regain(ctx) })
	group.Go(func() error { return s.keepTrace(ctx) })
	group.Go(func() error { s.keepRevokedCalls(ctx); return nil })
	if s.Members.Network != nil {
		group.Go(func() error { s.inheritDecisions(ctx); return nil })
		group.Go(func() error { s.offerDecisions(ctx); return nil })
	}
	return group.Wait()
}

// Troubles lists the decisions that this hub cannot yet bring back.
func (s *Service) Troubles() (troubles []health.Trouble) {
	if s.unregained.Load() {
		troubles = append(troubles, health.DecisionLost.At(s.Config.ID, "It cannot bring back the decisions that the other hubs went on without. Read its log."))
	}
	for id := range s.uninherited.Range {
		troubles = append(troubles, health.DecisionLost.At(s.Config.ID, fmt.Sprintf("It cannot yet fetch the decisions of the former hub %s. Keep that hub running, and read this one's log.", id)))
	}
	return troubles
}

// stopped is a hub that Restore or Recover works on.
type stopped struct{ *membership.Keeper }

func newStopped(cfg *config.Hub) (stopped, error) {
	k, err := membership.NewKeeper(cfg)
	return stopped{k}, err
}

// toRestore returns a stopped hub with the roster that it would have after a restore.
func toRestore(cfg *config.Hub, w *witness.Witness, inBackup *config.Roster) (stopped, error) {
	h, err := newStopped(cfg)
	if err != nil {
		return h, err
	}
	h.Witness = w
	return h, h.LoadForRestore(inBackup)
}
