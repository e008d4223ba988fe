package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// Hubs at different sites share the leader's line with the links. So what a commit needs goes first.

// canWait reports whether a hub is behind, and the other hubs can commit without it.
func (n *Node) canWait(id raft.ServerID) bool {
	voters := n.Network.Roster().In(config.Voting)
	lacking := slices.DeleteFunc(slices.Clone(voters), func(other string) bool {
		return other == n.Network.Self || other != string(id) && n.stateOf(other).Level
	})
	return !n.stateOf(string(id)).Level && 2*len(lacking) < len(voters)
}

// isNeeded reports whether a hub is not level, or else among the first followers that make a majority with this hub.
// One that has died counts as level until a poll has timed out, so those that have missed two heartbeats more than this one are passed over.
func (g *gate) isNeeded(id raft.ServerID, term uint64) (_ bool, needed int) {
	needed = len(g.node.Network.Roster().In(config.Voting)) / 2
	answering := slices.DeleteFunc(g.node.levelFollowers(), func(other string) bool {
		return g.answered.of(id, term).Sub(g.answered.of(raft.ServerID(other), term)) >= twoBeats
	})
	return slices.Index(answering, string(id)) < needed, needed
}

// awaitLine returns when a request may go. A hub that is not needed lets the copies for those that are
// go ahead. Committed entries for one that can wait are cut down to one turn's worth.
func (g *gate) awaitLine(id raft.ServerID, request *raft.AppendEntriesRequest) {
	spare := &g.node.Network.Spare
	if len(request.Entries) == 0 || !spare.IsScarce() {
		return
	}
	isOld := request.Entries[0].Index <= request.LeaderCommitIndex && g.node.canWait(id)
	bytes := 0
	for i, entry := range request.Entries {
		if bytes += len(entry.Data); isOld && bytes >= peers.TurnBytes {
			request.Entries = request.Entries[:i+1]
			break
		}
	}
	if isOld {
		spare.Wait(context.Background(), bytes)
		return
	}
	if isNeeded, ahead := g.isNeeded(id, request.Term); !isNeeded {
		time.Sleep(spare.Airtime(ahead * bytes))
	}
}
