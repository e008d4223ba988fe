package consensus

import (
	"slices"
	"time"

	"crest/internal/model/config"
)

// Successor returns the hub that would be elected if this one stopped leading now, or "". Followers stand
// in the order of their IDs, so that is the first of those that are level, unless it then lacks the last entry.
func (n *Node) Successor() string {
	if level := n.levelFollowers(); len(level) > 0 {
		return level[0]
	}
	return ""
}

// twoBeats is the silence in which two heartbeats have been missed.
const twoBeats = 2*beatGap + beatGap/4

// HearsLeader reports whether this hub follows another, and has not missed two of its heartbeats in a row.
func (n *Node) HearsLeader() bool {
	leader := n.leader()
	return leader != "" && leader != n.Network.Self && time.Since(n.raft.Load().LastContact()) < twoBeats
}

// levelFollowers are in the order of their IDs.
func (n *Node) levelFollowers() []string {
	voters := slices.Sorted(slices.Values(n.Network.Roster().In(config.Voting)))
	return slices.DeleteFunc(voters, func(id string) bool { return id == n.Network.Self || !n.stateOf(id).Level })
}

// farFrom is a round trip that no hubs have on one network.
const farFrom = 50 * time.Millisecond

// IsFar reports whether some other hub is at another site.
func (n *Node) IsFar() bool {
	n.distance.mu.Lock()
	defer n.distance.mu.Unlock()
	for _, trips := range n.distance.trips {
		if len(trips) >= fewestTrips && slices.Min(trips) >= farFrom {
			return true
		}
	}
	return false
}
