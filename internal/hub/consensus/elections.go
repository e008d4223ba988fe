package consensus

import (
	"context"
	"slices"
	"time"

	"crest/internal/base/sleep"

	"github.com/hashicorp/raft"
)

const (
	// standGap parts the moments at which followers give up on a leader, so that they do not split the vote.
	standGap = 150 * time.Millisecond
	// maxDoublings bounds how long an election is given: 16 to 32 s.
	maxDoublings = 4
)

// timeElections has this hub give up on a silent leader as soon as it may. By itself
// Raft looks only at random moments, up to three timeouts after the last contact,
// and no hub is elected until a majority have looked.
//
// It also doubles an election's time with each term that passes without a leader.
// A vote takes several syncs at each end, and on a slow disk none would arrive in time.
func (n *Node) timeElections(ctx context.Context, r *raft.Raft) {
	ledIn := r.CurrentTerm()
	for wait := time.Duration(0); sleep.For(ctx, wait); {
		wait = time.Until(time.Now().Truncate(leaderTimeout / 2).Add(leaderTimeout / 2))
		_, leader := r.LeaderWithID()
		if leader != "" {
			ledIn = r.CurrentTerm()
		}
		timeout := n.distance.adjust()
		election := min(timeout<<min(r.CurrentTerm()-ledIn, maxDoublings), leaderTimeout<<maxDoublings)
		if leader != "" && r.State() == raft.Follower {
			if left := n.patience(leader) - time.Since(r.LastContact()); left > 0 {
				wait = min(wait, left)
			} else {
				// Raft looks whenever its timeout is shortened, and offers no other means.
				n.setTimeouts(r, timeout+1, election+1)
			}
		}
		n.setTimeouts(r, timeout, election)
	}
}

// patience is the silence after which it is this hub's turn to give up on a leader.
func (n *Node) patience(leader raft.ServerID) time.Duration {
	followers := slices.DeleteFunc(n.members().Servers, func(s raft.Server) bool { return s.ID == leader })
	turn := slices.IndexFunc(followers, func(s raft.Server) bool { return string(s.ID) == n.Network.Self })
	return n.distance.timeout() + time.Duration(turn)*standGap
}

func (n *Node) setTimeouts(r *raft.Raft, heartbeat, election time.Duration) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	config := r.ReloadableConfig()
	if config.HeartbeatTimeout != heartbeat || config.ElectionTimeout != election {
		config.HeartbeatTimeout, config.ElectionTimeout = heartbeat, election
		_ = r.ReloadConfig(config) // fails only for an invalid one
	}
}
