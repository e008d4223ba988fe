package consensus

import (
	"context"
	"errors"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// yieldsTo reports whether a recovered hub gives way to a mere holder of a shut-out hub's key, who claims so much service.
func yieldsTo(t *testing.T, service int) bool {
	hubs := settings(t)
	before := lt.Open(t, hubs[0].Dir)
	lt.Commit(t, before, lt.Next(before, 10, "a"))
	must(0, before.Close())
	n, holder := open(t, hubs[0]), must(peers.Listen(hubs[1]))
	defer func() { _ = errors.Join(n.Network.Close(), holder.Close(), n.Witness.Close()) }()
	must(0, n.Network.Adopt(n.Network.Roster().Only(hubs[0].ID, time.Now()), func(config.Roster) error { return nil }))

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	claimOf.Serve(holder, func(time.Time) (claim, error) {
		return claim{Roster: holder.Roster(), Service: service, HasLeader: true}, nil
	})
	dismissal.Serve(holder, func(config.Roster) (struct{}, error) { stop(); return struct{}{}, nil })
	patience, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	yields := errors.As(n.watchShutOut(patience), new(*Outweighed))
	if !yields && ctx.Err() == nil {
		t.Fatal("the hub neither yields nor dismisses its rival")
	}
	return yields
}

func TestAShutOutHubsKeyAloneUndoesNoRecovery(t *testing.T) {
	if yieldsTo(t, 0) {
		t.Fatal("it yields to a hub that has served nobody")
	}
	var wrong error
	if yieldsTo(t, 1000) {
		wrong = errors.New("it yields to one key, which has no ledger and no majority")
	}
	knownbug.Always(t, "shut-out-key-undoes-recovery", wrong)
}
