package consensus

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/witness"
)

// A pre-vote takes a round trip, which between far hubs is most of a timeout. So while a ranking is due, the follower whose turn comes
// first asks a round trip early, and stands with the answers in hand. That is a sounding. A voter does not turn down a request that comes
// a little early either: it holds it until the leader has been silent for long enough, or has spoken.
//
// Neither touches the lease. A pre-vote binds nobody, and Raft itself neither stands nor votes before its timeout.
// journal/a-quicker-election.md has the figures.

// silenceCheck is how often a hub that holds a request looks whether its leader has spoken.
const silenceCheck = 5 * time.Millisecond

// sounding is one such request to one hub.
type sounding struct {
	candidacy
	at time.Time
	// isGranted waits for the answer.
	isGranted func() bool
}

// candidacy is what a hub would stand with, after the silence that began at lastContact.
type candidacy struct {
	lastContact time.Time
	term        uint64
	log         witness.Position
}

// headStart returns how long before its timeout this hub may ask another for a pre-vote. At other times a stall of that length is sat out.
func (n *Node) headStart(voter string) time.Duration {
	if !n.Network.Spare.IsRankingDue() || !n.IsFar() {
		return 0
	}
	return min(n.distance.to(voter), n.distance.timeout()-beatGap)
}

// soundOut asks each voter whose time has come, once in a silence, given what is left of this hub's patience. It returns when to look again.
func (g *gate) soundOut(r *raft.Raft, voters []raft.Server, left time.Duration) (wait time.Duration) {
	wait = left
	for _, voter := range voters {
		if early := left - g.node.headStart(string(voter.ID)); early > 0 {
			wait = min(wait, early)
			continue
		}
		log, err := g.store.last()
		now := candidacy{r.LastContact(), r.CurrentTerm() + 1, log}
		if was, found := g.soundings.Load(voter.ID); err != nil || found && was.(*sounding).candidacy == now {
			continue
		}
		self := []byte(g.node.Network.Self)
		request := &raft.RequestPreVoteRequest{
			RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: self, Addr: self}, Term: now.term, LastLogTerm: log.Term, LastLogIndex: log.Index,
		}
		s := &sounding{now, time.Now(), sync.OnceValue(func() bool {
			var reply raft.RequestPreVoteResponse
			return g.whyNotStand(request) == nil && g.askPreVote(voter.ID, voter.Address, request, &reply) == nil && reply.Granted
		})}
		g.soundings.Store(voter.ID, s)
		go s.isGranted()
	}
	return wait
}

// hasSounded reports whether a hub has just granted this very request ahead of time.
func (g *gate) hasSounded(id raft.ServerID, request *raft.RequestPreVoteRequest) bool {
	r := g.node.raft.Load()
	found, _ := g.soundings.LoadAndDelete(id)
	s, _ := found.(*sounding)
	return s != nil && s.candidacy == candidacy{r.LastContact(), request.Term, endOfLog(request)} && time.Since(s.at) < g.node.distance.timeout() && s.isGranted()
}

// outwaitsLeader waits until the leader that this hub follows has been silent for so long, and reports whether it has.
// It is false as soon as the hub hears that leader, or follows none.
func outwaitsLeader(r *raft.Raft, candidate []byte, silence time.Duration) bool {
	for since := r.LastContact(); ; {
		if _, leader := r.LeaderWithID(); leader == "" || string(leader) == string(candidate) || r.State() != raft.Follower || !r.LastContact().Equal(since) {
			return false
		}
		left := silence - time.Since(since)
		if left <= 0 {
			return true
		}
		time.Sleep(min(left, silenceCheck))
	}
}

// weighPreVote grants one in Raft's place to a candidate whose turn comes first, if this hub will have given up on its leader when the vote is asked.
func (g *gate) weighPreVote(rpc raft.RPC, request *raft.RequestPreVoteRequest) {
	n, r, candidate := g.node, g.node.raft.Load(), string(request.ID)
	if r != nil && candidate < n.Network.Self && n.votes(candidate) && outwaitsLeader(r, request.ID, n.distance.timeout()-n.headStart(candidate)/2) {
		if own, err := g.store.last(); err == nil && request.Term > r.CurrentTerm() && !endOfLog(request).Before(own) && !g.refuses(rpc) {
			oneWay := n.distance.to(candidate) / 2
			g.pledge.Store(&pledge{r.LastContact(), request.Term, time.Now().Add(oneWay - jitter), time.Now().Add(2*oneWay + beatGap)})
			rpc.Respond(&raft.RequestPreVoteResponse{Term: request.Term, Granted: true}, nil)
			return
		}
	}
	g.admit(rpc)
}

// pledge follows a pre-vote that was granted in the silence from lastContact. Once the candidate has that, it ends the leader's term.
// A voter that went back to a leader which wakes just then would turn the vote down, and nobody would lead for seconds.
type pledge struct {
	lastContact time.Time
	term        uint64
	// From when the candidate stands, until its request is overdue.
	from, until time.Time
}

// jitter is by how much one heartbeat may reach a voter before the candidate.
const jitter = 50 * time.Millisecond

// isPledgedAgainst reports whether a request is from the leader that this hub is about to vote out.
func (g *gate) isPledgedAgainst(request *raft.AppendEntriesRequest) bool {
	p, now := g.pledge.Load(), time.Now()
	return p != nil && request.Term < p.term && now.After(p.from) && now.Before(p.until) && g.node.raft.Load().LastContact().Equal(p.lastContact)
}

// weighVote has this hub give up on a silent leader without waiting for its own turn, so that Raft may grant the vote.
func (g *gate) weighVote(rpc raft.RPC, request *raft.RequestVoteRequest) {
	n, r := g.node, g.node.raft.Load()
	if r != nil && !request.LeadershipTransfer && request.Term > r.CurrentTerm() {
		for until := time.Now().Add(2 * n.distance.timeout()); time.Now().Before(until) && outwaitsLeader(r, request.ID, n.distance.timeout()); time.Sleep(time.Millisecond) {
			n.lookForLeader(r)
		}
	}
	g.admit(rpc)
}
