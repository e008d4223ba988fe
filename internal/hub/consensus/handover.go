package consensus

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
	"crest/internal/hub/peers"
)

// abstainFor is how long a hub that has given up the lead leaves elections to the others.
const abstainFor = 5 * leaderTimeout

// Handover is the error with which a leader makes way for a hub that may do better.
type Handover struct {
	// To is that hub, or "" for whichever is elected.
	To  string
	Why string
}

func (h *Handover) Error() string { return h.Why }

// resign returns once the hub has stopped leading in the term, or after a pause if no other hub could lead. It must have stopped speaking
// to the fleet before, since a transfer elects its successor without waiting for the lease to end.
func (n *Node) resign(ctx context.Context, r *raft.Raft, term uint64, h *Handover) {
	if n.votesAlone(r) {
		slog.Warn("no other hub could take the lead, so this one tries again", "why", h.Why)
		sleep.For(ctx, leaderTimeout)
		n.settleNow(r) // A hub that is joining may be able to.
		return
	}
	slog.Warn("handing over the lead", "to", h.To, "why", h.Why)
	g := n.gate.Load()
	if g.store.news.note(math.MaxUint64); h.To != "" { // The transfer needs the pipeline to be awake.
		if err := r.LeadershipTransferToServer(raft.ServerID(h.To), raft.ServerAddress(h.To)).Error(); err != nil {
			slog.Warn("that hub did not take the lead, so an election follows", "to", h.To, "error", err)
		}
	}
	// A transfer that timed out may still take effect, so the term ends either way.
	g.abstainsTo.Store(new(time.Now().Add(abstainFor)))
	g.resignedIn.Store(term)
	for r.State() == raft.Leader && r.CurrentTerm() == term && sleep.For(ctx, leaderTimeout/10) {
		if n.votesAlone(r) { // The last other voter has just been removed.
			g.resignedIn.Store(0)
			return
		}
	}
}

// votesAlone reports whether no other hub has Raft's vote. Nothing then ends this hub's term.
func (n *Node) votesAlone(r *raft.Raft) bool {
	return !slices.ContainsFunc(r.GetConfiguration().Configuration().Servers, func(s raft.Server) bool {
		return s.Suffrage == raft.Voter && string(s.ID) != n.Network.Self
	})
}

// invitation tells a hub that the leader of a term has stopped speaking, and will ask it to stand.
// Raft's own request names no term, so one that was held up could otherwise end a later leader's lease.
const invitation peers.Method[uint64, struct{}] = "/invite"

// TimeoutNow sends an invitation first.
func (g *gate) TimeoutNow(id raft.ServerID, to raft.ServerAddress, request *raft.TimeoutNowRequest, reply *raft.TimeoutNowResponse) error {
	r := g.node.raft.Load()
	term := r.CurrentTerm()
	if r.State() != raft.Leader {
		return errNoLeader
	}
	ctx, cancel := context.WithTimeout(context.Background(), g.node.distance.timeout())
	defer cancel()
	if _, err := invitation.Call(ctx, g.node.Network, string(id), term); err != nil {
		return err
	}
	return g.NetworkTransport.TimeoutNow(id, to, request, reply)
}

func (n *Node) takeInvitation(term uint64) (struct{}, error) {
	n.invitedIn.Store(term)
	return struct{}{}, nil
}

// invited reports whether the leader of the present term has made way for this hub.
func (n *Node) invited() bool {
	r := n.raft.Load()
	return r != nil && r.CurrentTerm() == n.invitedIn.Load()
}

func (g *gate) abstains() bool {
	to := g.abstainsTo.Load()
	return to != nil && time.Now().Before(*to)
}
