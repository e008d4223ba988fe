package consensus

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/ledger"
)

// BackupFile is where, in a hub's state folder, a backup waits to be loaded
// into an empty ledger.
const BackupFile = "restored-backup"

// loadBackup gives every hub the backup that waits, if the leader's ledger is empty.
// Without one, it lets the ledger stay empty only if no other hub can have one.
func (n *Node) loadBackup(r *raft.Raft) error {
	if n.Ledger.Reach().Facts > 0 {
		return nil
	}
	backup, err := os.Open(filepath.Join(n.Dir, BackupFile))
	if errors.Is(err, fs.ErrNotExist) {
		return n.checkNoBackup()
	}
	if err == nil {
		defer backup.Close()
		err = install(r, backup)
	}
	if err == nil {
		_, err = n.apply(r, []byte{noopEntry})
	}
	if err != nil {
		return fmt.Errorf("loading the backup: %w", err)
	}
	return nil
}

func (n *Node) checkNoBackup() error {
	if holder := n.backupHolder(); holder != "" {
		return fmt.Errorf("hub %s was given a backup, and this one was not", holder)
	}
	_, silent, _ := n.othersRecords()
	if silent = slices.DeleteFunc(silent, func(id string) bool { return !n.votes(id) }); len(silent) > 0 && n.Witness.Record().Reach.Facts > 0 {
		return fmt.Errorf("the ledger is empty, and hub %s may have been given a backup; start it", silent[0])
	}
	return nil
}

func (n *Node) hasBackup() bool {
	_, err := os.Stat(filepath.Join(n.Dir, BackupFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// backupHolder returns another voting hub that had a backup waiting when it was last heard, or "".
func (n *Node) backupHolder() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, s := range n.heard {
		if s.Backup && n.votes(id) {
			return id
		}
	}
	return ""
}

// install makes a backup the snapshot that the log goes on from.
func install(r *raft.Raft, backup *os.File) error {
	info, err := backup.Stat()
	if err != nil {
		return err
	}
	// Raft panics at a snapshot that it cannot load.
	if err := ledger.CheckCopy(io.NewSectionReader(backup, 0, info.Size())); err != nil {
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
