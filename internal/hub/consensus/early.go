package consensus

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// A leader stores an entry before it sends it. Among three voters, an entry of its term is therefore committed as soon as one
// follower has stored it too, which that follower would hear only a round trip later. So while a ranking is due, the leader tells
// far followers in the request itself. Raft heeds a request's commit index only once it has stored the entries.
//
// A follower may then show an entry before the leader has applied it. So the leader counts such an entry as shown from when it
// leaves: no hub is fresh without it, and no follower's request is answered without it. journal/one-way-to-a-reader.md has the figures.

// earlyCommits are the entries that the leader has let followers apply, and may not have applied itself.
type earlyCommits struct {
	mu   sync.Mutex
	term uint64
	// sent is by rising index.
	sent []earlyCommit
}

type earlyCommit struct {
	index uint64
	at    time.Time
}

// commitsOnArrival reports whether a request's entries are committed once a hub has stored them, and end with one that the machine applies.
func commitsOnArrival(request *raft.AppendEntriesRequest, leader, follower raft.ServerID, members raft.Configuration) bool {
	const mostVoters = 3
	var voters []raft.ServerID
	for _, s := range members.Servers {
		if s.Suffrage == raft.Voter {
			voters = append(voters, s.ID)
		}
	}
	// Raft sends a change of the members before it goes by that.
	changesMembers := slices.ContainsFunc(request.Entries, func(entry *raft.Log) bool { return entry.Type == raft.LogConfiguration })
	last := request.Entries[len(request.Entries)-1]
	return last.Term == request.Term && last.Type == raft.LogCommand && !changesMembers && len(voters) <= mostVoters && slices.Contains(voters, leader) && slices.Contains(voters, follower)
}

// commitEarly raises the commit index of a request that is about to leave, if that is safe and worth it.
func (n *Node) commitEarly(follower raft.ServerID, request *raft.AppendEntriesRequest) {
	r, spare := n.raft.Load(), &n.Network.Spare
	if r == nil || len(request.Entries) == 0 || !spare.IsScarce() || !spare.IsRankingDue() {
		return
	}
	last := request.Entries[len(request.Entries)-1].Index
	if last > request.LeaderCommitIndex && commitsOnArrival(request, raft.ServerID(n.Network.Self), follower, r.GetConfiguration().Configuration()) && n.early.note(request.Term, last) {
		request.LeaderCommitIndex = last
	}
}

// note reports false for a term that is over.
func (e *earlyCommits) note(term, index uint64) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if term > e.term {
		e.term, e.sent = term, nil
	}
	if term == e.term && (len(e.sent) == 0 || e.sent[len(e.sent)-1].index < index) {
		e.sent = append(e.sent, earlyCommit{index, time.Now()})
	}
	return term == e.term
}

// beyond returns the last entry that any hub may have shown in a term, given the last that its leader has applied.
// since is when the first of the others left, or zero if there are none.
func (e *earlyCommits) beyond(term, applied uint64) (shown uint64, since time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if term != e.term {
		return applied, since
	}
	if e.sent = slices.DeleteFunc(e.sent, func(c earlyCommit) bool { return c.index <= applied }); len(e.sent) == 0 {
		return applied, since
	}
	return e.sent[len(e.sent)-1].index, e.sent[0].at
}

// shown is beyond for the term that this hub leads, or has last led.
func (n *Node) shown() (index uint64, since time.Time) {
	p, _ := n.machine.now()
	return n.early.beyond(n.ledTerm.Load(), p.Applied)
}

// heldAllAt returns the last moment at which this hub, as the leader of a term, held every entry that any hub had shown, or zero.
func (n *Node) heldAllAt(term uint64) time.Time {
	followed := n.followedAt(term)
	if _, since := n.shown(); !since.IsZero() && since.Before(followed) {
		return since
	}
	return followed
}

// awaitShown returns once a leader has applied all that a follower may have, or has waited in vain.
func (n *Node) awaitShown() {
	if !n.leading.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 2*n.distance.timeout())
	defer cancel()
	index, _ := n.shown()
	_ = n.machine.await(ctx, index) // The request then finds what the leader has.
}
