package consensus

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
)

func startAll(t *testing.T, hubs []*config.Hub) (nodes []running) {
	for _, hub := range hubs {
		nodes = append(nodes, start(t, hub))
	}
	return nodes
}

func headerOf(n running) raft.RPCHeader {
	return raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(n.Network.Self), Addr: []byte(n.Network.Self)}
}

// A leader repeats a batch whose reply came late. Raft looks for the entry before it only in the log.
func TestTheFirstEntriesAfterASnapshotMayComeTwice(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	others := moveOn(t, hubs, 3)
	returned := start(t, hubs[0])
	awaitEpoch(t, returned, 11)
	leader := others[publish(t, others, 12)]
	awaitEpoch(t, returned, 12)

	g, first := returned.gate.Load(), new(raft.Log)
	snapshot := must(g.store.snapshotEnd())
	must(0, g.store.GetLog(snapshot.Index+1, first))
	for term, want := range map[uint64]bool{snapshot.Term: true, snapshot.Term + 1: false} {
		replies := make(chan raft.RPCResponse, 1)
		g.admit(raft.RPC{RespChan: replies, Command: &raft.AppendEntriesRequest{
			RPCHeader: headerOf(leader), Term: returned.raft.Load().CurrentTerm(), PrevLogEntry: snapshot.Index, PrevLogTerm: term, Entries: []*raft.Log{first},
		}})
		if got := (<-replies).Response.(*raft.AppendEntriesResponse).Success; got != want {
			t.Errorf("after a snapshot of term %d, entries that follow term %d are accepted: %t", snapshot.Term, term, got)
		}
	}
}

// sendSnapshot sends a hub a snapshot in the leader's name, over another hub's connection.
func sendSnapshot(leader, over, to running, size int64, content io.Reader) error {
	id := to.Network.Self
	request := &raft.InstallSnapshotRequest{
		RPCHeader: headerOf(leader), SnapshotVersion: raft.SnapshotVersionMax, Term: leader.raft.Load().CurrentTerm(),
		LastLogIndex: 1000, LastLogTerm: leader.raft.Load().CurrentTerm(), Configuration: raft.EncodeConfiguration(leader.members()), Size: size,
	}
	_, err := over.sendSnapshot(context.Background(), raft.ServerID(id), request, content)
	return err
}

func TestASnapshotThatStopsArrivingHoldsUpNoElection(t *testing.T) {
	t.Parallel()
	nodes := startAll(t, settings(t))
	i := publish(t, nodes, 10)
	others := slices.Delete(slices.Clone(nodes), i, i+1)
	awaitEpoch(t, others[0], 10)
	awaitEpoch(t, others[1], 10)
	content, sender := io.Pipe()
	defer sender.Close()
	go func() { _ = sendSnapshot(nodes[i], others[0], others[1], 1<<30, content) }()
	_, _ = sender.Write(make([]byte, 1<<20))
	nodes[i].stop()
	began := time.Now()
	if publish(t, others, 11); time.Since(began) > 25*time.Second {
		t.Errorf("the election took %v", time.Since(began))
	}
}

func snapshotFile(n running) string {
	return filepath.Join(n.Dir, RaftDir, "snapshots", must(n.gate.Load().store.snapshots.List())[0].ID, "state.bin")
}

func TestADamagedSnapshotStopsNoHubThatIsSentIt(t *testing.T) {
	t.Parallel()
	nodes := startAll(t, settings(t))
	i := publish(t, nodes, 10)
	leader, follower := nodes[i], nodes[(i+1)%3]
	awaitEpoch(t, follower, 10)
	compact(leader)
	content := must(os.ReadFile(snapshotFile(leader)))
	content[len(content)/2] ^= 1
	if err := sendSnapshot(leader, leader, follower, int64(len(content)), bytes.NewReader(content)); err == nil {
		t.Error("it was taken")
	}
	publish(t, nodes, 11)
	awaitEpoch(t, follower, 11)
}

// emptyOne has a follower catch up from nothing, and returns it.
func emptyOne(t *testing.T, hubs []*config.Hub, nodes []running, epoch int64) running {
	victim := (publish(t, nodes, epoch) + 1) % 3
	nodes[victim].stop()
	must(0, os.RemoveAll(hubs[victim].Dir))
	nodes[victim] = start(t, hubs[victim])
	awaitEpoch(t, nodes[victim], epoch)
	return nodes[victim]
}

func TestADamagedValueIsMendedFromAnotherHub(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	nodes := startAll(t, hubs)
	publish(t, nodes, 11)
	for _, n := range nodes {
		awaitEpoch(t, n, 11)
	}
	for _, n := range nodes { // only now, since the last could not learn of a commit alone
		n.stop()
	}
	lt.FlipBit(t, hubs[0].Dir, "rankings")
	lt.FlipBit(t, hubs[1].Dir, "steps")
	nodes = startAll(t, hubs)
	for _, n := range nodes {
		until(t, "the hub can copy its ledger", func() bool { return n.Status().Leader != "" && must(n.Ledger.Copy()).Write(io.Discard) == nil })
	}
	publish(t, nodes, 12)
	for _, n := range nodes {
		awaitEpoch(t, n, 12)
		compact(n)
	}
	if first, err := emptyOne(t, hubs, nodes, 13).Ledger.Ranking(10); err != nil || first.Events[0].Title != "a" {
		t.Errorf("the emptied hub has %+v, %v", first, err)
	}
}

func TestADamagedSnapshotFileIsTakenAgain(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := startAll(t, hubs)
	publish(t, nodes, 10)
	for _, n := range nodes {
		awaitEpoch(t, n, 10)
		compact(n)
		must(0, os.WriteFile(snapshotFile(n), []byte("damaged"), 0o600))
	}
	emptyOne(t, hubs, nodes, 11)
}
