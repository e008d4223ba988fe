package consensus

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"crest/internal/base/ports"
	"crest/internal/link"
	"crest/internal/model/config"
)

// The model is the set of hubs that should vote, and the epochs that were confirmed.
func TestHubsThatComeAndGoWhileOthersFailLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, first := rand.New(rand.NewPCG(seed, 0)), settings(t)
			hubs, nodes := map[string]*config.Hub{}, map[string]running{}
			all := func() []running { return slices.Collect(maps.Values(nodes)) }
			pick := func() string { return slices.Sorted(maps.Keys(nodes))[random.IntN(len(nodes))] }
			change := func(c Change) (roster config.Roster) {
				via := nodes[pick()]
				until(t, "the change is taken", func() bool {
					var err error
					roster, err = via.Change(t.Context(), c)
					via = all()[0] // A hub that was removed meanwhile knows no leader.
					return err == nil
				})
				return roster
			}
			for _, cfg := range first {
				hubs[cfg.ID], nodes[cfg.ID] = cfg, start(t, cfg)
			}
			const rounds = 6
			for round := range int64(rounds) {
				now := all()
				leader, leaving := now[publish(t, now, 10+round)].Network.Self, ""
				if round%2 == 0 {
					id, dir := fmt.Sprint("new", round), t.TempDir()
					cfg := &config.Hub{ID: id, Dir: dir + "/state", Witness: dir + "/witness", Key: dir + "/key"}
					address := must(ports.Free(1))[0]
					cfg.Enter(change(Change{Add: &config.Member{ID: id, PublicKey: must(link.NewKey(cfg.Key)), Peer: address, Link: address, URL: "http://" + address}}))
					hubs[id], nodes[id] = cfg, start(t, cfg)
				} else {
					leaving = []string{leader, pick()}[random.IntN(2)]
					change(Change{Remove: leaving})
				}
				if victim := []string{leader, pick()}[random.IntN(2)]; victim != leaving {
					nodes[victim].stop()
					if hubs[victim].Enter(nodes[victim].Network.Roster()); random.IntN(2) == 0 {
						must(0, os.RemoveAll(hubs[victim].Dir))
					}
					nodes[victim] = start(t, hubs[victim])
				}
				delete(nodes, leaving) // It is left running.
				want := slices.Sorted(maps.Keys(nodes))
				for _, n := range nodes {
					until(t, fmt.Sprint(n.Network.Self, " knows that just these vote: ", want), func() bool {
						r, roster := n.raft.Load(), n.Network.Roster()
						return r != nil && !n.Status().CatchingUp && len(roster.Hubs) == len(want) && slices.Equal(roster.In(config.Voting), want) &&
							slices.Equal(votersOf(want).Servers, r.GetConfiguration().Configuration().Servers)
					})
				}
			}
			for _, n := range nodes {
				if awaitEpoch(t, n, 10+rounds-1); len(n.Ledger.Epochs(0)) != rounds {
					t.Errorf("%s has the epochs %v", n.Network.Self, n.Ledger.Epochs(0))
				}
			}
		})
	}
}
