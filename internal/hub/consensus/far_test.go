package consensus

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/witness"
)

// Raft asks for a pre-vote once in an election, so a request that a stale connection loses costs a whole election.
func TestAPreVoteReachesAHubThatHasRestarted(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	leader := publish(t, nodes, 10)
	asker, asked := nodes[(leader+1)%3], (leader+2)%3
	awaitEpoch(t, asker, 10)
	awaitEpoch(t, nodes[asked], 10)
	ask := func() error {
		from, to := []byte(asker.Network.Self), hubs[asked].ID
		request := &raft.RequestPreVoteRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: from, Addr: from}}
		return asker.gate.Load().askPreVote(raft.ServerID(to), raft.ServerAddress(to), request, new(raft.RequestPreVoteResponse))
	}
	until(t, "the asker keeps a connection", func() bool { return ask() == nil })

	nodes[asked].stop()
	nodes[asked] = start(t, hubs[asked])
	until(t, "the hub is back", func() bool { return !nodes[asked].Status().FreshAt.IsZero() })
	if err := ask(); wasClosed(err) {
		t.Errorf("the request did not arrive: %v", err)
	}
}

func TestAVoterTurnsDownALaterCandidateOnlyWhileAnEarlierMayWin(t *testing.T) {
	silentFrom, level, longer := time.Unix(1000, 0), witness.Position{Term: 2, Index: 9}, witness.Position{Term: 2, Index: 10}
	for name, c := range map[string]struct {
		id        string
		second    bid
		isRefused bool
	}{
		"a later one":            {"h2", bid{silentFrom.Add(1150 * time.Millisecond), silentFrom, level}, true},
		"the same one":           {"h1", bid{silentFrom.Add(1150 * time.Millisecond), silentFrom, level}, false},
		"an earlier one":         {"h0", bid{silentFrom.Add(1150 * time.Millisecond), silentFrom, level}, false},
		"one with a longer log":  {"h2", bid{silentFrom.Add(1150 * time.Millisecond), silentFrom, longer}, false},
		"once the first is over": {"h2", bid{silentFrom.Add(4 * time.Second), silentFrom, level}, false},
		"after another leader":   {"h2", bid{silentFrom.Add(2500 * time.Millisecond), silentFrom.Add(1400 * time.Millisecond), level}, false},
	} {
		var f favourite
		f.goesBefore("h1", bid{silentFrom.Add(time.Second), silentFrom, level}, 2*time.Second)
		if got := f.goesBefore(c.id, c.second, 2*time.Second); got != c.isRefused {
			t.Errorf("%s is refused: %t", name, got)
		}
	}
}
