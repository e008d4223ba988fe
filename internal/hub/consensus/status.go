package consensus

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
	"crest/internal/model/config"
)

// pollGap is how often a hub asks each other hub how it stands. While all is well, it asks its leader every leaderPollGap, and a follower every followerPollGap.
const pollGap, leaderPollGap, followerPollGap = beatGap, 2 * beatGap, 4 * beatGap

// Clocks are a hub's wall clock and its reading of the fleet's, which is zero
// until it has one.
type Clocks struct {
	Wall  time.Time `json:"wall"`
	Fleet time.Time `json:"fleet"`
	// Settled means that Fleet no longer follows the wall clocks' jumps.
	Settled bool `json:"settled"`
}

// Now returns the fleet's time, or this machine's until there is one.
func (c Clocks) Now() time.Time {
	if c.Fleet.IsZero() {
		return time.Now()
	}
	return c.Fleet
}

// arrived allows for the way that the clocks have come, which took some part of a round trip. This hub's
// wall clock decides which part. Hubs that agree would else each take the others to be one way behind, and cut that late.
func (c Clocks) arrived(ownWall time.Time, roundTrip time.Duration) Clocks {
	c.Wall = c.Wall.Add(min(max(ownWall.Sub(c.Wall), 0), roundTrip))
	return c
}

// peerState is what hubs tell each other outside Raft.
type peerState struct {
	Clocks  Clocks         `json:"clocks"`
	Witness witness.Record `json:"witness"`
	// Committed is set by a hub that leads: no hub has shown a later entry to anyone.
	Committed uint64 `json:"committed"`
	// Backup means that a restore has left the hub a backup.
	Backup bool `json:"backup,omitempty"`
	// Copied means that the hub started with a copy of its witness, and has yet to be level with a leader.
	Copied bool `json:"copied,omitempty"`
	// Offer is the end of the log with which it would stand.
	Offer witness.Position `json:"offer"`
	// Lineage is that of as many facts as the asker has, or of all its own if those are fewer.
	Lineage ledger.Lineage `json:"lineage"`
	// Roster is the number of its roster. Level means that it has lately held every committed entry.
	Roster int64 `json:"roster,omitempty"`
	Level  bool  `json:"level,omitempty"`
	// Voteless is set by a hub that leads: the joining hubs to which Raft has yet to give a vote.
	Voteless []string `json:"voteless,omitempty"`
	// Timeout is the silence before which it promises not to give up on a leader, for promisedFor.
	Timeout time.Duration `json:"timeout,omitempty"`

	answered bool
}

const peerStateOf peers.Method[uint64, peerState] = "/standing"

func (n *Node) peerState(facts uint64) (peerState, error) {
	s := peerState{Clocks: n.Clocks(), Witness: n.Witness.Record(), Backup: n.hasBackup(), Offer: n.offer(), Lineage: n.Ledger.Lineage(facts)}
	s.Roster, s.Level = n.Network.Roster().Number, n.isLevel()
	if r := n.raft.Load(); r != nil {
		s.Timeout = n.distance.promise(r.ReloadableConfig().HeartbeatTimeout)
	}
	s.Copied = n.wasCopied && n.freshAt.Load() == nil
	s.Witness.Heard = s.Witness.Heard.Join(*n.machine.committed.Load())
	s.Witness.Reach = ledger.Reach{Facts: s.Witness.Reach.Facts} // the rest would fill a slow link
	if shown, _ := n.shown(); n.leading.Load() && n.Leads() {
		s.Committed, s.Voteless = shown, n.voteless()
	}
	return s, nil
}

// follow keeps asking another hub how it stands, until ctx ends.
func (n *Node) follow(ctx context.Context, id string) {
	defer func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.answers, id)
		n.distance.forget(id)
	}()
	for reached := true; ; {
		asked := time.Now()
		err := n.poll(ctx, id)
		switch {
		case err != nil && reached && ctx.Err() == nil:
			slog.Warn("cannot reach another hub", "hub", id, "error", err)
		case err == nil && !reached:
			slog.Info("reached another hub", "hub", id)
		}
		if reached = err == nil; !n.awaitPoll(ctx, id, asked) {
			return
		}
	}
}

// awaitPoll waits until a hub should be asked again, and reports whether ctx is still live.
func (n *Node) awaitPoll(ctx context.Context, id string, asked time.Time) bool {
	for sleep.Tick(ctx, pollGap) {
		leader, gap := n.leader(), followerPollGap
		if leader == id {
			gap = leaderPollGap
		}
		allIsWell := leader != "" && n.stateOf(id).Level && n.isLevel()
		if !allIsWell || !time.Now().Truncate(gap).Equal(asked.Truncate(gap)) {
			return true
		}
	}
	return false
}

