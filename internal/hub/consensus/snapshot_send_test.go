package consensus

import (
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
)

// breakConnectionsTo has each connection to a hub end once it has carried so many bytes, if that is not zero.
func breakConnectionsTo(t *testing.T, hubs []*config.Hub, victim int, after *atomic.Int64) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	for _, hub := range hubs {
		hub.Hubs = slices.Clone(hub.Hubs)
		hub.Hubs[victim].Address = listener.Addr().String()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", hubs[victim].Peer)
			if err != nil {
				near.Close()
				continue
			}
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			go func() {
				defer far.Close()
				data := make([]byte, 4096)
				for sum := int64(0); after.Load() == 0 || sum < after.Load(); {
					n, err := near.Read(data)
					if _, failure := far.Write(data[:n]); err != nil || failure != nil {
						return
					}
					sum += int64(n)
				}
			}()
		}
	}()
}

func TestASnapshotGoesOnWhereItsConnectionBroke(t *testing.T) {
	t.Parallel()
	hubs, after := settings(t), new(atomic.Int64)
	breakConnectionsTo(t, hubs, 0, after)
	nodes := startAll(t, hubs)
	publish(t, nodes, 10)
	nodes[0].stop()
	until(t, "a large gazetteer is committed", func() bool {
		_, err := nodes[1].Ledger.SetRules(gazetteer(rand.New(rand.NewPCG(1, 1)), 30_000))
		return err == nil
	})
	publish(t, nodes[1:], 11)
	for _, n := range nodes[1:] {
		awaitEpoch(t, n, 11)
		compact(n)
	}
	after.Store(must(os.Stat(snapshotFile(nodes[1]))).Size() / 3)
	must(0, os.RemoveAll(hubs[0].Dir))
	awaitEpoch(t, start(t, hubs[0]), 11)
}

// Such a hub may have parted because it decides an old entry otherwise, and would then part again at each replay.
func TestAHubThatHasPartedTakesASnapshotAndReplaysNothing(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := startAll(t, hubs)
	victim := (publish(t, nodes, 10) + 1) % 3
	for _, n := range nodes {
		awaitEpoch(t, n, 10)
	}
	for _, id := range nodes[victim].Network.Others() {
		must(recallReach.Await(t.Context(), nodes[victim].Network, id, ledger.Reach{}))
	}
	nodes[victim].stop()
	must(0, os.RemoveAll(hubs[victim].Dir))
	returned := start(t, hubs[victim])
	awaitEpoch(t, returned, 10)
	if taken := must(returned.gate.Load().store.snapshots.List()); len(taken) == 0 {
		t.Error("it has replayed the log")
	}
}

func TestAFailedTransferEndsOnlyItsOwnFollowersHoldOnTheLog(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	leader := publish(t, nodes, 10)
	n, slow, dead := nodes[leader], (leader+1)%3, (leader+2)%3
	nodes[slow].stop()
	nodes[dead].stop()
	n.machine.keepsLogTo.Store(raft.ServerID(hubs[slow].ID), time.Now().Add(time.Hour))
	if n.gate.Load().InstallSnapshot(raft.ServerID(hubs[dead].ID), "", &raft.InstallSnapshotRequest{}, &raft.InstallSnapshotResponse{}, nil) == nil {
		t.Fatal("a dead hub has taken a snapshot")
	}
	if _, err := n.machine.Snapshot(); err == nil {
		t.Error("the log that the slow hub needs may be compacted")
	}
}
