package consensus

import (
	"testing"

	"github.com/hashicorp/raft"

	"crest/internal/hub/witness"
)

// Raft's leader stands down when a follower has a later term, but takes that term only from an election.
func TestAHubThatDeposesLeadersTellsThemItsTerm(t *testing.T) {
	const restoredIn = 1_800_000_000
	disk := &store{dir: t.TempDir(), witness: must(witness.Open(t.TempDir()))}
	defer disk.witness.Close()
	must(0, disk.open(raftConfig("h2").Logger))
	defer disk.Close()
	owed := witness.Record{Term: restoredIn, RestoredIn: restoredIn, Last: witness.Position{Term: 3, Index: 20}}
	g := &gate{store: disk, owed: owed, admitted: make(chan raft.RPC, 2)}

	g.admit(raft.RPC{Command: &raft.AppendEntriesRequest{Term: 3}, RespChan: make(chan raft.RPCResponse, 1)})
	deposes := len(g.admitted) > 0
	refusals := make(chan raft.RPCResponse, 1)
	g.admit(raft.RPC{Command: &raft.RequestPreVoteRequest{Term: 4}, RespChan: refusals})
	close(refusals)

	refusal := <-refusals
	if reply, _ := refusal.Response.(*raft.RequestPreVoteResponse); deposes && (reply == nil || reply.Granted || reply.Term != restoredIn) {
		t.Errorf("a deposed leader gets no term, but only %+v", refusal)
	}
}
