package consensus

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// The roster says which hubs there should be, and the leader brings Raft's configuration after it, one hub at
// a time. A hub is Voting only while it has Raft's vote, and at most one other hub has that vote too. So a majority
// of the Voting hubs overlaps any that could elect a leader, and a lease can rest on them. journal/changing-hubs.md has the rest.

const (
	rosterOf     peers.Method[struct{}, config.Roster] = "/roster"
	changeRoster peers.Method[Change, changed]         = "/change-roster"
)

// Change adds one hub, or removes one.
type Change struct {
	Add    *config.Member `json:"add,omitempty"`
	Remove string         `json:"remove,omitempty"`
	// Force removes it although a cloudlet may know no other, or history may go with it that cannot be fetched.
	Force bool `json:"force,omitempty"`
}

type changed struct {
	Roster  config.Roster `json:"roster"`
	Refusal string        `json:"refusal,omitempty"`
}

// Change returns once the change has begun, and can only go on. Its error is a *ledger.Refusal or a ledger.ErrUnavailable.
func (n *Node) Change(ctx context.Context, c Change) (_ config.Roster, err error) {
	var result changed
	switch leader := n.leader(); leader {
	case "":
		err = errNoLeader
	case n.Network.Self:
		result, err = n.change(c)
	default:
		result, err = changeRoster.Call(ctx, n.Network, leader, c)
	}
	if err != nil {
		return config.Roster{}, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
	}
	if result.Refusal != "" {
		return config.Roster{}, &ledger.Refusal{Reason: result.Refusal}
	}
	return result.Roster, nil
}

func (n *Node) change(c Change) (changed, error) {
	n.changing.Lock()
	defer n.changing.Unlock()
	r := n.raft.Load()
	if r == nil || !n.leading.Load() {
		return changed{}, errNoLeader
	}
	if err := n.settle(r); err != nil {
		return changed{}, err
	}
	was := n.Network.Roster()
	if winner, found := n.onlyRival(); found && slices.Equal(was.In(config.Voting), []string{c.Remove}) {
		err := n.GiveWay(context.Background(), winner)
		return changed{Roster: n.Network.Roster()}, err
	}
	next, refusal := n.changedBy(was, c)
	switch {
	case refusal != nil:
		return changed{Refusal: refusal.Error()}, nil //nolint:nilerr // It travels apart from a failure.
	case next.Number == was.Number:
		return changed{Roster: was}, nil
	}
	return changed{Roster: next}, n.commitRoster(r, next)
}

func (n *Node) changedBy(was config.Roster, c Change) (config.Roster, error) {
	if c.Add != nil {
		return was.Adding(*c.Add, n.Clocks().Now())
	}
	if was.Find(c.Remove).ID == "" {
		if was.FindFormer(c.Remove).ID != "" {
			return was.Disowning(c.Remove, n.Clocks().Now()), nil
		}
		return was, fmt.Errorf("there is no hub %q; `crest hubs` lists them", c.Remove)
	}
	next := was.With(c.Remove, config.Leaving, n.Clocks().Now())
	return next, n.checkRemoval(was.Find(c.Remove), next, c.Force)
}

// checkRemoval returns an error unless the hubs that vote in next can do without one that leaves.
func (n *Node) checkRemoval(leaving config.Member, next config.Roster, force bool) error {
	stay := next.In(config.Voting)
	level := slices.DeleteFunc(slices.Clone(stay), func(id string) bool { return !n.stateOf(id).Level })
	if len(level) <= len(stay)/2 {
		return fmt.Errorf("of the %d hubs that would vote without %s, %d are running and caught up; start the others, or remove those first", len(stay), leaving.ID, len(level))
	}
	if leaving.State != config.Voting { // The cluster has never depended on it.
		return nil
	}
	held := n.askHoldings(append([]string{leaving.ID}, level...))
	if err := checkHistoryStays(leaving.ID, held[0], held[1:], force); err != nil {
		return err
	}
	if force || n.CheckFleet == nil {
		return nil
	}
	return n.CheckFleet(next)
}

