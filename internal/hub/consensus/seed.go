package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

// wholeWitness gives a hub's witness with the lists of its reach, which a peerState lacks.
const wholeWitness peers.Method[struct{}, witness.Record] = "/witness"

// ErrNotRestored ends the Run of a restored hub whose witness has given up that restore. A new Node goes on, without the backup.
var ErrNotRestored = errors.New("the other hubs have a leader, so this hub does without its backup, and catches up with them")

// seedWitness gives a hub without a witness, or with a copy of one, a witness that covers whatever
// it may have promised. It promised that to some other hub, so it must hear from all that may ever have voted.
//
// A new or restored cluster then begins only once all are seeded. One that was seeded later could
// not tell itself from a replacement, and would owe entries that it never had.
func (n *Node) seedWitness(ctx context.Context) error {
	for tries := 1; ; tries++ {
		all, silent, unseeded := n.othersRecords()
		mine, awaited := n.Witness.Record(), unseeded
		seeded, begun := mine.Seeded && !n.Witness.Copied(), mine.Last.Index > 0 || all.Last.Index > 0
		if seeded && (begun || len(unseeded) == 0) {
			return nil
		}
		// A restore begins a log only at hubs that vote, and only if none of them goes on with an older one.
		mayBegin := all.Last.Index <= 1 && n.votes(n.Network.Self)
		if !seeded && n.isRestored() && !mayBegin {
			if awaited = silent; len(silent) == 0 && n.hearsLeader() {
				if all, silent = n.withLists(ctx, all); len(silent) == 0 {
					return cmp.Or(n.Witness.Rejoin(all), ErrNotRestored)
				}
			}
		} else if !seeded {
			if len(silent) == 0 {
				all, silent = n.withLists(ctx, all)
			}
			if awaited = silent; len(silent) == 0 {
				if n.allAreCopies() {
					all.Last = mine.Last
				}
				if err := n.Witness.Seed(all); err != nil {
					return err
				}
				continue
			}
		}
		if tries%100 == 0 {
			n.explainWait(awaited)
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			return nil
		}
	}
}

// isRestored is true from a restore until the hub has a log again.
func (n *Node) isRestored() bool {
	own := n.Witness.Record()
	return own.RestoredIn > 0 && own.Last.Index == 0
}

func (n *Node) hearsLeader() bool {
	return slices.ContainsFunc(n.Network.Others(), func(id string) bool { return n.stateOf(id).Committed > 0 })
}

func (n *Node) explainWait(awaited []string) {
	if len(awaited) == 0 {
		slog.Warn("this hub was restored, and waits until the others are restored too, or have a leader")
		return
	}
	if host := n.Network.Stranger(); host != "" {
		slog.Warn("a hub that this one has not heard of is calling, so the hubs have changed; install this hub's current settings", "from", host, "waiting_for", awaited)
		return
	}
	slog.Warn("a hub that is new, restored or copied must hear from every other hub before it takes part; if they are gone for good, use `crest hubs recover`", "waiting_for", awaited)
}

// allAreCopies reports whether every hub was put back from copies of its files. None then knows who
// acknowledged what, and if each owed the longest log, no majority might be fit to vote. That log still wins: see defers.
func (n *Node) allAreCopies() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.wasCopied && !slices.ContainsFunc(n.Network.Others(), func(id string) bool { return !n.heard[id].Copied })
}

// withLists adds the lists of every other hub's reach, but for those that do not answer.
func (n *Node) withLists(ctx context.Context, all witness.Record) (_ witness.Record, silent []string) {
	if all.Reach.Facts == 0 {
		return all, nil
	}
	for _, id := range n.creditors() {
		asking, cancel := context.WithTimeout(ctx, commitPatience)
		theirs, err := wholeWitness.Await(asking, n.Network, id, struct{}{})
		cancel()
		if err != nil {
			silent = append(silent, id)
		}
		all.Reach = all.Reach.Join(theirs.Reach)
	}
	return all, silent
}

// othersRecords joins the other hubs' witnesses. unseeded includes the silent.
func (n *Node) othersRecords() (all witness.Record, silent, unseeded []string) {
	creditors, isRestored := n.creditors(), n.isRestored()
	joinsLater := func(id string) bool { return isRestored && !n.votes(id) }
	n.mu.Lock()
	defer n.mu.Unlock()
	for id, s := range n.heard {
		if joinsLater(id) {
			s.Witness = witness.Record{Term: s.Witness.Term, Reach: s.Witness.Reach}
		}
		all = all.Join(s.Witness)
	}
	silent = slices.DeleteFunc(slices.Clone(creditors), func(id string) bool { _, ok := n.heard[id]; return ok })
	unseeded = slices.DeleteFunc(slices.Clone(creditors), func(id string) bool { return n.heard[id].Witness.Seeded || joinsLater(id) })
	return all, silent, unseeded
}

// creditors returns the other hubs to which this one may have promised something. Only a leader can say that a joining hub is
// none of them: an old roster may call a hub joining that has long voted.
//
// A restored hub has given up its promises, so it does without the joining hubs that do not answer, unless those could be a cluster by themselves.
func (n *Node) creditors() []string {
	roster, isRestored := n.Network.Roster(), n.isRestored()
	n.mu.Lock()
	defer n.mu.Unlock()
	others := slices.Clone(n.Network.Others())
	for _, s := range n.answers {
		others = slices.DeleteFunc(others, func(id string) bool { return slices.Contains(s.Voteless, id) })
	}
	absent := slices.DeleteFunc(roster.In(config.Joining), func(id string) bool {
		s, asked := n.answers[id]
		return !asked || s.answered
	})
	if isRestored && len(absent) <= len(roster.In(config.Voting)) {
		others = slices.DeleteFunc(others, func(id string) bool { return slices.Contains(absent, id) })
	}
	return others
}

// voteless is for a hub that leads.
func (n *Node) voteless() []string {
	servers := n.raft.Load().GetConfiguration().Configuration().Servers
	return slices.DeleteFunc(n.Network.Roster().In(config.Joining), func(id string) bool {
		return slices.ContainsFunc(servers, func(s raft.Server) bool { return string(s.ID) == id && s.Suffrage == raft.Voter })
	})
}
