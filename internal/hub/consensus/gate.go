package consensus

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"crest/internal/hub/peers"
	"crest/internal/hub/witness"
)

var (
	errCatchingUp = errors.New("this hub lost part of its disk, and takes no part in elections until it has caught up")
	errNotNow     = errors.New("this hub supports no such candidate just now")
	errResigned   = errors.New("this hub has handed over the lead")
)

// gate is Raft's transport, less the votes that a hub must not ask for or give.
// It also sees the requests that a leader's lease rests on.
type gate struct {
	*raft.NetworkTransport
	node  *Node
	store *store
	// owed is what the hub had promised when it started.
	owed witness.Record
	// mutedTo is when any lease that it supported before it started has run out.
	mutedTo  time.Time
	caughtUp atomic.Bool
	admitted chan raft.RPC
	done     <-chan struct{}
	// lease has when each follower last followed, and leaseEnds until when it supports no other leader.
	lease, leaseEnds lease
	// answered has when each follower's last acceptance came back.
	answered lease
	// beating has when the heartbeats of a term began.
	beating atomic.Pointer[termStart]
	// begun holds, by hub, the last term in which it was offered entries.
	begun     sync.Map
	bid       atomic.Pointer[bid]
	favourite favourite
	// soundings holds, by hub, the last *sounding that has yet to be used.
	soundings sync.Map
	pledge    atomic.Pointer[pledge]
	// resignedIn is the last term whose lead the hub gave up. It does not stand again until abstainsTo.
	resignedIn atomic.Uint64
	abstainsTo atomic.Pointer[time.Time]
	arriving   arrivingSnapshot
}

// newGate brings the disk's term up to the witness, so that the hub follows no
// leader that it has once turned down, and the witness up to the disk.
func (n *Node) newGate(ctx context.Context, transport *raft.NetworkTransport, s *store) (*gate, error) {
	term, err := s.GetUint64([]byte(termKey))
	if err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil, err
	}
	last, err := s.last()
	if err != nil {
		return nil, err
	}
	owed := n.Witness.Record().Join(witness.Record{Term: term, Last: last})
	if err := errors.Join(n.Witness.Raise(owed), s.SetUint64([]byte(termKey), owed.Term)); err != nil {
		return nil, err
	}
	g := &gate{NetworkTransport: transport, node: n, store: s, owed: owed, admitted: make(chan raft.RPC), done: ctx.Done()}
	if owed.Term > 1 { // the first term has no leader
		g.mutedTo = time.Now().Add(n.distance.timeout())
	}
	if !g.mayVote() {
		slog.Warn("this hub's disk is empty or older than it was; it neither votes nor answers until a leader has caught it up. "+
			"If most hubs say so, none can lead: copy an intact hub's folder over theirs, or use `crest restore`",
			"holds", last.Index, "needs", owed.Last.Index)
	}
	n.intact.Store(g.mayVote() && n.Ledger.Reach().Covers(owed.Reach))
	n.gate.Store(g)
	s.mayVote, s.onSlowWrite = g.mayVote, g.makeWayForPrompterDisks
	go g.filter()
	return g, nil
}

// mayVote reports whether the disk holds all that the hub ever acknowledged.
func (g *gate) mayVote() bool {
	if !g.caughtUp.Load() {
		if last, err := g.store.last(); err == nil && !last.Before(g.owed.Last) {
			g.caughtUp.Store(true)
		}
	}
	return g.caughtUp.Load()
}

// stalled reports whether the hub's disk hangs. It then neither leads nor stands.
func (g *gate) stalled() bool {
	return g.store.writing.Exceeds(stallTimeout) || g.node.machine.applying.Exceeds(stallTimeout)
}

