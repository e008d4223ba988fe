package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"crest/internal/base/boltfile"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

const (
	// leaderTimeout is the silence after which followers elect another leader,
	// and a leader without a majority stands down. Hubs that are far apart take longer: see distance.
	leaderTimeout = time.Second
	// commitNotice bounds how long a follower takes to hear of a commit.
	commitNotice = 20 * time.Millisecond
	// The log is compacted to keptEntries once it has snapshotEntries more.
	snapshotEntries = 1024
	// A snapshot copies the ledger's live file, and calls make snapshotEntries within minutes.
	// So a large one is not taken again before there is an entry for every copiedPerEntry bytes of it.
	copiedPerEntry = 64 << 10
	keptEntries    = 256
	snapshotCheck  = 10 * time.Second
	// commitPatience is how long a decision waits for a majority that answers, but does not store it.
	commitPatience = 20 * time.Second
	// lastWords is how long a stopping hub keeps its connections, to save its budgets.
	lastWords = 2 * time.Second
)

// Options are what a Node is made of.
type Options struct {
	// Dir is the hub's state folder.
	Dir     string
	Network *peers.Network
	Ledger  *ledger.Ledger
	Witness *witness.Witness
	// OnClocks is told of another hub's clocks each time that it is heard.
	// Clocks gives this hub's own.
	OnClocks func(hub string, c Clocks)
	Clocks   func() Clocks
	// SaveRoster, if set, keeps each new roster for the next start.
	SaveRoster func(config.Roster) error
	// Sorted, if set, reports whether the hub's index has all of the calls.
	Sorted func() bool
	// CheckFleet, if set, is asked at the leader whether the cloudlets could follow a removal that gives this roster.
	CheckFleet func(config.Roster) error
	// HandOverFleet, if set, tells the cloudlets that have links to this hub to follow other hubs.
	HandOverFleet func(context.Context, config.Roster)
	// IsFinal, if set, reports whether the last recovery can no longer be undone.
	IsFinal func() bool
}

// Node is one hub's part in the consensus. It is safe for concurrent use.
type Node struct {
	Options
	machine *machine
	// raft is nil until the hub knows its earlier promises.
	raft atomic.Pointer[raft.Raft]
	gate atomic.Pointer[gate]
	// intact means that the hub started with all that it ever had.
	intact atomic.Bool
	// leading is true from when a leader has applied every earlier entry.
	leading atomic.Bool
	// noopUnused is true until the leases of the term's first no-op have been taken.
	noopUnused atomic.Bool
	// freshAt is the last moment at which the hub held every committed entry.
	freshAt atomic.Pointer[time.Time]
	// soughtFrom is when the hub started, or last had an answer from the leader that it follows.
	soughtFrom atomic.Pointer[time.Time]
	// ledTerm is the last term in which this hub took over.
	ledTerm atomic.Uint64
	// invitedIn is the last term whose leader has made way for this hub.
	invitedIn atomic.Uint64
	// wasCopied means that the hub started with a copy of its witness.
	wasCopied bool

	distance distance
	early    earlyCommits
	// reloading keeps one change of Raft's settings from undoing another.
	reloading sync.Mutex

	// rivals are the shut-out hubs that last answered.
	rivals atomic.Pointer[[]rival]

	// changing admits one change of the roster at a time.
	changing sync.Mutex

	// recalls counts the times that the witness was raised by a ledger that had parted.
	recalls atomic.Uint64
	// contradicted is signalled when another hub answers with a lineage that is not this one's.
	contradicted chan struct{}
	// awaiting spaces the warnings about a candidate that lacks a commit.
	awaiting rate.Sometimes

	mu sync.Mutex
	// heard has each hub's last answer, and answers the outcome of the last poll, which is zero if it failed.
	heard, answers map[string]peerState
	// deferredAt is when the hub first held back its support for a candidate.
	deferredAt time.Time
	// refusedAt has when each end of a log was first found to lack a commit, since this hub last knew of a leader.
	refusedAt map[witness.Position]time.Time
}

// New prepares a Node, and makes it the ledger's log. Run starts it.
func New(o Options) *Node {
	n := &Node{Options: o, machine: newMachine(o.Ledger), heard: map[string]peerState{}, answers: map[string]peerState{}, refusedAt: map[witness.Position]time.Time{}, contradicted: make(chan struct{}, 1)}
	if n.machine.roster = n.adopt; o.SaveRoster == nil {
		n.SaveRoster = func(config.Roster) error { return nil }
	}
	rosterOf.Serve(o.Network, func(struct{}) (config.Roster, error) { return o.Network.Roster(), nil })
	holdingsOf.Serve(o.Network, func(struct{}) (holdings, error) { return n.holdings(), nil })
	changeRoster.Serve(o.Network, n.change)
	n.soughtFrom.Store(new(time.Now()))
	n.distance.open(o.Dir)
	n.distance.isUnpaced = o.Network.Spare.IsUndeclared
	n.awaiting.Interval = time.Minute
	n.wasCopied = o.Witness.Copied()
	o.Ledger.Replicate(n)
	o.Network.KeepInStep(n.awaitShown)
	timeDisk.Serve(o.Network, n.timeOwnDisk)
	invitation.Serve(o.Network, n.takeInvitation)
	peerStateOf.Serve(o.Network, n.peerState)
	wholeWitness.Serve(o.Network, func(struct{}) (witness.Record, error) { return o.Witness.Record(), nil })
	recallReach.Serve(o.Network, n.recall)
	proposal.Serve(o.Network, n.commitInTime)
	o.Ledger.MendFrom(n.othersValue)
	valueAt.Serve(o.Network, n.ownValue)
	n.shareVolumes()
	n.receiveSnapshots()
	n.answerRivals()
	return n
}

