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
		if n.setTimeouts(r, timeout, election); leader == "" || r.State() != raft.Follower {
			continue
		}
		followers := slices.DeleteFunc(n.members().Servers, func(s raft.Server) bool { return s.ID == leader })
		turn := slices.IndexFunc(followers, func(s raft.Server) bool { return string(s.ID) == n.Network.Self })
		switch left := timeout + time.Duration(turn)*standGap - time.Since(r.LastContact()); {
		case left <= 0:
			n.lookForLeader(r)
		case turn == 0:
			wait = min(wait, n.gate.Load().soundOut(r, followers[1:], left))
		default:
			wait = min(wait, left)
		}
	}
}

// lookForLeader has Raft give up on its leader now, if that has been silent for the timeout. It looks whenever that is shortened, and offers no other means.
func (n *Node) lookForLeader(r *raft.Raft) {
	n.reloading.Lock()
	defer n.reloading.Unlock()
	config := r.ReloadableConfig()
	longer := config
	longer.HeartbeatTimeout, longer.ElectionTimeout = config.HeartbeatTimeout+1, config.ElectionTimeout+1
	_, _ = r.ReloadConfig(longer), r.ReloadConfig(config) // fails only for an invalid one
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
