package consensus

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

var (
	errNoLeader = errors.New("no hub leads just now; try again in a few seconds, or at another hub")
	errReplaced = errors.New("another hub took the lead before the last one answered; try again")
	errUnstored = errors.New("the other hubs answer, but have not stored it yet; one may be catching up")
)

// proposal passes an entry to the leader, and gets its index back.
const proposal peers.Method[[]byte, uint64] = "/propose"

// Append implements ledger.Log.
func (n *Node) Append(command []byte, forward bool) error {
	if !forward {
		_, err := n.commit(append([]byte{ledgerEntry}, command...))
		return err
	}
	for _, entry := range entriesFor(command) {
		if err := n.propose(entry); err != nil {
			return err
		}
	}
	return nil
}

// propose returns once whichever hub leads has committed an entry, and this one has applied it.
func (n *Node) propose(entry []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), peers.Timeout)
	defer cancel()
	leader := n.leader()
	for leader == "" && sleep.For(ctx, leaderTimeout/10) {
		leader = n.leader()
	}
	if leader == "" || leader == n.Network.Self {
		_, err := n.commitInTime(entry)
		return err
	}
	index, err := n.forward(ctx, leader, entry)
	if err != nil {
		return err
	}
	return n.machine.await(ctx, index)
}

// forward gives up once another hub leads, since one that is frozen or cut off closes no connection.
func (n *Node) forward(ctx context.Context, leader string, entry []byte) (uint64, error) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() {
		for sleep.For(ctx, leaderTimeout/10) {
			if now := n.leader(); now != "" && now != leader {
				end(errReplaced)
			}
		}
	}()
	index, err := proposal.Call(ctx, n.Network, leader, entry)
	if err != nil && errors.Is(context.Cause(ctx), errReplaced) {
		err = errReplaced
	}
	return index, err
}

// commit appends an entry at the leader, and returns its index once it is applied.
func (n *Node) commit(entry []byte) (uint64, error) {
	r := n.raft.Load()
	if r == nil || !n.leading.Load() || len(entry) == 0 {
		return 0, errNoLeader
	}
	return n.apply(r, entry)
}

// commitInTime is commit for an entry that a person or another hub waits for. Raft's own
// timeout covers only the queue, and a majority may answer heartbeats while it stores nothing.
func (n *Node) commitInTime(entry []byte) (uint64, error) {
	type result struct {
		index uint64
		err   error
	}
	done := make(chan result, 1)
	go func() {
		index, err := n.commit(entry)
		done <- result{index, err}
	}()
	select {
	case r := <-done:
		return r.index, r.err
	case <-time.After(commitPatience):
		return 0, errUnstored
	}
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
			continue
		}
		term := r.CurrentTerm()
		err := n.leadTerm(ctx, r, term, lead)
		if h, ok := errors.AsType[*Handover](err); ok {
			n.resign(ctx, r, term, h)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// leadTerm runs lead for as long as a majority follows this hub in one term.
func (n *Node) leadTerm(ctx context.Context, r *raft.Raft, term uint64, lead func(context.Context) error) error {
	if _, err := n.apply(r, []byte{noopEntry}); err != nil { // which applies all that earlier leaders committed
		slog.Warn("elected, but could not take over", "error", err)
		sleep.For(ctx, leaderTimeout/10)
		return nil
	}
	if !n.votes(n.Network.Self) && !n.confirmOwnVote(r) {
		return n.farewell()
	}
	if err := n.loadBackup(r); err != nil {
		return &Handover{To: n.backupHolder(), Why: err.Error()}
	}
	slog.Info("this hub leads", "term", term)
	ctx, end := context.WithCancel(ctx)
	var confirming sync.WaitGroup
	defer confirming.Wait()
	defer end()
	// The no-op has shown that a majority follows, unless its commit outlasted the lease.
	for !n.holdsLease(term) {
		if !sleep.For(ctx, commitNotice) || !leadsIn(r, term) {
			return nil
		}
	}
	recalls := n.recalls.Load()
	n.ledTerm.Store(term)
	n.freshAt.Store(new(n.heldAllAt(term)))
	n.noopUnused.Store(true)
	n.leading.Store(true)
	confirming.Go(func() {
		for sleep.Tick(ctx, beatGap) && leadsIn(r, term) && n.recalls.Load() == recalls && n.votes(n.Network.Self) {
			n.freshAt.Store(new(n.heldAllAt(term)))
		}
		n.leading.Store(false)
		end()
		slog.Info("this hub no longer leads", "term", term)
	})
	confirming.Go(func() { n.keepSettling(ctx, r) })
	return lead(ctx)
}

func leadsIn(r *raft.Raft, term uint64) bool {
	return r.State() == raft.Leader && r.CurrentTerm() == term
}

// followedAt returns the last moment at which a majority followed this hub in the term, or zero.
func (n *Node) followedAt(term uint64) time.Time {
	switch voters := n.Network.Roster().In(config.Voting); {
	case !slices.Contains(voters, n.Network.Self):
		return time.Time{}
	case len(voters) == 1:
		return time.Now()
	default:
		return n.gate.Load().lease.since(term, len(voters)/2)
	}
}

// Leads reports whether a majority followed this hub so recently that no other
// can have been elected. The hub is one of that majority, so it must not have
// stood down. A leader that wakes from a pause learns here first.
func (n *Node) Leads() bool {
	r, term := n.raft.Load(), n.ledTerm.Load()
	return r != nil && leadsIn(r, term) && n.holdsLease(term)
}

func (n *Node) holdsLease(term uint64) bool {
	voters := n.Network.Roster().In(config.Voting)
	return slices.Contains(voters, n.Network.Self) && (len(voters) == 1 || time.Now().Before(n.gate.Load().leaseEnds.since(term, len(voters)/2)))
}