// Run takes part until ctx ends, the hub's disk fails, or it has parted. It calls lead each
// time that the hub becomes the leader, with a context that ends when it no
// longer is. If lead returns before that, with nil, it is called again. With a *Handover, another hub leads.
func (n *Node) Run(ctx context.Context, lead func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { n.Network.ForEach(ctx, n.follow); return nil })
	group.Go(func() error { return n.watchMachine(ctx) })
	group.Go(func() error { return n.giveWay(ctx) })
	group.Go(func() error { return n.watchShutOut(ctx) })
	group.Go(func() error {
		if err := n.seedWitness(ctx); err != nil || ctx.Err() != nil {
			return err
		}
		return n.runRaft(ctx, lead)
	})
	return group.Wait()
}

// HasRun reports whether a Node has ever kept its log in a state folder.
func HasRun(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, RaftDir))
	return err == nil
}

// PredatesRestore reports whether a state folder is from before the latest restore that its witness
// knows of. Its ledger may then hold more than the leader's, and other things under the same numbers.
func PredatesRestore(dir string, w *witness.Witness) (bool, error) {
	restoredIn := w.Record().RestoredIn
	if restoredIn == 0 {
		return false, nil
	}
	var last witness.Position
	err := inspect(dir, func(disk *store) (err error) {
		last, err = disk.last()
		return err
	})
	const bootstrapTerm = 1 // every log begins with the same entry
	// A lone hub's first snapshot has a low term, but its witness was told of that after the restore.
	justFounded := last.Term == pastTheFirst && w.Record().Last.Term == pastTheFirst
	return last.Term > bootstrapTerm && last.Term <= restoredIn && !justFounded, err
}

func (n *Node) runRaft(ctx context.Context, lead func(context.Context) error) (err error) {
	config := raftConfig(n.Network.Self)
	config.HeartbeatTimeout, config.ElectionTimeout = n.distance.timeout(), n.distance.timeout()
	disk := &store{dir: n.Dir, witness: n.Witness, fail: n.machine.fail}
	if err := disk.open(config.Logger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	n.machine.restored, n.machine.copied = disk.dropReplaced, n.spaceSnapshots
	// Without its connections a leader stands down, which ends every wait for a commit or a transfer.
	connected, disconnect := context.WithCancel(context.WithoutCancel(ctx))
	defer disconnect()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(lastWords, disconnect) })()
	transport := raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: n.Network.Streams(connected), Logger: config.Logger, MaxPool: pooledConns, MaxRPCsInFlight: inFlight, Timeout: 2 * time.Second,
	})
	defer transport.Close()
	var r *raft.Raft
	err = boltfile.Guard(func() error {
		if err := n.begin(config, disk, transport); err != nil {
			return err
		}
		g, err := n.newGate(ctx, transport, disk)
		if err == nil {
			r, err = raft.NewRaft(config, n.machine, disk, disk, disk.snapshots, g)
		}
		return err
	})
	if err != nil {
		return cmp.Or(context.Cause(n.machine.broken), disk.unreadable(err))
	}
	n.raft.Store(r)
	defer func() {
		stopped := r.Shutdown()
		disconnect()
		err = errors.Join(err, stopped.Error())
	}()
	go disk.snapshots.replaceDamaged(ctx, r)
	go n.timeElections(ctx, r)
	return n.awaitLeadership(ctx, r, lead)
}

func raftConfig(self string) *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID = raft.ServerID(self)
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = leaderTimeout, leaderTimeout, leaderTimeout
	c.CommitTimeout = commitNotice
	c.SnapshotThreshold, c.TrailingLogs, c.SnapshotInterval = snapshotEntries, keptEntries, snapshotCheck
	c.Logger = hclog.FromStandardLogger(slog.NewLogLogger(slog.Default().Handler(), slog.LevelInfo),
		&hclog.LoggerOptions{Name: "raft", Level: hclog.Error, Exclude: isHarmless})
	return c
}

// isHarmless is true of what Raft logs about a request that the gate has held back, or that has ended with the hub.
func isHarmless(_ hclog.Level, _ string, args ...any) bool {
	return slices.ContainsFunc(args, func(arg any) bool {
		err, _ := arg.(error)
		return slices.ContainsFunc([]error{errTooEarly, errNarrow, errNotNow, errResigned, context.Canceled, net.ErrClosed}, func(harmless error) bool { return errors.Is(err, harmless) })
	})
}

func (n *Node) members() raft.Configuration { return votersOf(n.Network.Roster().In(config.Voting)) }

func (n *Node) spaceSnapshots(copied int64) error {
	r := n.raft.Load()
	if r == nil {
		return nil
	}
	n.reloading.Lock()
	defer n.reloading.Unlock()
	c := r.ReloadableConfig()
	c.SnapshotThreshold = max(snapshotEntries, uint64(copied/copiedPerEntry))
	return r.ReloadConfig(c)
}
