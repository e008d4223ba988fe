package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/sleep"
)

// Heartbeats leave on the clock's multiples of beatGap, whether or not the last has been answered. So a lease, which runs
// from the sending, is renewed as often over any distance, and an idle hub wakes once for all its heartbeats and polls.
const beatGap = leaderTimeout / 4

var errUnanswered = errors.New("the hub does not answer heartbeats")

type termStart struct {
	term uint64
	at   time.Time
}

// beat sends one heartbeat. Raft has one under way at a time, and stands down after leaderTimeout without an answer, which cannot be
// changed while it runs. So it is soon told of success, if an answer has come within the true timeout, however long it took. Leads goes by true answers alone.
func (g *gate) beat(id raft.ServerID, to raft.ServerAddress, request raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	began := g.beating.Load()
	if began == nil || began.term < request.Term {
		began = &termStart{request.Term, time.Now()}
		g.beating.Store(began)
	}
	sleep.Tick(context.Background(), beatGap)
	var answer raft.AppendEntriesResponse
	answered := make(chan error, 1)
	go func() { answered <- g.appendOnce(id, to, &request, &answer) }()
	select {
	case err := <-answered:
		*reply = answer
		return err
	case <-time.After(beatGap / 8): // Raft rests for up to four fifths of beatGap, and must not miss the next.
	}
	if min(time.Since(began.at), time.Since(g.answered.of(id, request.Term))) >= g.node.distance.timeout() {
		return errUnanswered
	}
	*reply = raft.AppendEntriesResponse{Term: request.Term, Success: true}
	return nil
}
