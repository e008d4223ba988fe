package consensus

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
	"crest/internal/base/sleep"
)

// Raft's log and snapshot hold the texts of calls, and bbolt leaves deleted entries in its free pages. So a purge takes
// a new snapshot, and has the next start copy the later entries to a new file. One of these files names the purge meanwhile, and the other afterwards.
const toForgetFile, forgottenFile = "to-forget", "forgotten"

// ErrForgetting ends a hub whose next start rewrites Raft's log.
var ErrForgetting = errors.New("the hub starts again, to delete a purged operation from Raft's log")

// HasForgotten reports whether Forget has been carried out for a purge. It waits for Raft to start, which finishes that.
func (n *Node) HasForgotten(ctx context.Context, purge string) bool {
	for isLive := true; isLive && n.raft.Load() == nil; {
		isLive = sleep.For(ctx, leaderTimeout/50)
	}
	done, _ := os.ReadFile(filepath.Join(n.Dir, RaftDir, forgottenFile)) // Without it, it is done again.
	return string(done) == purge
}

// Forget prepares to delete all of Raft's past. If it returns ErrForgetting, the hub must start again. After any other error, try later.
func (n *Node) Forget(purge string) error {
	r := n.raft.Load()
	if p, _ := n.machine.now(); r == nil || p.Applied < n.Ledger.Applied() {
		return errCatchingUp
	}
	if err := r.Snapshot().Error(); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(n.Dir, RaftDir, toForgetFile), []byte(purge)); err != nil {
		return err
	}
	return ErrForgetting
}

// forget finishes what Forget has prepared, if anything. The store is open before and after.
func (s *store) forget(path string) error {
	dir := filepath.Dir(path)
	if _, err := os.Stat(filepath.Join(dir, toForgetFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	snapshot, err := s.snapshotEnd()
	if err == nil {
		err = s.DeleteRange(0, snapshot.Index)
	}
	if err == nil {
		err = s.Close()
	}
	if err == nil && copyWithoutFreePages(path) == nil { // A full disk must not keep the hub from starting.
		err = errors.Join(durable.Sync(dir), os.Rename(filepath.Join(dir, toForgetFile), filepath.Join(dir, forgottenFile)))
	}
	if err != nil {
		return err
	}
	reopened, err := raftboltdb.NewBoltStore(path)
	if err == nil {
		s.BoltStore = reopened
	}
	return err
}

func copyWithoutFreePages(path string) error {
	draft := path + ".new"
	_ = os.Remove(draft) // Only a crash leaves one.
	defer os.Remove(draft)
	from, err := boltfile.Open(path, true)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := boltfile.Create(draft)
	if err != nil {
		return err
	}
	if err := errors.Join(bolt.Compact(to.DB, from.DB, 0), to.Close()); err != nil {
		return err
	}
	return os.Rename(draft, path)
}