// refuses also turns down any term that began before the hub started, since an
// older disk may lack a vote that was given in it. Raft itself keeps a follower
// from voting while its leader lives, but forgets that leader in a restart.
func (g *gate) refuses(rpc raft.RPC) bool {
	switch request := rpc.Command.(type) {
	case *raft.RequestVoteRequest:
		return !g.mayVote() || request.Term <= g.owed.Term || time.Now().Before(g.mutedTo)
	case *raft.RequestPreVoteRequest:
		return !g.mayVote() || time.Now().Before(g.mutedTo) || g.node.defers(endOfLog(request)) || g.favoursAnother(request) || g.outbids(request)
	case *raft.AppendEntriesRequest:
		return g.isPledgedAgainst(request)
	case *raft.TimeoutNowRequest: // it makes a candidate without a pre-vote
		return !g.mayVote() || g.stalled() || !g.node.invited()
	}
	return false
}

func (g *gate) whyNot() error {
	if g.mayVote() {
		return errNotNow
	}
	return errCatchingUp
}

// turnDown tells a candidate of a later term. Raft's leader stands down for a follower's term, but takes it only from an election.
func (g *gate) turnDown(rpc raft.RPC) {
	if request, ok := rpc.Command.(*raft.RequestPreVoteRequest); ok && request.Term < g.owed.Term {
		rpc.Respond(&raft.RequestPreVoteResponse{Term: g.owed.Term}, nil)
		return
	}
	rpc.Respond(nil, g.whyNot())
}

func (g *gate) filter() {
	for {
		select {
		case <-g.done:
			return
		case rpc := <-g.NetworkTransport.Consumer():
			switch request := rpc.Command.(type) {
			case *raft.RequestPreVoteRequest:
				go g.weighPreVote(rpc, request)
			case *raft.RequestVoteRequest:
				go g.weighVote(rpc, request)
			default:
				g.admit(rpc)
			}
		}
	}
}

// admit passes a request to Raft's main loop, unless the hub must refuse it.
func (g *gate) admit(rpc raft.RPC) {
	if g.refuses(rpc) {
		g.turnDown(rpc)
		return
	}
	if request, ok := rpc.Command.(*raft.AppendEntriesRequest); ok {
		// Raft would apply entries past the request's last, which may be a deposed leader's.
		request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))
		// Once entries follow a snapshot, Raft looks for its end in the log alone, and would be sent
		// the snapshot for ever. It checks nothing for a request that names no entry before.
		if base := g.store.base.Load(); base != nil && *base == (witness.Position{Term: request.PrevLogTerm, Index: request.PrevLogEntry}) {
			request.PrevLogEntry, request.PrevLogTerm = 0, 0
		}
	}
	select {
	case g.admitted <- rpc:
	case <-g.done:
	}
}

func (g *gate) Consumer() <-chan raft.RPC { return g.admitted }

// SetHeartbeatHandler keeps Raft's shortcut for the heartbeats that change nothing.
// It runs beside Raft's main loop, which would not notice a change of term: a
// deposed leader would then write entries under its successor's.
func (g *gate) SetHeartbeatHandler(shortcut func(raft.RPC)) {
	g.NetworkTransport.SetHeartbeatHandler(func(rpc raft.RPC) {
		if g.expects(rpc.Command.(*raft.AppendEntriesRequest)) {
			shortcut(rpc)
		} else {
			g.admit(rpc)
		}
	})
}

// expects reports whether a heartbeat is from the leader that the hub follows, and has not given up on.
func (g *gate) expects(heartbeat *raft.AppendEntriesRequest) bool {
	r := g.node.raft.Load()
	if r == nil {
		return false
	}
	_, leader := r.LeaderWithID()
	return leader == raft.ServerID(heartbeat.ID) && r.CurrentTerm() == heartbeat.Term &&
		r.State() == raft.Follower && time.Since(r.LastContact()) < g.node.distance.timeout() && !g.isPledgedAgainst(heartbeat)
}

