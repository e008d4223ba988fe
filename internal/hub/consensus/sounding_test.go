package consensus

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/peers"
)

// voting is three hubs at which a ranking is due, and the two followers in the order of their turns.
type voting struct {
	leader, candidate, voter running
}

func startVoting(t *testing.T, roundTrip time.Duration) voting {
	hubs := settings(t)
	setApart(t, hubs, roundTrip)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	for _, n := range nodes {
		n.Network.Spare.Share(peers.Line{Kbps: 2000, IsFar: func() bool { return false }, RankingDue: func() bool { return true }, Sent: func(int) {}})
	}
	i := publish(t, nodes, 10)
	followers := slices.Delete(slices.Clone(nodes), i, i+1)
	until(t, "the voter is level, and knows the distance", func() bool { return followers[1].isLevel() && (roundTrip == 0 || followers[1].IsFar()) })
	return voting{nodes[i], followers[0], followers[1]}
}

// ask puts the candidate's request to the voter. silence is at least that of the voter's leader by the answer, and hasHeard says that it spoke meanwhile.
func (v voting) ask(isVote bool) (isGranted, hasHeard bool, silence time.Duration) {
	g, r, from := v.voter.gate.Load(), v.voter.raft.Load(), []byte(v.candidate.Network.Self)
	header, answer := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: from, Addr: from}, make(chan raft.RPCResponse, 1)
	contact, term, log := r.LastContact(), r.CurrentTerm()+1, must(g.store.last())
	if isVote {
		request := &raft.RequestVoteRequest{RPCHeader: header, Term: term, LastLogTerm: log.Term, LastLogIndex: log.Index + 100}
		g.weighVote(raft.RPC{Command: request, RespChan: answer}, request)
	} else {
		request := &raft.RequestPreVoteRequest{RPCHeader: header, Term: term, LastLogTerm: log.Term, LastLogIndex: log.Index + 100}
		g.weighPreVote(raft.RPC{Command: request, RespChan: answer}, request)
	}
	switch reply := (<-answer).Response.(type) {
	case *raft.RequestVoteResponse:
		isGranted = reply.Granted
	case *raft.RequestPreVoteResponse:
		isGranted = reply.Granted
	}
	_, leader := r.LeaderWithID()
	return isGranted, !r.LastContact().Equal(contact) || leader == raft.ServerID(from), time.Since(contact)
}

// The lease rests on the vote's silence.
func TestAVoterHoldsAnEarlyRequestForAsLongAsItsLeaderIsSilent(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		isVote           bool
		roundTrip, least time.Duration
	}{
		"a near pre-vote": {false, 0, leaderTimeout},
		"a near vote":     {true, 0, leaderTimeout},
		"a far pre-vote":  {false, 600 * time.Millisecond, leaderTimeout / 2},
		"a far vote":      {true, 600 * time.Millisecond, leaderTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := startVoting(t, c.roundTrip)
			v.candidate.stop()
			v.leader.stop()
			until(t, "the request is granted", func() bool {
				_, leader := v.voter.raft.Load().LeaderWithID()
				isGranted, hasHeard, silence := v.ask(c.isVote)
				isEarly := silence < c.least && leader == raft.ServerID(v.leader.Network.Self)
				if isGranted && isEarly && (c.isVote || c.roundTrip > 0 || !v.voter.IsFar()) {
					t.Errorf("it is granted after a silence of %v", silence)
				}
				if !isGranted && !hasHeard && leader == raft.ServerID(v.leader.Network.Self) {
					t.Errorf("it is turned down after %v, though the leader has not spoken", silence)
				}
				return isGranted
			})
		})
	}
}

func TestAVoterThatHasBackedACandidateDoesNotGoBackToALeaderThatWakes(t *testing.T) {
	t.Parallel()
	v := startVoting(t, 0)
	v.leader.stop()
	v.candidate.stop()
	v.voter.stop()
	g, contact, now := v.voter.gate.Load(), v.voter.raft.Load().LastContact(), time.Now()
	for name, c := range map[string]struct {
		pledge    pledge
		isRefused bool
	}{
		"while the candidate stands":  {pledge{contact, 9, now.Add(-time.Hour), now.Add(time.Hour)}, true},
		"before it does":              {pledge{contact, 9, now.Add(time.Hour), now.Add(2 * time.Hour)}, false},
		"once its request is overdue": {pledge{contact, 9, now.Add(-2 * time.Hour), now.Add(-time.Hour)}, false},
		"after the leader has spoken": {pledge{contact.Add(-beatGap), 9, now.Add(-time.Hour), now.Add(time.Hour)}, false},
		"from the new leader":         {pledge{contact, 8, now.Add(-time.Hour), now.Add(time.Hour)}, false},
	} {
		g.pledge.Store(&c.pledge)
		if got := g.refuses(raft.RPC{Command: &raft.AppendEntriesRequest{Term: 8}}); got != c.isRefused {
			t.Errorf("%s, a heartbeat is refused: %t", name, got)
		}
	}
}

func TestASoundingServesOneCandidacyOnce(t *testing.T) {
	t.Parallel()
	v := startVoting(t, 0)
	v.leader.stop()
	v.voter.stop()
	v.candidate.stop()
	g, r := v.candidate.gate.Load(), v.candidate.raft.Load()
	request := &raft.RequestPreVoteRequest{Term: 9, LastLogTerm: 8, LastLogIndex: 20}
	for name, change := range map[string]func(*sounding){
		"":                          func(*sounding) {},
		"the leader has spoken":     func(s *sounding) { s.lastContact = s.lastContact.Add(-beatGap) },
		"the log has grown":         func(s *sounding) { s.log.Index-- },
		"the term has moved on":     func(s *sounding) { s.term-- },
		"the hub has been paused":   func(s *sounding) { s.at = time.Now().Add(-longestTimeout) },
		"the voter has turned down": func(s *sounding) { s.isGranted = func() bool { return false } },
	} {
		s := &sounding{candidacy{r.LastContact(), request.Term, endOfLog(request)}, time.Now().Add(time.Hour), func() bool { return true }}
		change(s)
		g.soundings.Store(raft.ServerID("voter"), s)
		if first, second := g.hasSounded("voter", request), g.hasSounded("voter", request); first != (name == "") || second {
			t.Errorf("%q: it serves: %t, and again: %t", name, first, second)
		}
	}
}

func TestAFarCallOutlastsOneThatHangsOrFails(t *testing.T) {
	for _, hangs := range []bool{true, false} {
		var calls atomic.Int32
		var reply int
		err := twice(true, &reply, func(reply *int) error {
			if calls.Add(1) == 2 {
				*reply = 7
				return nil
			}
			if hangs {
				<-t.Context().Done()
			}
			return errors.New("lost")
		})
		if err != nil || reply != 7 {
			t.Errorf("hanging %t: the reply is %d, %v", hangs, reply, err)
		}
	}
}
