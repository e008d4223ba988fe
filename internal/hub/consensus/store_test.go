package consensus

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
)

// stopped runs three hubs until each has a ranking, and stops them.
func stopped(t *testing.T) []*config.Hub {
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	publish(t, nodes, 10)
	for _, n := range nodes {
		until(t, "every hub has the ranking", func() bool { return n.Ledger.Latest() != nil })
	}
	for _, n := range nodes {
		n.stop()
	}
	return hubs
}

func editLog(hub *config.Hub, edit func(log *raftboltdb.BoltStore, last raft.Log) error) {
	log := must(raftboltdb.NewBoltStore(filepath.Join(hub.Dir, RaftDir, "log.db")))
	var last raft.Log
	must(0, log.GetLog(must(log.LastIndex()), &last))
	must(0, errors.Join(edit(log, last), log.Close()))
}

// tape is a ledger.Log that keeps the last entry, and commits none.
type tape struct{ entry []byte }

func (l *tape) Append(command []byte, _ bool) error {
	l.entry = append([]byte{ledgerEntry}, command...)
	return errNoLeader
}

// strand leaves a stopped hub as a leader that was cut off would be: its log ends
// in entries that no other hub has, each of which revokes a cloudlet.
func strand(t *testing.T, hub *config.Hub, entries uint64) {
	hubLedger, recorded := lt.Open(t, t.TempDir()), &tape{}
	hubLedger.Replicate(recorded)
	_, _ = hubLedger.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"})
	editLog(hub, func(log *raftboltdb.BoltStore, last raft.Log) error {
		var tail []*raft.Log
		for i := range entries {
			tail = append(tail, &raft.Log{Index: last.Index + 1 + i, Term: last.Term, Data: recorded.entry})
		}
		return log.StoreLogs(tail)
	})
}

// moveOn has the other two hubs commit so many entries, and keep only a snapshot of them.
func moveOn(t *testing.T, hubs []*config.Hub, entries int) []running {
	nodes := []running{start(t, hubs[1]), start(t, hubs[2])}
	for range entries {
		until(t, "an entry is committed", func() bool {
			return nodes[0].SaveBudgets([]byte("a"), true) == nil || nodes[1].SaveBudgets([]byte("a"), true) == nil
		})
	}
	publish(t, nodes, 11)
	for _, n := range nodes {
		awaitEpoch(t, n, 11)
		compact(n)
	}
	// This leader is still trying to send the first hub an entry from before the snapshot.
	nodes[0].stop()
	nodes[1].stop()
	nodes = []running{start(t, hubs[1]), start(t, hubs[2])}
	until(t, "one leads again", func() bool { return nodes[0].leading.Load() || nodes[1].leading.Load() })
	return nodes
}

func awaitEpoch(t *testing.T, n running, epoch int64) {
	t.Helper()
	until(t, "the hub has the ranking", func() bool { return n.Ledger.Latest() != nil && n.Ledger.Latest().Epoch == epoch })
}

// Raft keeps a follower's old entries beside a snapshot, and as a leader would send them as committed.
func TestEntriesThatASnapshotReplacedAreNeverPassedOn(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	strand(t, hubs[0], 64)
	others := moveOn(t, hubs, 80)
	returned := start(t, hubs[0])
	awaitEpoch(t, returned, 11)
	until(t, "it leads", func() bool {
		for _, n := range others {
			_ = n.raft.Load().LeadershipTransferToServer("h0", "h0").Error()
		}
		return returned.leading.Load()
	})

	others[1].stop()
	must(0, os.RemoveAll(hubs[2].Dir))
	emptied := start(t, hubs[2])
	until(t, "the emptied hub says that it is fresh", func() bool { return !emptied.Status().FreshAt.IsZero() })
	if epochs, revoked := emptied.Ledger.Epochs(0), emptied.Witness.Record().Reach.Revocations; len(epochs) != 2 || len(revoked) > 0 {
		t.Errorf("it has the epochs %+v, and applied what was never committed: %+v", epochs, revoked)
	}
}

// Raft would turn down every entry after the snapshot, and be sent the snapshot for ever.
func TestALogThatContradictsASnapshotIsDropped(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	strand(t, hubs[0], 200)
	others := moveOn(t, hubs, 3)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := run(ctx, open(t, hubs[0])); err == nil || !strings.Contains(err.Error(), "start it again") {
		t.Fatalf("the hub ended with %v", err)
	}
	returned := start(t, hubs[0])
	publish(t, append(others, returned), 12)
	awaitEpoch(t, returned, 12)
}

