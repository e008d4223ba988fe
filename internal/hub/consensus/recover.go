package consensus

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/hashicorp/raft"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
)

// Answering returns those of the other hubs that answer now.
func Answering(ctx context.Context, network *peers.Network) []string {
	return othersThat(ctx, network, func(_ peerState, err error) bool { return err == nil })
}

// Refusing returns those of the other hubs that run, and turn this one's key away.
func Refusing(ctx context.Context, network *peers.Network) []string {
	return othersThat(ctx, network, func(_ peerState, err error) bool { return peers.IsRebuff(err) })
}

// Leading returns those of the other hubs that say that they lead now.
func Leading(ctx context.Context, network *peers.Network) []string {
	return othersThat(ctx, network, func(s peerState, err error) bool { return err == nil && s.Committed > 0 })
}

func othersThat(ctx context.Context, network *peers.Network, fits func(peerState, error) bool) []string {
	hubs := slices.Clone(network.Others())
	var asking sync.WaitGroup
	for i, id := range hubs {
		asking.Go(func() {
			if !fits(peerStateOf.Call(ctx, network, id, 0)) {
				hubs[i] = ""
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(hubs, func(id string) bool { return id == "" })
}

// Recover makes a stopped hub the only one that votes. All of its log then counts as committed.
// A damaged log is set aside, and the hub begins another from its ledger, as a lone hub does.
func Recover(dir, self string, hubLedger *ledger.Ledger, w *witness.Witness) (err error) {
	if !HasRun(dir) {
		return nil
	}
	if err := inspect(dir, (*store).checkAll); errors.Is(err, errUnreadable) && !durable.IsPassing(err) && hubLedger.Facts() > 0 {
		return setLogAside(dir, w, err)
	}
	config, m := raftConfig(self), newMachine(hubLedger)
	disk := &store{dir: dir, witness: w, fail: m.fail}
	if err := disk.open(config.Logger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close(), context.Cause(m.broken)) }()
	_, transport := raft.NewInmemTransport(raft.ServerAddress(self))
	return boltfile.Guard(func() error {
		return raft.RecoverCluster(config, m, disk, disk, disk.snapshots, transport, votersOf([]string{self}))
	})
}

// AsideLogPrefix begins the name of a folder that holds a damaged log.
const AsideLogPrefix = "replaced-log-"

func setLogAside(dir string, w *witness.Witness, damage error) error {
	aside, err := os.MkdirTemp(dir, AsideLogPrefix)
	if err == nil {
		err = Found(w)
	}
	if err != nil {
		return err
	}
	slog.Warn("the hubs' log is damaged, so this hub goes on from its ledger", "set_aside_in", aside, "error", damage)
	return errors.Join(os.Rename(filepath.Join(dir, RaftDir), filepath.Join(aside, RaftDir)), durable.Sync(dir))
}

// pastTheFirst is the least term and index of a lone hub's first snapshot.
const pastTheFirst = 2

// Found readies the witness of a lone hub, which has promised no other hub anything, for a log that it begins alone.
func Found(w *witness.Witness) error {
	return w.Seed(witness.Record{Term: pastTheFirst, Last: witness.Position{Term: pastTheFirst, Index: pastTheFirst}})
}

// begin starts the log of a hub that has none, if the cluster is new or restored. Every such hub writes the same first entry.
// A lone hub begins with a snapshot instead, since no entries lead up to its ledger. Any other hub gets its log from the leader.
func (n *Node) begin(config *raft.Config, disk *store, transport raft.Transport) error {
	founders := n.Network.Roster().Founders
	if begun, err := raft.HasExistingState(disk, disk.BoltStore, disk.snapshots); begun || err != nil {
		return err
	}
	owed := n.Witness.Record().Last
	switch wasLone := slices.Equal(founders, []string{n.Network.Self}) && n.Ledger.Facts() > 0 && owed.Term <= pastTheFirst; {
	case wasLone:
	case owed.Index > 1:
		return nil
	default:
		return raft.BootstrapCluster(config, disk, disk.BoltStore, disk.snapshots, transport, votersOf(founders))
	}
	whole, err := n.machine.Snapshot()
	if err != nil {
		return err
	}
	sink, err := disk.snapshots.Create(raft.SnapshotVersionMax, n.Ledger.Applied()+pastTheFirst, pastTheFirst, votersOf(founders), 1, transport)
	if err != nil {
		return err
	}
	return whole.Persist(sink)
}