func (n *Node) pollPatience() time.Duration { return 2*leaderTimeout + n.distance.timeout() }

func (n *Node) poll(ctx context.Context, id string) error {
	ctx, cancel := context.WithTimeout(ctx, n.pollPatience())
	defer cancel()
	asked := time.Now()
	s, err := peerStateOf.Call(ctx, n.Network, id, n.Ledger.Lineage(math.MaxUint64).Facts)
	if err == nil {
		n.distance.hear(id, asked, s.Timeout)
	}
	if removed, ok := errors.AsType[*peers.Removed](err); ok && removedByMajority(n.Network.Self, removed.Roster) {
		err = errors.Join(err, n.machine.fail(n.leave(removed.Roster)))
	}
	if err == nil && !n.Ledger.Contradicts(s.Lineage) {
		err = n.machine.fail(n.Witness.Hear(s.Witness.Heard))
	}
	s.answered = err == nil
	n.mu.Lock()
	n.answers[id] = s
	n.mu.Unlock()
	if n.Ledger.Contradicts(s.Lineage) {
		select {
		case n.contradicted <- struct{}{}:
		default:
		}
	}
	if err != nil {
		return err
	}
	// A hub that was away may not know the leader's key, and so cannot wait for the log to tell it.
	if s.Roster > n.Network.Roster().Number {
		newer, err := rosterOf.Call(ctx, n.Network, id, struct{}{})
		if err != nil {
			return err
		}
		if err := n.machine.fail(n.adopt(newer)); err != nil {
			return err
		}
	}
	if n.votes(id) {
		n.OnClocks(id, s.Clocks.arrived(n.Clocks().Wall, n.distance.to(id)))
	}
	n.mu.Lock()
	if n.heard[id] = s; s.Committed > 0 {
		clear(n.refusedAt)
	}
	n.mu.Unlock()
	if s.Committed > 0 && n.leader() == id {
		n.soughtFrom.Store(new(time.Now()))
	}
	if s.Committed > 0 && !n.Ledger.Contradicts(s.Lineage) && n.machine.await(ctx, s.Committed) == nil && !n.leading.Load() {
		n.freshAt.Store(&asked)
	}
	return nil
}

// isLevel reports whether the hub has just held every committed entry, and may vote.
func (n *Node) isLevel() bool {
	at, g := n.freshAt.Load(), n.gate.Load()
	return at != nil && time.Since(*at) < 2*n.distance.timeout() && g != nil && g.mayVote()
}

// Status is how a hub stands.
type Status struct {
	// Leader is the hub that this one follows, which may be itself, or "".
	Leader string
	// CatchingUp means that the hub may lack something that it has shown before.
	CatchingUp bool
	// Returning means that it may lack only what was committed before it started, and can expect to get that.
	Returning bool
	// FreshAt is the last moment at which it held everything committed, or zero.
	FreshAt time.Time
}

// Status returns how the hub stands now.
func (n *Node) Status() Status {
	s := Status{Leader: n.leader()}
	if at := n.freshAt.Load(); at != nil {
		s.FreshAt = *at
	}
	if s.Leader != "" && s.Leader == n.Network.Self {
		s.FreshAt = slices.MaxFunc([]time.Time{s.FreshAt, n.heldAllAt(n.ledTerm.Load())}, time.Time.Compare)
	}
	g := n.gate.Load()
	s.CatchingUp = g == nil || !g.mayVote() || !n.intact.Load() && s.FreshAt.IsZero()
	s.CatchingUp = s.CatchingUp || !n.votes(n.Network.Self)
	s.Returning = !s.CatchingUp && s.FreshAt.IsZero() && n.expectsLeader()
	return s
}

// expectsLeader reports whether the hub is in touch with a leader, or has not had the time to find one. A hub that most others do not answer is cut off.
func (n *Node) expectsLeader() bool {
	voters := n.Network.Roster().In(config.Voting)
	n.mu.Lock()
	defer n.mu.Unlock()
	silent := 0
	for _, id := range voters {
		if s, wasAsked := n.answers[id]; wasAsked && !s.answered {
			silent++
		}
	}
	return 2*silent < len(voters) && time.Since(*n.soughtFrom.Load()) < 2*n.pollPatience()
}

// Hears reports whether another hub answered when it was last asked.
func (n *Node) Hears(id string) bool { return n.stateOf(id).answered }
