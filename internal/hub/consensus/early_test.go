package consensus

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"pgregory.net/rapid"

	"crest/internal/hub/peers"
)

// The model: whichever majority elects the next leader, one of its hubs holds the entry, and holds it from this term.
func TestAnEntryCommitsOnArrivalOnlyIfEveryMajorityThenHoldsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var members raft.Configuration
		voters, holders := 0, 0
		for _, id := range []raft.ServerID{"leader", "follower", "c", "d", "e"} {
			switch rapid.SampledFrom([]string{"votes", "votes", "joins", "is gone"}).Draw(t, string(id)) {
			case "votes":
				members.Servers, voters = append(members.Servers, raft.Server{ID: id, Suffrage: raft.Voter}), voters+1
				if len(id) > 1 {
					holders++
				}
			case "joins":
				members.Servers = append(members.Servers, raft.Server{ID: id, Suffrage: raft.Nonvoter})
			}
		}
		first := &raft.Log{Term: 4, Type: rapid.SampledFrom([]raft.LogType{raft.LogCommand, raft.LogConfiguration}).Draw(t, "first")}
		last := &raft.Log{Term: rapid.Uint64Range(4, 5).Draw(t, "term"), Type: raft.LogCommand}
		got := commitsOnArrival(&raft.AppendEntriesRequest{Term: 5, Entries: []*raft.Log{first, last}}, "leader", "follower", members)
		if want := holders == 2 && 2*holders > voters && last.Term == 5 && first.Type == raft.LogCommand; got != want {
			t.Fatalf("among %+v it gives %t", members, got)
		}
	})
}

// withIdleRaft gives a node a Raft that only knows its members.
func withIdleRaft(t *testing.T, n *Node) {
	config, store, snapshots := raftConfig(n.Network.Self), raft.NewInmemStore(), raft.NewInmemSnapshotStore()
	config.HeartbeatTimeout, config.ElectionTimeout = time.Hour, time.Hour
	_, transport := raft.NewInmemTransport("h0")
	must(0, raft.BootstrapCluster(config, store, store, snapshots, transport, n.members()))
	r := must(raft.NewRaft(config, &raft.MockFSM{}, store, store, snapshots, transport))
	t.Cleanup(func() { must(0, r.Shutdown().Error()) })
	n.raft.Store(r)
}

func TestNoHubIsFreshWithoutARankingThatAFollowerMayShow(t *testing.T) {
	const term = 2
	g, isDue, hub := leaderOfThree(t), false, &silentHub{}
	n := g.node
	withIdleRaft(t, n)
	n.gate.Store(g)
	n.ledTerm.Store(term)
	n.machine.Applied = 6
	n.Network.Spare.Share(peers.Line{IsFar: func() bool { return true }, RankingDue: func() bool { return isDue }, Sent: func(int) {}})
	p := g.newPipeline("h1", hub)
	defer p.Close()
	send := func(index uint64) (told uint64) {
		_, _ = p.AppendEntries(&raft.AppendEntriesRequest{Term: term, PrevLogEntry: index - 1, LeaderCommitIndex: 6, Entries: []*raft.Log{{Term: term, Index: index}}}, nil)
		return hub.got[len(hub.got)-1].LeaderCommitIndex
	}
	if told := send(7); told != 6 {
		t.Errorf("between rankings, entry 7 leaves with the commit index %d", told)
	}
	isDue = true
	if told := send(8); told != 8 {
		t.Errorf("a ranking's entry 8 leaves with the commit index %d", told)
	}
	left, followed := time.Now(), time.Now().Add(time.Hour)
	g.lease.followed("h2", term, followed)
	if shown, _ := n.shown(); shown != 8 || n.heldAllAt(term).After(left) {
		t.Errorf("the leader lacks entry 8, yet knows of %d, and held everything %v after that left", shown, n.heldAllAt(term).Sub(left))
	}
	n.machine.Applied = 8
	if at := n.heldAllAt(term); !at.Equal(followed) {
		t.Errorf("with entry 8, it held everything %v before it was last followed", followed.Sub(at))
	}
}
