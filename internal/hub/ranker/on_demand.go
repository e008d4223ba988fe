package ranker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"crest/internal/base/sleep"
	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
)

const (
	// seekFor is how long a ranking on demand waits for a leader.
	seekFor     = 45 * time.Second
	keptAnswers = rounds.MostAsked
)

var askLeader = peers.Method[ranking.Query, askReply]("/ask")

// askReply has one of its fields set.
type askReply struct {
	Answer  *ranking.Ranking
	Refusal string
}

type askRequest struct {
	query ranking.Query
	reply chan askReply
}

// askInbox takes requests for as long as one ranker runs.
type askInbox struct {
	requests chan askRequest
	closed   chan struct{}
}

// Asker gets rankings on demand from whichever hub leads. Readers who ask alike share one.
type Asker struct {
	ledger *ledger.Ledger
	// inbox is nil while the hub does not lead.
	inbox atomic.Pointer[askInbox]
	// network and leader are nil at a lone hub.
	network *peers.Network
	leader  func() string

	running singleflight.Group
	answers *lru.Cache[string, *ranking.Ranking]
}

// NewAsker returns one that asks only this hub, until Share.
func NewAsker(l *ledger.Ledger) *Asker {
	answers, _ := lru.New[string, *ranking.Ranking](keptAnswers) // only a size below 1 fails
	return &Asker{ledger: l, answers: answers}
}

// Share answers the other hubs while this one leads, and asks them while it does not.
func (a *Asker) Share(network *peers.Network, leader func() string) {
	a.network, a.leader = network, leader
	askLeader.ServeInStep(network, func(q ranking.Query) (askReply, error) {
		if a.inbox.Load() == nil {
			return askReply{}, edge.ErrNoLeader
		}
		answer, err := a.Ask(context.Background(), q)
		if err != nil && !errors.Is(err, edge.ErrNoLeader) {
			return askReply{Refusal: err.Error()}, nil
		}
		return askReply{Answer: answer}, err
	})
}

// open starts taking requests, until the function that it returns is called.
func (a *Asker) open() (<-chan askRequest, func()) {
	inbox := &askInbox{make(chan askRequest), make(chan struct{})}
	a.inbox.Store(inbox)
	return inbox.requests, func() {
		a.inbox.Store(nil)
		close(inbox.closed)
	}
}

func answerKey(of *ranking.Ranking, q ranking.Query) string {
	return fmt.Sprint(of.Epoch, of.Revision, q)
}

// Ask answers a checked query about the latest ranking, or a later one.
func (a *Asker) Ask(ctx context.Context, q ranking.Query) (*ranking.Ranking, error) {
	latest := a.ledger.Latest()
	if latest == nil {
		return nil, edge.ErrNoLeader
	}
	key := answerKey(latest, q)
	if kept, ok := a.answers.Get(key); ok {
		return kept, nil
	}
	done := a.running.DoChan(key, func() (any, error) {
		began := time.Now()
		answer, err := a.obtain(context.WithoutCancel(ctx), q)
		if err != nil {
			return nil, err
		}
		slog.Info("ranked on demand", "query", q.String(), "epoch", answer.Epoch, "missing", len(answer.Missing), "took", time.Since(began).Round(time.Millisecond))
		// A cloudlet that only this answer lacks may be back for the next.
		if answerKey(answer, q) == key && len(answer.Missing) == len(latest.Missing) {
			a.answers.Add(key, answer)
		}
		return answer, nil
	})
	select {
	case result := <-done:
		answer, _ := result.Val.(*ranking.Ranking)
		return answer, result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (a *Asker) obtain(ctx context.Context, q ranking.Query) (*ranking.Ranking, error) {
	ctx, cancel := context.WithTimeout(ctx, edge.LongestAsk)
	defer cancel()
	for range seekFor / edge.AskAgain {
		var reply askReply
		if inbox := a.inbox.Load(); inbox != nil {
			reply = inbox.ask(ctx, q)
		} else if a.network != nil {
			reply = a.forward(ctx, q)
		}
		switch {
		case reply.Answer != nil:
			return reply.Answer, nil
		case reply.Refusal != "":
			return nil, errors.New(reply.Refusal)
		case !sleep.For(ctx, edge.AskAgain):
			return nil, edge.ErrNoLeader
		}
	}
	return nil, edge.ErrNoLeader
}

// ask gives an empty reply if the ranker stops first.
func (in *askInbox) ask(ctx context.Context, q ranking.Query) askReply {
	request := askRequest{q, make(chan askReply, 1)}
	for requests := in.requests; ; requests = nil {
		select {
		case requests <- request:
		case reply := <-request.reply:
			return reply
		case <-in.closed:
			return askReply{}
		case <-ctx.Done():
			return askReply{}
		}
	}
}

// forward gives an empty reply if the leader fails, or another takes its place.
func (a *Asker) forward(ctx context.Context, q ranking.Query) askReply {
	leader := a.leader()
	if leader == "" || leader == a.network.Self {
		return askReply{}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep.For(ctx, edge.AskAgain) {
			if a.leader() != leader {
				cancel()
			}
		}
	}()
	reply, err := askLeader.Await(ctx, a.network, leader, q)
	if err != nil {
		return askReply{}
	}
	return reply
}

// ask hands a request to the rounds.
func (r *Ranker) ask(request askRequest) {
	r.coordinator.Ask(request.query, func(answer *ranking.Ranking, err error) {
		reply := askReply{Answer: answer}
		if err != nil {
			reply.Refusal = err.Error()
		}
		request.reply <- reply
	})
}
