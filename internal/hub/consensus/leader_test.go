package consensus

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/ledger"
)

// depose has the leader get a heartbeat of a much later term, as when it wakes
// from a pause, and returns it and that term.
func depose(t *testing.T) (leader running, term uint64) {
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	i := publish(t, nodes, 10)
	leader, other := nodes[i], nodes[(i+1)%3]
	until(t, "the other hub takes part", func() bool { return other.raft.Load() != nil })
	from, to := []byte(other.Network.Self), leader.Network.Self
	heartbeat := &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: from, Addr: from},
		Term:      leader.raft.Load().CurrentTerm() + 100,
	}
	until(t, "the heartbeat is answered", func() bool {
		transport := other.gate.Load().NetworkTransport
		return transport.AppendEntries(raft.ServerID(to), raft.ServerAddress(to), heartbeat, new(raft.AppendEntriesResponse)) == nil
	})
	return leader, heartbeat.Term
}

// The successor has another entry with that term and index, and Raft would take the two for one.
func TestADeposedLeaderWritesNothingInItsSuccessorsTerm(t *testing.T) {
	t.Parallel()
	leader, term := depose(t)
	_ = leader.raft.Load().Apply([]byte{noopEntry}, time.Second).Error()
	if last := must(leader.gate.Load().store.last()); last.Term == term {
		t.Errorf("it wrote entry %d", last.Index)
	}
}

// Having stood down it may vote, so its followers' promises no longer keep a successor out.
func TestADeposedLeadersLeaseEndsAtOnce(t *testing.T) {
	t.Parallel()
	leader, term := depose(t)
	if leader.Leads() && leader.raft.Load().CurrentTerm() == term {
		t.Error("it may still speak to the fleet")
	}
}

// Raft's heartbeats need no disk, so by itself such a leader would stay for ever.
func TestALeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	i := publish(t, nodes, 10)
	// The ledger writes nothing else while it loads a copy, and this one never comes.
	copied, sender := io.Pipe()
	defer sender.Close()
	go func() { _ = nodes[i].Ledger.Load(copied) }()
	must(sender.Write([]byte{100}))
	go func() { _, _ = nodes[i].Ledger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"}) }()

	publish(t, slices.Delete(slices.Clone(nodes), i, i+1), 11)
	sender.Close()
	awaitEpoch(t, nodes[i], 11)
}
