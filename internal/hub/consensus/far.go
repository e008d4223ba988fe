package consensus

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/witness"
)

// firstBid is for how many timeouts a hub that stands turns down those whose turn comes after its own. It covers a pre-vote and a vote.
const firstBid = 2

// bid is a hub's first request for a pre-vote since it last heard a leader.
type bid struct {
	at, lastContact time.Time
	log             witness.Position
}

func (g *gate) noteBid(request *raft.RequestPreVoteRequest) {
	if r, last := g.node.raft.Load(), g.bid.Load(); r != nil && (last == nil || !last.lastContact.Equal(r.LastContact())) {
		g.bid.Store(&bid{time.Now(), r.LastContact(), endOfLog(request)})
	}
}

// outbids settles a tie between hubs that are further apart than standGap. Each stands before it hears of the
// other, so both would win their pre-votes, and then split the vote. If this hub cannot win, the next try is left to the other.
func (g *gate) outbids(request *raft.RequestPreVoteRequest) bool {
	own := g.bid.Load()
	return own != nil && time.Since(own.at) < firstBid*g.node.distance.timeout() && g.node.Network.Self < string(request.ID) && !own.log.Before(endOfLog(request))
}

// favourite is the candidate whose turn comes first, of those that have asked this hub for a pre-vote since it last heard a leader.
type favourite struct {
	mu sync.Mutex
	id string
	bid
}

// goesBefore notes a candidate's bid, and reports whether another has just bid that comes earlier in turn. Among five hubs, two
// candidates can each get a majority's pre-votes. The later one might then win, though the cloudlets' copies are at the earlier.
func (f *favourite) goesBefore(id string, b bid, within time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.id == "" || !f.lastContact.Equal(b.lastContact) || id < f.id && !b.log.Before(f.log) || f.log.Before(b.log) {
		f.id, f.bid = id, b
	}
	return f.id < id && b.at.Sub(f.at) < within
}

func (g *gate) favoursAnother(request *raft.RequestPreVoteRequest) bool {
	r := g.node.raft.Load()
	return r != nil && g.favourite.goesBefore(string(request.ID), bid{time.Now(), r.LastContact(), endOfLog(request)}, firstBid*g.node.distance.timeout())
}

// pooledConns is how many idle connections Raft keeps to a hub. It finds that one has been closed only by using it.
const pooledConns = 6

// askPreVote goes through the connections that date from before the other hub's last start. A follower has had no use for them since.
func (g *gate) askPreVote(id raft.ServerID, to raft.ServerAddress, request *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse) error {
	return twice(g.node.IsFar(), reply, func(reply *raft.RequestPreVoteResponse) (err error) {
		for range pooledConns + 1 {
			if err = g.NetworkTransport.RequestPreVote(id, to, request, reply); !wasClosed(err) {
				break
			}
		}
		return err
	})
}

func wasClosed(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

var errTooEarly = errors.New("waiting for the entry that begins the term")

// tooEarly is true of a term's first request to a hub, but for heartbeats, and waits for the no-op with which
// the leader takes over. Raft sends that request before there is one, which would then wait a round trip behind it.
func (g *gate) tooEarly(id raft.ServerID, request *raft.AppendEntriesRequest) bool {
	if isHeartbeat(request) {
		return false
	}
	if term, _ := g.begun.Swap(id, request.Term); term == request.Term {
		return false
	}
	for until, stored := time.Now().Add(leaderTimeout/2), false; !stored && time.Now().Before(until); time.Sleep(commitNotice / 4) {
		stored = g.hasStoredCommandOf(request.Term)
	}
	return true
}

func (g *gate) hasStoredCommandOf(term uint64) bool {
	newest := g.store.newest.Load()
	return newest != nil && newest.Term == term && newest.Type != raft.LogNoop && g.node.Witness.Record().Last.Index >= newest.Index
}

// beginsTerm is true of a request that holds nothing but the no-ops with which a leader takes over.
func beginsTerm(request *raft.AppendEntriesRequest) bool {
	return len(request.Entries) > 0 && !slices.ContainsFunc(request.Entries, func(entry *raft.Log) bool { return len(entry.Data) > 1 })
}

func isHeartbeat(request *raft.AppendEntriesRequest) bool {
	return request.PrevLogEntry == 0 && len(request.Entries) == 0 && request.LeaderCommitIndex == 0
}