// A leader may name a commit beyond the entries in its request, and Raft would
// apply whatever the follower has at those places.
func TestACommitCoversOnlyEntriesThatTheLeaderHasMatched(t *testing.T) {
	t.Parallel()
	hubs := stopped(t)
	var shared raft.Log
	editLog(hubs[0], func(_ *raftboltdb.BoltStore, last raft.Log) error { shared = last; return nil })
	strand(t, hubs[0], 1)
	n := start(t, hubs[0])
	until(t, "the hub takes part", func() bool { return n.raft.Load() != nil })
	replies := make(chan raft.RPCResponse, 1)
	n.gate.Load().admit(raft.RPC{RespChan: replies, Command: &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte("h1"), Addr: []byte("h1")},
		Term:      shared.Term + 100, PrevLogEntry: shared.Index, PrevLogTerm: shared.Term, LeaderCommitIndex: shared.Index + 1,
	}})
	<-replies
	if got := n.raft.Load().CommitIndex(); got != shared.Index {
		t.Errorf("it takes entry %d for committed, and shares only %d", got, shared.Index)
	}
}

func TestALogThatCannotBeTrustedStopsTheHub(t *testing.T) {
	t.Parallel()
	for words, harm := range map[string]func(*config.Hub){
		"fails its checksum": func(hub *config.Hub) {
			editLog(hub, func(log *raftboltdb.BoltStore, last raft.Log) error {
				last.Data = []byte{noopEntry ^ 1}
				return log.StoreLog(&last)
			})
		},
		"damaged": func(hub *config.Hub) {
			must(0, os.Truncate(filepath.Join(hub.Dir, RaftDir, "log.db"), 4*int64(os.Getpagesize())))
		},
		`format "99"`: func(hub *config.Hub) {
			editLog(hub, func(log *raftboltdb.BoltStore, _ raft.Log) error { return log.Set([]byte("CrestFormat"), []byte("99")) })
		},
	} {
		t.Run(words, func(t *testing.T) {
			t.Parallel()
			hub := stopped(t)[0]
			harm(hub)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if err := run(ctx, open(t, hub)); err == nil || !strings.Contains(err.Error(), words) || !strings.Contains(err.Error(), hub.Dir) {
				t.Errorf("the hub ended with %v", err)
			}
		})
	}
}

func TestAnEntryOfALaterReleaseIsNotPassedOver(t *testing.T) {
	for _, data := range [][]byte{nil, {pieceEntry}, {pieceEntry + 1}} {
		m := newMachine(lt.Open(t, t.TempDir()))
		if m.Apply(&raft.Log{Index: 5, Data: data}); m.broken.Err() == nil || m.Applied != 0 {
			t.Errorf("it went on after the entry %v", data)
		}
	}
}

// Each archive holds a hub's raft folder: a snapshot with epochs 10 to 12 and the
// budgets, and a log with epoch 13. The first is as commit 481f85f left it. They never change.
func TestEarlierSnapshotsAndLogsOpenWhole(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"raft-481f85f", "raft-checksummed"} {
		t.Run(name, func(t *testing.T) { startFrom(t, "testdata/"+name+".zip") })
	}
}

func startFrom(t *testing.T, path string) {
	archive := must(zip.OpenReader(path))
	defer archive.Close()
	hubs := settings(t)
	var nodes []running
	for _, hub := range hubs {
		must(0, os.CopyFS(hub.Dir, archive))
		// This is what a crash during a snapshot leaves.
		must(0, os.MkdirAll(filepath.Join(hub.Dir, RaftDir, "snapshots", "2-9-1.tmp"), 0o700))
		nodes = append(nodes, start(t, hub))
	}
	for _, n := range nodes {
		awaitEpoch(t, n, 13)
		budgets, _ := n.LoadBudgets()
		if first := must(n.Ledger.Ranking(10)); len(n.Ledger.Epochs(0)) != 4 || first.Events[0].Title != "a" || !bytes.Equal(budgets.Whole.Record, []byte("spent")) {
			t.Errorf("it has %+v, the epochs %v and the budgets %q", first, n.Ledger.Epochs(0), budgets.Whole.Record)
		}
		if left := must(fs.Glob(os.DirFS(n.Dir), "raft/snapshots/*.tmp")); len(left) > 0 {
			t.Errorf("it keeps %v", left)
		}
	}
}
