package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/status"
	"crest/internal/hub/api"
	"crest/internal/hub/consensus"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
)

var (
	// ErrRemoved is what a hub answers once IsRemoved.
	ErrRemoved = errors.New("this hub has been removed from the cluster; ask another, and turn it off once its log says so")
	// ErrNoLongerAlone ends the run of a lone hub to which another was added.
	ErrNoLongerAlone = errors.New("this hub starts again, as one of several")
)

func (s *Service) takeRoster(next config.Roster) error {
	s.Clock.Among(next.In(config.Voting))
	return s.Save(next)
}

func (s *Service) handOverFleet(ctx context.Context, to config.Roster) {
	if s.successors.Store(&to); s.Router.Links() != nil {
		sleep.For(ctx, handOverTime)
	}
}

// handOverTime lets the memo's keeper notice a list of hubs, and a slow link carry it.
const handOverTime = 4 * time.Second

// Change adds or removes a hub.
func (s *Service) Change(ctx context.Context, c api.HubChange) (config.Roster, error) {
	if s.Node != nil {
		return s.Node.Change(ctx, consensus.Change{Add: c.Add, Remove: c.Remove, Force: c.Force})
	}
	return s.addToLone(c)
}

func (s *Service) addToLone(c api.HubChange) (config.Roster, error) {
	s.joining.Lock()
	defer s.joining.Unlock()
	switch {
	case !s.IsLone():
		return config.Roster{}, fmt.Errorf("%w: %w", ledger.ErrUnavailable, ErrNoLongerAlone)
	case c.Add == nil:
		return config.Roster{}, &ledger.Refusal{Reason: "the only hub cannot be removed; add another first"}
	case config.CheckDial(c.OwnPeer) != nil:
		return config.Roster{}, &ledger.Refusal{Reason: `"own_peer" must say at which host and port other hubs are to reach this lone hub`}
	}
	next, err := s.Roster().Adding(*c.Add, s.Clock.Tell().Now())
	if err != nil {
		return next, &ledger.Refusal{Reason: err.Error()}
	}
	if err := s.checkCopies(diskspace.Free(s.Config.Dir)); err != nil {
		return next, &ledger.Refusal{Reason: err.Error()}
	}
	// The hub could not start again without that port.
	port, err := new(net.ListenConfig).Listen(context.Background(), "tcp", config.ListenFor(c.OwnPeer))
	if err != nil {
		return next, &ledger.Refusal{Reason: fmt.Sprintf("this hub cannot open its port for other hubs: %v", err)}
	}
	next.Hubs[0].Peer = c.OwnPeer
	if err := cmp.Or(port.Close(), s.Save(next)); err != nil {
		return next, err
	}
	defer close(s.joined)
	return next, consensus.Found(s.Witness)
}

// checkCopies returns an error if the ledger could not be made a snapshot, with which a lone hub's log begins.
func (s *Service) checkCopies(free int64) error {
	var snapshot sealed.File
	whole, err := s.Ledger.Copy()
	if err == nil {
		snapshot, err = sealed.Measure(io.Discard, whole.Write)
	}
	if err != nil {
		return fmt.Errorf("this hub could give no other its ledger; run `crest backup`, which leaves out damaged past epochs, and restore that first (%w)", err)
	}
	if needs := 2*snapshot.Size + diskspace.ReserveBytes; free < needs {
		return fmt.Errorf("this hub needs %s free in %s to begin the hubs' log, and has %s; free space there first", status.Bytes(needs), s.Config.Dir, status.Bytes(free))
	}
	return nil
}

// StopOnceJoined returns ErrNoLongerAlone, or nil when ctx ends.
func (s *Service) StopOnceJoined(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-s.joined:
		return ErrNoLongerAlone
	}
}
