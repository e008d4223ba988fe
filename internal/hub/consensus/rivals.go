package consensus

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// The hubs that a recovery shut out may return, or may never have stopped. Then there are two clusters until the two meet.
// The one that has served the fleet more since the recovery goes on. Only the recovered side judges that, so that never both yield.
// A shut-out hub's key may be stolen, so it can dismiss nobody, and its claim counts only beside those of others.
// journal/bugs/bug-two-clusters.md has the reasons.

const (
	// claimOf asks a shut-out hub what it has done since a time.
	claimOf peers.Method[time.Time, claim] = "/claim"
	// dismissal gives a hub the roster of the cluster that goes on without it.
	dismissal peers.Method[config.Roster, struct{}] = "/dismiss"

	// rivalGap is short of the time that returning hubs need to elect a leader.
	rivalGap = leaderTimeout / 2
	// sampledEpochs bounds the rankings that are read to weigh a claim.
	sampledEpochs = 64
)

type claim struct {
	Roster config.Roster `json:"roster"`
	// Service adds up the cloudlets that each ranking has counted.
	Service int `json:"service"`
	// HasLeader means that its side works now.
	HasLeader bool `json:"has_leader"`
}

// Outweighed ends the Run of a recovered hub whose old cluster goes on, and still has a place for it.
// Its folder must be set aside, and only then may it take the Roster: its log would let it lead them alone.
type Outweighed struct{ Roster config.Roster }

func (*Outweighed) Error() string {
	return "the hubs that this one shut out have served the fleet more, so it gives up its recovery and joins them"
}

func (*Outweighed) Unwrap() error { return ErrParted }

func (n *Node) answerRivals() {
	claimOf.ServeFormerToo(n.Network, func(since time.Time) (claim, error) {
		if n.hasLeft() {
			return claim{}, errLeaving
		}
		return claim{n.Network.Roster(), n.service(since), n.isLevel()}, nil
	})
	dismissal.Serve(n.Network, func(winner config.Roster) (struct{}, error) {
		return struct{}{}, n.GiveWay(context.Background(), winner)
	})
}

func (n *Node) service(since time.Time) (sum int) {
	epochs := n.Ledger.Epochs(n.Ledger.FirstRules().Settings.EpochOf(since))
	for stretch := range slices.Chunk(epochs, len(epochs)/sampledEpochs+1) {
		if sample, err := n.Ledger.Ranking(stretch[0].Epoch); err == nil {
			sum += len(stretch) * len(sample.Producers)
		}
	}
	return sum
}

func (n *Node) hasLeft() bool { return n.Network.Roster().Find(n.Network.Self).ID == "" }

func removedByMajority(id string, theirs config.Roster) bool {
	own := theirs.FindFormer(id)
	return own.ID != "" && own.ShutOut.IsZero()
}

// leave takes the roster of a cluster that goes on without this hub.
func (n *Node) leave(winner config.Roster) error {
	if n.hasLeft() {
		return nil
	}
	slog.Error("the other hubs go on without this one, so it serves nothing", "hubs", winner.In(config.Voting))
	return n.adopt(n.Network.Roster().YieldingTo(winner))
}

// GiveWay stops a hub that the winner goes on without. It also dismisses the hubs that the winner has never heard of, if this hub can speak for them.
func (n *Node) GiveWay(ctx context.Context, winner config.Roster) error {
	if winner.Find(n.Network.Self).ID != "" {
		return nil
	}
	others, speaksForThem := n.Network.Others(), n.isLevel() && !n.hasLeft()
	n.handOverFleet(ctx, winner)
	if err := n.machine.fail(n.leave(winner)); err != nil || !speaksForThem {
		return err
	}
	n.dismiss(ctx, others, winner)
	return nil
}

func (n *Node) dismiss(ctx context.Context, hubs []string, winner config.Roster) {
	var telling sync.WaitGroup
	for _, id := range hubs {
		if winner.Find(id).ID == "" {
			telling.Go(func() { _, _ = dismissal.Call(ctx, n.Network, id, winner) }) // One that is off can be no majority.
		}
	}
	telling.Wait()
}

// watchShutOut returns nil once ctx ends, or else an *Outweighed or a failure of the disk.
func (n *Node) watchShutOut(ctx context.Context) error {
	for ok := true; ok; ok = sleep.Tick(ctx, rivalGap) {
		roster := n.Network.Roster()
		// The rivals know the key of no hub that was added since, so the recovered hub judges, also as a follower.
		if isOnlyVoter := slices.Equal(roster.In(config.Voting), []string{n.Network.Self}); !n.isLevel() && (!isOnlyVoter || n.Ledger.Facts() == 0) {
			continue
		}
		rivals := n.askRivals(ctx, roster)
		stronger, weaker := contest{n.Network.Self, roster, n.IsFinal != nil && n.IsFinal(), n.service}.judge(rivals)
		if stronger != nil {
			return n.yield(ctx, *stronger)
		}
		n.rivals.Store(&rivals)
		n.dismiss(ctx, weaker, roster)
	}
	return nil
}

