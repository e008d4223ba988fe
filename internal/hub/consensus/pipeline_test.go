package consensus

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/hub/peers"
)

// silentHub takes requests, and answers none.
type silentHub struct {
	raft.AppendPipeline
	got []*raft.AppendEntriesRequest
}

func (h *silentHub) AppendEntries(request *raft.AppendEntriesRequest, _ *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	h.got = append(h.got, request)
	return nil, nil //nolint:nilnil // Nobody reads it.
}

func (*silentHub) Consumer() <-chan raft.AppendFuture { return nil }
func (*silentHub) Close() error                       { return nil }

// leaderOfThree returns the gate of h0, whose followers are level.
func leaderOfThree(t *testing.T) *gate {
	network := must(peers.Listen(settings(t)[0]))
	t.Cleanup(func() { network.Close() })
	n := &Node{Options: Options{Network: network}, machine: &machine{}, answers: map[string]peerState{"h1": {Level: true}, "h2": {Level: true}}}
	return &gate{node: n, store: &store{}}
}

func TestOnlyARequestThatTellsNothingIsHeldBack(t *testing.T) {
	g := leaderOfThree(t)
	synctest.Test(t, func(t *testing.T) {
		hub := &silentHub{}
		p := g.newPipeline("h1", hub)
		defer p.Close()
		check := func(what string, last, committed uint64, wantHeld time.Duration, wantSent bool) {
			began, before := time.Now(), len(hub.got)
			_, err := p.AppendEntries(&raft.AppendEntriesRequest{Term: 2, PrevLogEntry: last, LeaderCommitIndex: committed}, nil)
			if held, sent := time.Since(began), len(hub.got) > before; err != nil || held != wantHeld || sent != wantSent {
				t.Errorf("%s is held for %v; sent: %t; %v", what, held, sent, err)
			}
		}
		g.store.news.note(7)
		check("the first", 7, 6, 0, true)
		check("a repeat before the commit", 7, 6, time.Millisecond, false)
		check("the commit", 7, 7, 0, true)
		check("a repeat", 7, 7, longestLull, true)
		time.AfterFunc(time.Second, func() { g.store.news.note(8) })
		check("one that an entry overtakes", 7, 7, time.Second, false)
		check("that entry, though nothing has been answered", 8, 7, 0, true)
		g.resignedIn.Store(2)
		if _, err := p.AppendEntries(&raft.AppendEntriesRequest{Term: 2, PrevLogEntry: 9}, nil); !errors.Is(err, errResigned) {
			t.Errorf("after a handover it gives %v", err)
		}
	})
}

func TestTheLineCarriesFirstWhatACommitNeeds(t *testing.T) {
	g := leaderOfThree(t)
	synctest.Test(t, func(t *testing.T) {
		ranked := time.Now().Add(4 * time.Second)
		g.node.Network.Spare.Share(peers.Line{Kbps: 2000, IsFar: func() bool { return true }, RankingDue: func() bool { return time.Now().Before(ranked) }, Sent: func(int) {}})
		check := func(what string, id raft.ServerID, committed uint64, wantHeld time.Duration, wantEntries int) {
			request := &raft.AppendEntriesRequest{Term: 2, LeaderCommitIndex: committed}
			for i := range uint64(25) {
				request.Entries = append(request.Entries, &raft.Log{Index: 1 + i, Data: make([]byte, 10_000)})
			}
			began := time.Now()
			if g.awaitLine(id, request); time.Since(began).Round(time.Second) != wantHeld || len(request.Entries) != wantEntries {
				t.Errorf("%s: %d entries after %v", what, len(request.Entries), time.Since(began))
			}
		}
		check("the successor", "h1", 0, 0, 25)
		check("the other follower", "h2", 0, time.Second, 25)
		g.answered.followed("h1", 2, time.Now().Add(-twoBeats))
		g.answered.followed("h2", 2, time.Now())
		check("the other follower, once the successor has died", "h2", 0, 0, 25)
		g.answered.followed("h1", 2, time.Now())
		g.node.answers["h1"] = peerState{}
		check("the only follower that is level", "h2", 0, 0, 25)
		g.node.answers["h2"] = peerState{}
		check("a follower that is behind, and needed", "h2", 25, 0, 25)
		g.node.answers["h1"] = peerState{Level: true}
		check("a follower that is behind, while a ranking is due", "h2", 25, 3*time.Second, 2)
	})
}