// stateOf returns the zero state for a hub that does not answer.
func (n *Node) stateOf(id string) peerState {
	if id == n.Network.Self {
		own, _ := n.peerState(0) // it never fails
		return own
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.answers[id]
}

func (n *Node) commitRoster(r *raft.Raft, next config.Roster) error {
	text, err := json.Marshal(next)
	if err == nil {
		_, err = n.apply(r, append([]byte{rosterEntry}, text...))
	}
	return err
}

// confirmOwnVote is for a hub that was elected just after it got Raft's vote.
func (n *Node) confirmOwnVote(r *raft.Raft) bool {
	roster, self := n.Network.Roster(), n.Network.Self
	return roster.Find(self).State == config.Joining && n.commitRoster(r, roster.With(self, config.Voting, n.Clocks().Now())) == nil
}

func (n *Node) adopt(roster config.Roster) error {
	return n.Network.Adopt(roster, func(next config.Roster) error {
		slog.Info("the hubs have changed", "voting", next.In(config.Voting), "joining", next.In(config.Joining), "leaving", next.In(config.Leaving))
		return n.SaveRoster(next)
	})
}

// keepSettling runs while the hub leads.
func (n *Node) keepSettling(ctx context.Context, r *raft.Raft) {
	for sleep.Tick(ctx, pollGap) {
		n.settleNow(r)
	}
}

func (n *Node) settleNow(r *raft.Raft) {
	n.changing.Lock()
	defer n.changing.Unlock()
	_ = n.settle(r) // It fails only with the lead, and the next leader goes on.
}

var errLeaving = errors.New("this hub is being removed")

// settle takes each hub as far as it can go now. The caller holds n.changing.
func (n *Node) settle(r *raft.Raft) error {
	for {
		if !n.votes(n.Network.Self) {
			return errLeaving
		}
		step := n.nextStep(r, n.Network.Roster())
		if step == nil {
			return nil
		}
		if err := step(); err != nil {
			return err
		}
	}
}

// nextStep returns nil if there is none. It first ends any change that an earlier leader left half done.
func (n *Node) nextStep(r *raft.Raft, roster config.Roster) (step func() error) {
	suffrage := map[string]raft.ServerSuffrage{}
	for _, s := range r.GetConfiguration().Configuration().Servers {
		suffrage[string(s.ID)] = s.Suffrage
	}
	for _, m := range roster.Hubs {
		id, address := raft.ServerID(m.ID), raft.ServerAddress(m.ID)
		become := func(state config.Standing) func() error {
			return func() error { return n.commitRoster(r, roster.With(m.ID, state, n.Clocks().Now())) }
		}
		switch has, known := suffrage[m.ID]; {
		case m.State == config.Leaving && known:
			return func() error { return r.RemoveServer(id, 0, peers.Timeout).Error() }
		case m.State == config.Leaving:
			return become("")
		case m.State == config.Joining && known && has == raft.Voter:
			return become(config.Voting)
		case !known:
			step = func() error { return r.AddNonvoter(id, address, 0, peers.Timeout).Error() }
		case has == raft.Nonvoter && n.stateOf(m.ID).Level:
			step = func() error { return r.AddVoter(id, address, 0, peers.Timeout).Error() }
		}
	}
	return step
}

func (n *Node) votes(id string) bool { return n.Network.Roster().Find(id).State == config.Voting }

// farewell is the Handover of a leader that has no place among the Voting hubs. The oldest of those gets
// the lead, since the cloudlets may have yet to visit a new one, which could then not speak first.
func (n *Node) farewell() *Handover {
	h := &Handover{Why: "this hub is not one of those that vote"}
	for _, id := range slices.Backward(n.Network.Roster().In(config.Voting)) {
		if n.stateOf(id).Level {
			h.To = id
		}
	}
	return h
}

func votersOf(ids []string) (c raft.Configuration) {
	for _, id := range slices.Sorted(slices.Values(ids)) {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(id), Address: raft.ServerAddress(id)})
	}
	return c
}
