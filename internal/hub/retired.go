package hub

import (
	"context"
	"encoding/binary"
	"log/slog"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/dispatch"
)

// tellPatience bounds a retirement's wait for its cloudlet.
const tellPatience = 10 * time.Second

var tellRetiredAtLeader = peers.Method[ledger.Member, *struct{}]("/retired")

func retirementOf(m ledger.Member) []byte { return binary.AppendVarint(nil, m.LastTerm().Until) }

// retirementTeller returns a function that waits, at any hub, until a cloudlet with a link knows that it is retired.
func (h *hub) retirementTeller() func(context.Context, ledger.Member) {
	here := func(m ledger.Member) (*struct{}, error) {
		ctx, cancel := context.WithTimeout(context.Background(), tellPatience)
		defer cancel()
		_, _ = h.links.Load().ask(ctx, m.ID, dispatch.Retired, retirementOf(m)) // without a link it knows that no hub answers it
		return &struct{}{}, nil
	}
	network := h.asker.network
	if network != nil {
		tellRetiredAtLeader.Serve(network, here)
	}
	return func(ctx context.Context, m ledger.Member) {
		if network == nil || h.asker.leader() == network.Self {
			_, _ = here(m) // it never fails
			return
		}
		ctx, cancel := context.WithTimeout(ctx, tellPatience+time.Second)
		defer cancel()
		if _, err := tellRetiredAtLeader.Await(ctx, network, h.asker.leader(), m); err != nil {
			slog.Warn("a retired cloudlet is told only on its next link", "cloudlet", m.ID, "error", err)
		}
	}
}

// tellRetired tells a retired cloudlet, whose link lasts for another epoch, so that an import there fails.
// A new link is told again.
func (l *links) tellRetired(m ledger.Member) {
	asker, linked := l.askers.Load(m.ID)
	if linked && m.Retired != nil {
		asker.(*dispatch.Asker).Pose(dispatch.Retired, retirementOf(m), func([]byte, error) {})
	}
}
