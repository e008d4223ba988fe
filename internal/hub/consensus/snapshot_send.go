package consensus

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/raft"
	"golang.org/x/sync/errgroup"

	"crest/internal/base/build"
	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
)

// Raft would send a snapshot over one connection, within one deadline, and begin from nothing after any failure. On a far line with
// loss it would never arrive. So it goes in parts, each tried again by itself, and the follower then hands the whole to its own Raft.

const (
	openSnapshot peers.Method[snapshotOpening, struct{}] = "/snapshot-open"
	// snapshotPart has the transfer's ID, the part's offset, and then its bytes.
	snapshotPart    peers.Method[peers.Raw, struct{}]                           = "/snapshot-part"
	installSnapshot peers.Method[snapshotClosing, raft.InstallSnapshotResponse] = "/snapshot-install"

	partBytes, partHeadBytes = 64 << 10, 16
	// At 1.2 s and 2% loss, one connection carries about 10 KB a second. So a far hub gets many parts at once.
	nearParts, farParts = 2, 12
	// partPatience ends one try, and transferPatience the tries of one part.
	partPatience, transferPatience = 30 * time.Second, 3 * time.Minute
	// installPatience lets a slow disk check and load the largest snapshot.
	installPatience = 10 * time.Minute
	// leastHold is the least time that a follower gets for the entries after a slow snapshot.
	leastHold = time.Minute
)

type snapshotOpening struct {
	Transfer uint64 `json:"transfer"`
	Dialect  byte   `json:"dialect"`
}

type snapshotClosing struct {
	Transfer uint64                      `json:"transfer"`
	Request  raft.InstallSnapshotRequest `json:"request"`
}

// transfer is one snapshot on its way to one hub.
type transfer struct {
	node *Node
	to   raft.ServerID
	id   uint64
}

// InstallSnapshot has a snapshot taken again if the follower finds it damaged.
func (g *gate) InstallSnapshot(id raft.ServerID, _ raft.ServerAddress, request *raft.InstallSnapshotRequest, reply *raft.InstallSnapshotResponse, data io.Reader) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		for r := g.node.raft.Load(); r != nil && leadsIn(r, request.Term) && g.node.hasFollower(id) && sleep.For(ctx, beatGap); {
		}
	}()
	if *reply, err = g.node.sendSnapshot(ctx, id, request, data); err != nil {
		g.node.machine.keepsLogTo.Delete(id)
	}
	if refusal, isRefused := errors.AsType[*peers.Refusal](err); isRefused && refusal.Reason == errDamagedSnapshot.Error() {
		g.store.snapshots.askForAnother()
	}
	return err
}

func (n *Node) hasFollower(id raft.ServerID) bool {
	return n.Network.Roster().Find(string(id)).ID != ""
}

func (n *Node) sendSnapshot(ctx context.Context, to raft.ServerID, request *raft.InstallSnapshotRequest, data io.Reader) (reply raft.InstallSnapshotResponse, _ error) {
	t := transfer{n, to, rand.Uint64()}
	opening, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	if _, err := openSnapshot.Await(opening, n.Network, string(to), snapshotOpening{t.id, build.Dialect()}); err != nil {
		return reply, err
	}
	if err := t.sendParts(ctx, data, request.Size); err != nil {
		return reply, err
	}
	err := t.insist(ctx, installPatience, func(ctx context.Context) (err error) {
		reply, err = installSnapshot.Await(ctx, n.Network, string(to), snapshotClosing{t.id, *request})
		return err
	})
	return reply, err
}

// sendParts keeps the log from being compacted, on a slow line, until the follower has had as long again to take the
// entries after the snapshot. Without those it would need another, and so on for ever.
func (t transfer) sendParts(ctx context.Context, data io.Reader, size int64) error {
	sending, ctx := errgroup.WithContext(ctx)
	sending.SetLimit(nearParts)
	if t.node.IsFar() {
		sending.SetLimit(farParts)
	}
	began, spare := time.Now(), &t.node.Network.Spare
	for offset := int64(0); offset < size && ctx.Err() == nil; offset += partBytes {
		part := make(peers.Raw, partHeadBytes+min(partBytes, size-offset))
		binary.BigEndian.PutUint64(part, t.id)
		binary.BigEndian.PutUint64(part[8:], uint64(offset))
		if _, err := io.ReadFull(data, part[partHeadBytes:]); err != nil {
			return errors.Join(err, sending.Wait())
		}
		if spare.IsScarce() && t.node.canWait(t.to) {
			spare.Wait(ctx, len(part))
		}
		sending.Go(func() error {
			err := t.insist(ctx, partPatience, func(ctx context.Context) error {
				_, err := snapshotPart.Await(ctx, t.node.Network, string(t.to), part)
				return err
			})
			if took := time.Since(began); took > snapshotCheck {
				t.node.machine.keepsLogTo.Store(t.to, time.Now().Add(max(took, leastHold)))
			}
			return err
		})
	}
	return sending.Wait()
}

// insist repeats a call while the line fails it.
func (t transfer) insist(ctx context.Context, patience time.Duration, call func(context.Context) error) error {
	for began := time.Now(); ; {
		trying, cancel := context.WithTimeout(ctx, patience)
		err := call(trying)
		cancel()
		if err == nil || errors.As(err, new(*peers.Refusal)) || time.Since(began) > transferPatience || !sleep.For(ctx, leaderTimeout/4) {
			return err
		}
	}
}
