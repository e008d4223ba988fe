package consensus

import (
	"context"
	"errors"
	"slices"

	"crest/internal/base/sealed"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

const (
	// volumeEnding gives the zero Volume if the hub lacks it.
	volumeEnding peers.Method[ledger.Point, ledger.Volume] = "/volume"
	volumePart   peers.Method[sealed.Part, peers.Raw]      = "/volume-part"
)

// borrower fetches volumes from the other hubs, one at a time.
type borrower struct {
	network *peers.Network
	// turn moves on to another hub with each failure.
	turn    int
	sources map[string]*sealed.Source
}

func (n *Node) shareVolumes() {
	folder := n.Ledger.Sealed()
	volumeEnding.Serve(n.Network, func(end ledger.Point) (v ledger.Volume, _ error) {
		if own, err := n.Ledger.Lend(end); err == nil {
			v = own
		}
		return v, nil
	})
	volumePart.Serve(n.Network, func(p sealed.Part) (peers.Raw, error) {
		part, err := p.Read(folder.FS, folder.Path(p.File))
		n.Network.Spare.Wait(context.Background(), len(part))
		return part, err
	})
	b := &borrower{n.Network, 0, map[string]*sealed.Source{}}
	n.Ledger.BorrowFrom(b.borrow)
	n.Network.Spare.YieldWhile(func() bool { return n.leader() != "" && !n.isLevel() })
}

func (b *borrower) borrow(ctx context.Context, wanted ledger.Volume, into sealed.Folder) (_ ledger.Volume, failures error) {
	// A hub that is joining has only what the others gave it, and may never have been started.
	isJoining := func(id string) bool { return b.network.Roster().Find(id).State == config.Joining }
	offered, hubs := false, slices.DeleteFunc(slices.Clone(b.network.Others()), isJoining)
	if len(hubs) == 0 {
		return wanted, ledger.ErrNobodyHasIt
	}
	for range hubs {
		got, err := b.borrowFrom(ctx, hubs[b.turn%len(hubs)], wanted, into)
		if err == nil {
			return got, nil
		}
		b.turn, failures = b.turn+1, errors.Join(failures, err)
		offered = offered || got.Size > 0
	}
	if offered {
		return wanted, errors.New("it did not arrive")
	}
	return wanted, failures
}

func (b *borrower) borrowFrom(ctx context.Context, hub string, wanted ledger.Volume, into sealed.Folder) (ledger.Volume, error) {
	asking, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	theirs, err := volumeEnding.Await(asking, b.network, hub, wanted.End)
	if err != nil {
		return theirs, err
	}
	if theirs.Size == 0 {
		return theirs, ledger.ErrNobodyHasIt
	}
	if b.sources[hub] == nil {
		b.sources[hub] = sealed.NewSource(func(ctx context.Context, p sealed.Part) ([]byte, error) {
			return volumePart.Await(ctx, b.network, hub, p)
		})
		b.sources[hub].Turn = b.network.Spare.Turn
	}
	return theirs, into.Pull(ctx, theirs.File, b.sources[hub])
}
