package consensus

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
)

// errDamagedSnapshot reaches the sender as text, so nothing is wrapped in it.
var errDamagedSnapshot = errors.New("the snapshot is damaged")

// receive passes a snapshot on to Raft once all of it is here, and sound. Raft would read it from the
// network in the loop that also answers votes, and would store a damaged one before it found out.
func (g *gate) receive(rpc raft.RPC, size int64) {
	reply, err := g.spoolAndAdmit(rpc, size)
	if err != nil {
		_, _ = io.Copy(io.Discard, rpc.Reader) // the connection's next request follows it
		reply.Error = err
	}
	rpc.RespChan <- reply
}

func (g *gate) spoolAndAdmit(rpc raft.RPC, size int64) (reply raft.RPCResponse, _ error) {
	file, err := os.CreateTemp(filepath.Join(g.store.dir, RaftDir, "snapshots"), "arriving-*.tmp")
	if err != nil {
		return reply, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err := io.CopyN(file, rpc.Reader, size); err != nil {
		return reply, err
	}
	if err := checkSnapshot(io.NewSectionReader(file, 0, size)); err != nil {
		return reply, err
	}
	replies := make(chan raft.RPCResponse, 1)
	g.admit(raft.RPC{Command: rpc.Command, Reader: io.NewSectionReader(file, 0, size), RespChan: replies})
	select {
	case reply = <-replies:
		return reply, nil
	case <-g.done:
		return reply, raft.ErrRaftShutdown
	}
}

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

// InstallSnapshot has a snapshot taken again if the follower finds it damaged.
func (g *gate) InstallSnapshot(id raft.ServerID, to raft.ServerAddress, request *raft.InstallSnapshotRequest, reply *raft.InstallSnapshotResponse, data io.Reader) error {
	err := g.NetworkTransport.InstallSnapshot(id, to, request, reply, &sending{data, time.Now(), g.node, id})
	if err != nil {
		g.node.machine.keepsLogTo.Store(nil)
	}
	if err != nil && err.Error() == errDamagedSnapshot.Error() {
		g.store.snapshots.askForAnother()
	}
	return err
}

// sending is a snapshot on its way. On a slow line it keeps the log from being compacted until the follower has had
// as long again to take the entries after it. Without those it would need another snapshot, and so on for ever.
type sending struct {
	io.Reader
	began time.Time
	node  *Node
	to    raft.ServerID
}

func (s *sending) Read(p []byte) (int, error) {
	if took := time.Since(s.began); took > snapshotCheck {
		s.node.machine.keepsLogTo.Store(new(time.Now().Add(max(took, leastHold))))
	}
	n, err := s.Reader.Read(p)
	if spare := &s.node.Network.Spare; spare.IsScarce() && s.node.canWait(s.to) {
		spare.Wait(context.Background(), n)
	}
	return n, err
}

// leastHold outlasts what a socket's buffer may hold of a snapshot on the slowest line.
const leastHold = time.Minute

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
