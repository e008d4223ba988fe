package consensus

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
)

// A hub that is put back from an image of its disk's blocks cannot tell by itself that it has
// forgotten anything. Only a hub that still has it can, so each listens to the others.

// ErrParted ends the Run of a hub whose ledger holds what the cluster went on without.
// The others have been told how far it reached. Its folder must be set aside.
var ErrParted = errors.New("the other hubs went on without decisions that this one holds")

// deferFor bounds the wait for a hub that has the longest log and cannot get itself elected.
const deferFor = 20 * leaderTimeout

// recallReach tells a hub how far a ledger had come that has parted from its own.
const recallReach peers.Method[ledger.Reach, struct{}] = "/recall"

// offer returns the end of the log with which this hub would stand, or zero if it would not.
func (n *Node) offer() witness.Position {
	g, record := n.gate.Load(), n.Witness.Record()
	if g == nil && record.Seeded && !n.Witness.Copied() { // It is still opening its log.
		return record.Last
	}
	if g == nil || !g.mayVote() || g.stalled() || g.abstains() {
		return witness.Position{}
	}
	last, _ := g.store.last() // A hub that cannot read it stops.
	return last
}

// lacksACommit reports whether a log lacks an entry that the hub has heard was committed, and that some hub may still have.
// No sound majority would elect it. If every hub has lost the entry, the leader begins a new incarnation instead.
func (n *Node) lacksACommit(last witness.Position) bool {
	own := n.Witness.Record()
	commit := own.Heard.Position
	if !last.Before(commit) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	mayHaveIt := func(id string) bool {
		theirs := n.answers[id].Witness
		return !theirs.Seeded || !theirs.Last.Before(commit)
	}
	return !own.Last.Before(commit) || slices.ContainsFunc(n.Network.Others(), mayHaveIt)
}

// defers reports whether the hub must not yet support a candidate whose log ends at last: it lacks a commit, or this hub
// has not been level with a leader since it started, and another has a longer log, or has yet to be asked.
func (n *Node) defers(last witness.Position) bool {
	if n.lacksACommit(last) {
		if n.staysRefused(last) {
			n.awaiting.Do(func() {
				slog.Warn("no hub is supported that lacks an entry which was committed; if none leads, one was put back from an image: " +
					"start the hub that is down, or use `crest hubs recover`")
			})
		}
		return true
	}
	if n.freshAt.Load() != nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	outranked := false
	for _, s := range n.answers {
		outranked = outranked || last.Before(s.Offer)
	}
	if outranked && n.deferredAt.IsZero() {
		n.deferredAt = time.Now()
	}
	return len(n.answers) < len(n.Network.Others()) || outranked && time.Since(n.deferredAt) < deferFor
}

// staysRefused reports whether the same log has lacked a commit for a while. A leader that wakes from a pause lacks some too, but soon gets them.
func (n *Node) staysRefused(last witness.Position) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if _, wasRefused := n.refusedAt[last]; !wasRefused {
		n.refusedAt[last] = time.Now()
	}
	return time.Since(n.refusedAt[last]) >= 5*leaderTimeout
}

func endOfLog(request *raft.RequestPreVoteRequest) witness.Position {
	return witness.Position{Term: request.LastLogTerm, Index: request.LastLogIndex}
}

// partedFrom returns the hubs that this one must give way to: a leader with another lineage, or a majority that share one.
func (n *Node) partedFrom() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	sharing := map[ledger.Lineage][]string{}
	for id, s := range n.answers {
		if !n.Ledger.Contradicts(s.Lineage) {
			continue
		}
		sharing[s.Lineage] = append(sharing[s.Lineage], id)
		if majority := len(sharing[s.Lineage]) > (len(n.Network.Others())+1)/2; majority || s.Committed > 0 {
			return sharing[s.Lineage]
		}
	}
	return nil
}

// giveWay returns ErrParted once the hubs that went on without this one have taken its reach.
func (n *Node) giveWay(ctx context.Context) error {
	for {
		select {
		case <-n.contradicted:
		case <-ctx.Done():
			return nil
		}
		others := n.partedFrom()
		if others == nil {
			continue
		}
		reach := n.Witness.Record().Reach
		// With the facts of both, no ledger covers it before a new incarnation has begun.
		theirs, _, _ := n.othersRecords()
		reach.Facts += theirs.Reach.Facts
		var err error
		for _, id := range others {
			_, failure := recallReach.Await(ctx, n.Network, id, reach)
			err = errors.Join(err, failure)
		}
		if err == nil {
			return ErrParted
		}
		slog.Warn("cannot tell the other hubs what they went on without", "error", err)
		sleep.For(ctx, leaderTimeout)
	}
}

// watchMachine ends with the machine's failure. But the leader's entries may come before its lineage does, and a step of theirs
// does not follow from a ledger that has parted. So that failure leaves giveWay its time, while any hub contradicts this one.
func (n *Node) watchMachine(ctx context.Context) error {
	err := n.machine.watch(ctx)
	contradicts := func(id string) bool {
		_ = n.poll(ctx, id) // A hub that does not answer contradicts nothing.
		return n.Ledger.Contradicts(n.stateOf(id).Lineage)
	}
	for until := time.Now().Add(deferFor); errors.Is(err, ledger.ErrUnreadableStep) && time.Now().Before(until) && slices.ContainsFunc(n.Network.Others(), contradicts); {
		if !sleep.For(ctx, pollGap) {
			return nil
		}
	}
	return err
}

// recall makes the witness cover a parted ledger, and a leader start again from it.
func (n *Node) recall(reach ledger.Reach) (struct{}, error) {
	slog.Error("another hub held decisions that the cluster went on without, as after a hub is put back from an image")
	err := n.Witness.NoteReach(reach)
	n.recalls.Add(1)
	// The other hub may have parted because it decides some old entry otherwise. It would do so again at each replay.
	if err := n.makeSnapshotTheStart(); err != nil {
		slog.Warn("cannot take a snapshot for the hub that has parted, so it replays the log", "error", err)
	}
	return struct{}{}, err
}
