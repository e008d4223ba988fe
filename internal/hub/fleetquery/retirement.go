package fleetquery

import (
	"context"
	"log/slog"
	"time"

	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/dispatch"
)

// tellPatience bounds a retirement's wait for its cloudlet.
const tellPatience = 10 * time.Second

var tellRetiredAtLeader = peers.Method[ledger.Member, *struct{}]("/retired")

// RetirementTeller returns a function that waits, at any hub, until a cloudlet with a link knows that it is retired.
func (s *Service) RetirementTeller() func(context.Context, ledger.Member) {
	here := func(m ledger.Member) (*struct{}, error) {
		ctx, cancel := context.WithTimeout(context.Background(), tellPatience)
		defer cancel()
		_, _ = s.Router.Links().Ask(ctx, m.ID, dispatch.Retired, edge.Retirement(m)) // without a link it knows that no hub answers it
		return &struct{}{}, nil
	}
	network := s.Router.Network
	if network != nil {
		tellRetiredAtLeader.Serve(network, here)
	}
	return func(ctx context.Context, m ledger.Member) {
		if network == nil || s.Router.Leader() == network.Self {
			_, _ = here(m) // it never fails
			return
		}
		ctx, cancel := context.WithTimeout(ctx, tellPatience+time.Second)
		defer cancel()
		if _, err := tellRetiredAtLeader.Await(ctx, network, s.Router.Leader(), m); err != nil {
			slog.Warn("a retired cloudlet is told only on its next link", "cloudlet", m.ID, "error", err)
		}
	}
}