// Rivals returns the shut-out hubs that work as a second cluster.
func (n *Node) Rivals() (ids []string) {
	if rivals := n.rivals.Load(); rivals != nil {
		for _, r := range *rivals {
			if r.HasLeader {
				ids = append(ids, r.ID)
			}
		}
	}
	return ids
}

// onlyRival returns the roster of a second cluster that has shut this hub out too. Neither side can tell the other from a thief,
// so only an operator can choose, by removing the last hub of one side.
func (n *Node) onlyRival() (winner config.Roster, found bool) {
	for _, r := range *cmp.Or(n.rivals.Load(), new([]rival)) {
		if !r.HasLeader || r.Roster.FindFormer(n.Network.Self).ID == "" {
			continue
		}
		if found && !winner.Recovered().Equal(r.Roster.Recovered()) {
			return winner, false
		}
		winner, found = r.Roster, true
	}
	return winner, found
}

// contest is what the recovered side knows at first hand.
type contest struct {
	self    string
	roster  config.Roster
	isFinal bool
	service func(since time.Time) int
}

// judge returns a rival to yield to, or else those to dismiss. One that is neither may yet be borne out by others.
func (c contest) judge(rivals []rival) (stronger *rival, weaker []string) {
	agreeing := map[int64]int{} // by recovery
	for _, r := range rivals {
		switch isAhead := removedByMajority(c.self, r.Roster) || r.Service > c.service(r.ShutOut); {
		case c.isFinal || !isAhead:
			weaker = append(weaker, r.ID)
		case r.HasLeader && r.Roster.FindFormer(c.self).ShutOut.IsZero(): // One that was recovered too speaks for no other.
			if agreeing[r.ShutOut.UnixNano()]++; agreeing[r.ShutOut.UnixNano()] >= c.keysToUndo(r.ShutOut) {
				return &r, nil
			}
		}
	}
	return nil, weaker
}

// keysToUndo returns half of the hubs that there were at a recovery, of which one may have had no vote. One key is never enough.
func (c contest) keysToUndo(recovery time.Time) int {
	hubs := 1
	for _, m := range c.roster.Former {
		if m.ShutOut.Equal(recovery) {
			hubs++
		}
	}
	return max((hubs+1)/2, 2)
}

// rival is a shut-out hub that takes itself for a member of the cluster.
type rival struct {
	config.Member
	claim
}

func (n *Node) askRivals(ctx context.Context, roster config.Roster) []rival {
	rivals := make([]rival, len(roster.Former))
	var asking sync.WaitGroup
	for i, m := range roster.Former {
		if m.ShutOut.IsZero() {
			continue
		}
		asking.Go(func() {
			theirs, err := claimOf.Call(ctx, n.Network, m.ID, m.ShutOut)
			if err == nil && theirs.Roster.Find(m.ID).ID != "" {
				rivals[i] = rival{m, theirs}
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(rivals, func(r rival) bool { return r.ID == "" })
}

func (n *Node) handOverFleet(ctx context.Context, winner config.Roster) {
	if n.HandOverFleet != nil {
		n.HandOverFleet(ctx, n.Network.Roster().YieldingTo(winner))
	}
}

func (n *Node) yield(ctx context.Context, to rival) error {
	n.handOverFleet(ctx, to.Roster)
	n.dismiss(ctx, n.Network.Others(), to.Roster)
	if to.Roster.Find(n.Network.Self).ID == "" {
		return n.leave(to.Roster)
	}
	// Their leader must announce what this hub has published. Until then, its witness keeps it from answering.
	n.tellReach(ctx, to.Roster.In(config.Voting), n.Witness.Record().Reach)
	return &Outweighed{n.Network.Roster().YieldingTo(to.Roster)}
}

// Recall has the cluster take over the revocations, enrolments and IDs of a ledger that it went on without.
func (n *Node) Recall(ctx context.Context, reach ledger.Reach) error {
	n.tellReach(ctx, n.Network.Others(), reach)
	_, err := n.recall(reach)
	return err
}

func (n *Node) tellReach(ctx context.Context, hubs []string, reach ledger.Reach) {
	for _, id := range hubs {
		_, _ = recallReach.Call(ctx, n.Network, id, reach) // Only the leader must hear it.
	}
}