func (g *gate) whyNotStand(request *raft.RequestPreVoteRequest) error {
	switch {
	case !g.mayVote() || g.node.defers(endOfLog(request)):
		return g.whyNot()
	case g.stalled():
		return errStalled
	case g.abstains():
		return errResigned
	}
	return nil
}

// RequestPreVote comes before any candidacy, so a hub that fails here never stands.
func (g *gate) RequestPreVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse) error {
	if err := g.whyNotStand(request); err != nil {
		return err
	}
	g.noteBid(request)
	if g.hasSounded(id, request) {
		*reply = raft.RequestPreVoteResponse{Term: request.Term, Granted: true}
		return nil
	}
	// A follower says no until its own turn to give up on the leader, and its bid may then lose to this one.
	// Raft would wait a whole election before asking again.
	for until := time.Now().Add(3 * standGap); ; time.Sleep(standGap / 3) {
		isLast := time.Now().After(until) // by when it is asked, since a far hub's answer comes later than that
		err := g.askPreVote(id, to, request, reply)
		if r := g.node.raft.Load(); err != nil || reply.Granted || isLast || r == nil || r.State() != raft.Candidate || r.CurrentTerm() >= request.Term {
			return err
		}
	}
}

// RequestVote asks again while the election lasts. A slow disk may have taken the voter past the transport's
// deadline, or it may have heard the last leader once more. Raft gives the same vote twice.
func (g *gate) RequestVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestVoteRequest, reply *raft.RequestVoteResponse) error {
	ask := func(reply *raft.RequestVoteResponse) error {
		return g.NetworkTransport.RequestVote(id, to, request, reply)
	}
	return g.insist(raft.Candidate, request.Term, func() error {
		if err := twice(g.node.IsFar(), reply, ask); err != nil || reply.Granted || reply.Term >= request.Term {
			return err
		}
		return errNotNow
	})
}

// insist repeats a call that fails, for as long as the hub stays in the state and the term.
func (g *gate) insist(state raft.RaftState, term uint64, call func() error) error {
	for {
		err := call()
		if errors.Is(err, peers.ErrNoMember) {
			return err
		}
		if r := g.node.raft.Load(); err == nil || r == nil || r.State() != state || r.CurrentTerm() != term {
			return err
		}
		time.Sleep(leaderTimeout / 10)
	}
}

// AppendEntries tries again for as long as the hub leads. Raft's own back-off
// grows to ten seconds, for which a hub that has returned would be left out.
func (g *gate) AppendEntries(id raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	if g.tooEarly(id, request) {
		return errTooEarly
	}
	g.awaitLine(id, request)
	return g.insist(raft.Leader, request.Term, func() error {
		sent := *request // Raft fills its own again once it has an answer.
		if isHeartbeat(request) {
			return g.beat(id, to, sent, reply)
		}
		return twice(g.node.IsFar() && beginsTerm(request), reply, func(reply *raft.AppendEntriesResponse) error { return g.appendOnce(id, to, &sent, reply) })
	})
}

func (g *gate) appendOnce(id raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	if err := g.whyMute(request.Term); err != nil {
		return err
	}
	sent := time.Now()
	err := g.NetworkTransport.AppendEntries(id, to, request, reply)
	if err == nil && reply.Success {
		g.noteFollowed(id, request.Term, sent)
	}
	return err
}

// whyMute returns an error if the hub must send no request as the leader of a term.
func (g *gate) whyMute(term uint64) error {
	switch {
	case g.stalled():
		return errStalled
	case term == g.resignedIn.Load():
		return errResigned
	}
	return nil
}

// noteFollowed renews the lease by a request that a hub has accepted.
func (g *gate) noteFollowed(id raft.ServerID, term uint64, sent time.Time) {
	if g.node.votes(string(id)) {
		g.lease.followed(id, term, sent)
		g.answered.followed(id, term, time.Now())
		g.leaseEnds.followed(id, term, sent.Add(g.node.distance.promisedBy(string(id))))
	}
}
