package consensus

import (
	"slices"
	"time"

	"crest/internal/model/config"
)

// Successor returns the hub that would be elected if this one stopped leading now, or "". Followers stand
// in the order of their IDs, so that is the first of those that are level, unless it then lacks the last entry.
func (n *Node) Successor() string {
	for _, id := range slices.Sorted(slices.Values(n.Network.Roster().In(config.Voting))) {
		if id != n.Network.Self && n.stateOf(id).Level {
			return id
		}
	}
	return ""
}

// RoundTrip returns the shortest of the last few to another hub, or zero if none is known.
func (n *Node) RoundTrip(id string) time.Duration {
	n.distance.mu.Lock()
	defer n.distance.mu.Unlock()
	if trips := n.distance.trips[id]; len(trips) > 0 {
		return slices.Min(trips)
	}
	return 0
}
