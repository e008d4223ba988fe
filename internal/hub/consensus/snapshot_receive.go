package consensus

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/hashicorp/raft"

	"crest/internal/base/build"
	"crest/internal/hub/peers"
)

var (
	errNoTransfer   = errors.New("this hub has restarted, or is being sent another snapshot")
	errOtherDialect = errors.New("this hub runs a release that shares no log with the leader's")
)

// arrivingSnapshot is the one whose parts are coming in.
type arrivingSnapshot struct {
	mu       sync.Mutex
	transfer uint64
	// installed is the answer, for a leader that did not get it.
	installed *raft.InstallSnapshotResponse
}

// receiveSnapshots answers the calls of snapshot_send.go.
func (n *Node) receiveSnapshots() {
	locked := func(do func(*gate) error) error {
		g := n.gate.Load()
		if g == nil {
			return errNoTransfer
		}
		g.arriving.mu.Lock()
		defer g.arriving.mu.Unlock()
		return do(g)
	}
	openSnapshot.Serve(n.Network, func(o snapshotOpening) (struct{}, error) {
		return struct{}{}, locked(func(g *gate) error { return g.openArriving(o) })
	})
	snapshotPart.Serve(n.Network, func(part peers.Raw) (struct{}, error) {
		return struct{}{}, locked(func(g *gate) error { return g.storePart(part) })
	})
	installSnapshot.Serve(n.Network, func(c snapshotClosing) (reply raft.InstallSnapshotResponse, err error) {
		err = locked(func(g *gate) (err error) { reply, err = g.installArrived(c); return err })
		return reply, err
	})
}

// arrivingPath has a name that the next start deletes.
func (g *gate) arrivingPath() string {
	return filepath.Join(g.store.dir, RaftDir, "snapshots", "arriving.tmp")
}

func (g *gate) openArriving(o snapshotOpening) error {
	if o.Dialect != build.Dialect() {
		return errOtherDialect
	}
	g.arriving.transfer, g.arriving.installed = o.Transfer, nil
	return os.WriteFile(g.arrivingPath(), nil, 0o600)
}

func (g *gate) storePart(part []byte) error {
	if len(part) < partHeadBytes || binary.BigEndian.Uint64(part) != g.arriving.transfer {
		return errNoTransfer
	}
	file, err := os.OpenFile(g.arrivingPath(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(part[partHeadBytes:], int64(binary.BigEndian.Uint64(part[8:])))
	return errors.Join(err, file.Close())
}

// installArrived passes the snapshot on to Raft if it is sound. Raft would store a damaged one before it found out.
func (g *gate) installArrived(c snapshotClosing) (none raft.InstallSnapshotResponse, _ error) {
	if c.Transfer != g.arriving.transfer {
		return none, errNoTransfer
	}
	if g.arriving.installed != nil {
		return *g.arriving.installed, nil
	}
	file, err := os.Open(g.arrivingPath())
	if err != nil {
		return none, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := checkSnapshot(io.NewSectionReader(file, 0, c.Request.Size)); err != nil {
		return none, err
	}
	replies := make(chan raft.RPCResponse, 1)
	g.admit(raft.RPC{Command: &c.Request, Reader: io.NewSectionReader(file, 0, c.Request.Size), RespChan: replies})
	select {
	case reply := <-replies:
		if reply.Error != nil {
			return none, reply.Error
		}
		g.arriving.installed, _ = reply.Response.(*raft.InstallSnapshotResponse) // Raft gives no other.
		return *g.arriving.installed, nil
	case <-g.done:
		return none, raft.ErrRaftShutdown
	}
}
