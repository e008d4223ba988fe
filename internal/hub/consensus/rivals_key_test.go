package consensus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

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
	var asked atomic.Int32
	claimOf.Serve(holder, func(time.Time) (claim, error) {
		if asked.Add(1) > 3 {
			stop()
		}
		return claim{Roster: holder.Roster(), Service: service, HasLeader: true}, nil
	})
	dismissal.Serve(holder, func(config.Roster) (struct{}, error) { stop(); return struct{}{}, nil })
	patience, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	yields := errors.As(n.watchShutOut(patience), new(*Outweighed))
	if !yields && ctx.Err() == nil {
		t.Fatal("the hub does not ask its rival")
	}
	_, _ = dismissal.Call(t.Context(), holder, hubs[0].ID, holder.Roster().Only(hubs[1].ID, time.Now()))
	return yields || n.hasLeft()
}

func TestAShutOutHubsKeyAloneUndoesNoRecovery(t *testing.T) {
	if yieldsTo(t, 0) {
		t.Fatal("it yields to a hub that has served nobody")
	}
	if yieldsTo(t, 1000) {
		t.Error("it yields to one key, which has no ledger and no majority")
	}
}

func TestARecoveryIsUndoneOnlyByMostHubsAndOnlyUntilItIsFinal(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
	for range 2000 {
		var before config.Roster
		for i := range 3 + 2*random.IntN(3) {
			before.Hubs = append(before.Hubs, config.Member{ID: fmt.Sprint("h", i), State: config.Voting})
		}
		c := contest{"h0", before.Only("h0", now), random.IntN(4) == 0, func(time.Time) int { return 10 }}
		var rivals []rival
		working, behind := 0, 0
		for _, m := range c.roster.Former {
			theirs := claim{before, 11, true}
			switch random.IntN(8) {
			case 0:
				continue
			case 1:
				theirs.HasLeader = false
			case 2:
				theirs.Service, behind = 10, behind+1
			case 3:
				theirs.Roster = before.Only(m.ID, now.Add(time.Hour))
			case 4:
				theirs.Roster, theirs.Service, working = before.With("h0", "", now), 0, working+1
			default:
				working++
			}
			rivals = append(rivals, rival{m, theirs})
		}
		if c.isFinal {
			working, behind = 0, len(rivals)
		}
		stronger, weaker := c.judge(rivals)
		if yields := 2*working > len(before.Hubs); yields != (stronger != nil) || !yields && len(weaker) != behind {
			t.Fatalf("final: %v, with %d of %d hubs working and %d behind, it yields to %v and dismisses %v", c.isFinal, working, len(before.Hubs), behind, stronger, weaker)
		}
	}
}
