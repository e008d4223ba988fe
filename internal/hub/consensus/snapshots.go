package consensus

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
)

// errDamagedSnapshot reaches the sender as text, so nothing is wrapped in it.
var errDamagedSnapshot = errors.New("the snapshot is damaged")

func checkSnapshot(snapshot io.Reader) error {
	_, rest, err := readProgress(snapshot)
	if err == nil {
		err = ledger.CheckCopy(rest)
	}
	if err != nil {
		slog.Warn("refused the leader's snapshot", "error", err)
		return errDamagedSnapshot
	}
	return nil
}

// readProgress reads the start of a snapshot. The rest is a copy of the ledger.
func readProgress(snapshot io.Reader) (p progress, rest io.Reader, _ error) {
	rest = bufio.NewReader(snapshot) // as an io.ByteReader, gob reads no further than it must
	err := gob.NewDecoder(rest).Decode(&p)
	return p, rest, err
}

// snapshotFiles are Raft's. By itself Raft would try a damaged one until its next is due.
type snapshotFiles struct {
	raft.SnapshotStore
	wanted chan struct{}
}

func (s snapshotFiles) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	meta, content, err := s.SnapshotStore.Open(id)
	if err != nil {
		s.askForAnother()
	}
	return meta, content, err
}

func (s snapshotFiles) askForAnother() {
	select {
	case s.wanted <- struct{}{}:
	default:
	}
}

// replaceDamaged takes the snapshots that are asked for, until ctx ends.
func (s snapshotFiles) replaceDamaged(ctx context.Context, r *raft.Raft) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wanted:
		}
		if err := r.Snapshot().Error(); err != nil {
			slog.Error("cannot replace a damaged snapshot", "error", err)
		}
		sleep.For(ctx, snapshotCheck)
	}
}

// makeSnapshotTheStart has a hub that begins from nothing take a snapshot of now, and not replay the log.
func (n *Node) makeSnapshotTheStart() error {
	r, g := n.raft.Load(), n.gate.Load()
	if r == nil {
		return errCatchingUp
	}
	if err := r.Snapshot().Error(); err != nil {
		return err
	}
	return g.store.DeleteRange(0, 1)
}
