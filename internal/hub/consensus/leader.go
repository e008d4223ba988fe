package consensus

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
)

// BackupFile is where, in a hub's state folder, a backup waits to be loaded
// into an empty ledger.
const BackupFile = "restored-backup"

var errNoLeader = errors.New("no hub leads just now; try again in a few seconds, or at another hub")

// proposal passes an entry to the leader, and gets its index back.
const proposal peers.Method[[]byte, uint64] = "/propose"

// Append implements ledger.Log.
func (n *Node) Append(command []byte, forward bool) error {
	entry := append([]byte{ledgerEntry}, command...)
	ctx, cancel := context.WithTimeout(context.Background(), peers.Timeout)
	defer cancel()
	leader := n.leader()
	for forward && leader == "" && sleep.For(ctx, leaderTimeout/10) {
		leader = n.leader()
	}
	if !forward || leader == "" || leader == n.Network.Self {
		_, err := n.commit(entry)
		return err
	}
	index, err := proposal.Call(ctx, n.Network, leader, entry)
	if err != nil {
		return err
	}
	return n.machine.await(ctx, index)
}

// commit appends an entry at the leader, and returns its index once it is applied.
func (n *Node) commit(entry []byte) (uint64, error) {
	r := n.raft.Load()
	if r == nil || !n.leading.Load() || len(entry) == 0 {
		return 0, errNoLeader
	}
	return n.apply(r, entry)
}

func (n *Node) apply(r *raft.Raft, entry []byte) (uint64, error) {
	future := r.Apply(entry, peers.Timeout)
	if err := future.Error(); err != nil {
		return 0, err
	}
	return future.Index(), context.Cause(n.machine.broken)
}

// leader returns the hub that this one takes for the leader, or "".
func (n *Node) leader() string {
	r := n.raft.Load()
	if r == nil {
		return ""
	}
	_, id := r.LeaderWithID()
	if string(id) == n.Network.Self && !n.leading.Load() {
		return ""
	}
	return string(id)
}

func (n *Node) awaitLeadership(ctx context.Context, r *raft.Raft, lead func(context.Context) error) error {
	for ctx.Err() == nil {
		if r.State() != raft.Leader {
			select {
			case <-r.LeaderCh():
			case <-ctx.Done():
			}
		} else if err := n.leadTerm(ctx, r, lead); err != nil {
			return err
		}
	}
	return nil
}

// leadTerm runs lead for as long as a majority follows this hub in one term.
func (n *Node) leadTerm(ctx context.Context, r *raft.Raft, lead func(context.Context) error) error {
	term := r.CurrentTerm()
	if err := n.takeOver(r); err != nil {
		slog.Warn("elected, but could not take over", "error", err)
		sleep.For(ctx, leaderTimeout/10)
		return nil
	}
	slog.Info("this hub leads", "term", term)
	ctx, end := context.WithCancel(ctx)
	var confirming sync.WaitGroup
	defer confirming.Wait()
	defer end()
	if !n.confirm(r, term) {
		return nil
	}
	n.ledTerm.Store(term)
	n.noopUnused.Store(true)
	n.leading.Store(true)
	confirming.Go(func() {
		for sleep.For(ctx, leaderTimeout/10) && n.confirm(r, term) {
		}
		n.leading.Store(false)
		end()
		slog.Info("this hub no longer leads", "term", term)
	})
	return lead(ctx)
}

// confirm asks a majority whether the hub still leads in the term.
func (n *Node) confirm(r *raft.Raft, term uint64) bool {
	if r.VerifyLeader().Error() != nil || r.CurrentTerm() != term {
		return false
	}
	n.freshAt.Store(new(n.followedAt(term)))
	return true
}

// followedAt returns the last moment at which a majority followed this hub in the term, or zero.
func (n *Node) followedAt(term uint64) time.Time {
	return n.gate.Load().lease.since(term, (len(n.Network.Others)+1)/2)
}

// Leads reports whether a majority followed this hub so recently that no other
// can have been elected. The hub is one of that majority, so it must not have
// stood down. A leader that wakes from a pause learns here first.
func (n *Node) Leads() bool {
	r, term := n.raft.Load(), n.ledTerm.Load()
	return r != nil && r.State() == raft.Leader && r.CurrentTerm() == term && time.Since(n.followedAt(term)) < leaderTimeout
}

// takeOver applies all that earlier leaders committed. If that leaves the ledger
// empty, and a backup waits, every hub gets the backup.
func (n *Node) takeOver(r *raft.Raft) error {
	if _, err := n.apply(r, []byte{noopEntry}); err != nil || n.Ledger.Reach().Facts > 0 {
		return err
	}
	backup, err := os.Open(filepath.Join(n.Dir, BackupFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		defer backup.Close()
		err = install(r, backup)
	}
	if err != nil {
		return fmt.Errorf("loading the backup: %w", err)
	}
	_, err = n.apply(r, []byte{noopEntry})
	return err
}

// install makes a backup the snapshot that the log goes on from.
func install(r *raft.Raft, backup *os.File) error {
	info, err := backup.Stat()
	if err != nil {
		return err
	}
	index, err := ledger.CopyIndex(io.NewSectionReader(backup, 0, info.Size()))
	if err != nil {
		return err
	}
	var head bytes.Buffer
	if err := gob.NewEncoder(&head).Encode(progress{}); err != nil {
		return err
	}
	meta := &raft.SnapshotMeta{Version: raft.SnapshotVersionMax, Index: index, Size: int64(head.Len()) + info.Size()}
	return r.Restore(meta, io.MultiReader(&head, backup), time.Minute)
}
