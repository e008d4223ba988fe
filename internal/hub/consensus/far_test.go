package consensus

import (
	"testing"

	"github.com/hashicorp/raft"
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
