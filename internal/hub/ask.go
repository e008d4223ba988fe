package hub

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
	"crest/internal/hub/inquiry"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
)

const (
	// askFor is how long a ranking on demand may take, behind a full queue on thin links. Without a leader, it waits for seekFor.
	seekFor     = 45 * time.Second
	askFor      = 3 * time.Minute
	askAgain    = 200 * time.Millisecond
	keptAnswers = rounds.MostAsked
)

var errNoLeader = errors.New("no hub could reach the cloudlets in time; see /v1/status, and ask again")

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

// asker gets rankings on demand from whichever hub leads. Readers who ask alike share one.
type asker struct {
	// inquiries is set before the hub leads.
	inquiries *inquiry.Service

	ledger *ledger.Ledger
	// inbox is nil while the hub does not lead.
	inbox atomic.Pointer[askInbox]
	// network and leader are nil at a lone hub.
	network *peers.Network
	leader  func() string

	running singleflight.Group
	answers *lru.Cache[string, *ranking.Ranking]
}

func newAsker(l *ledger.Ledger) *asker {
	answers, _ := lru.New[string, *ranking.Ranking](keptAnswers) // only a size below 1 fails
	return &asker{ledger: l, answers: answers}
}

// share answers the other hubs while this one leads, and asks them while it does not.
func (a *asker) share(network *peers.Network, leader func() string) {
	a.network, a.leader = network, leader
	askLeader.Serve(network, func(q ranking.Query) (askReply, error) {
		if a.inbox.Load() == nil {
			return askReply{}, errNoLeader
		}
		answer, err := a.ask(context.Background(), q)
		if err != nil && !errors.Is(err, errNoLeader) {
			return askReply{Refusal: err.Error()}, nil
		}
		return askReply{Answer: answer}, err
	})
}

// open starts taking requests, until the function that it returns is called.
func (a *asker) open() (<-chan askRequest, func()) {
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

// ask answers a checked query about the latest ranking, or a later one.
func (a *asker) ask(ctx context.Context, q ranking.Query) (*ranking.Ranking, error) {
	latest := a.ledger.Latest()
	if latest == nil {
		return nil, errNoLeader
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

func (a *asker) obtain(ctx context.Context, q ranking.Query) (*ranking.Ranking, error) {
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	for range seekFor / askAgain {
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
		case !sleep.For(ctx, askAgain):
			return nil, errNoLeader
		}
	}
	return nil, errNoLeader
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
func (a *asker) forward(ctx context.Context, q ranking.Query) askReply {
	leader := a.leader()
	if leader == "" || leader == a.network.Self {
		return askReply{}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep.For(ctx, askAgain) {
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
func (r *ranker) ask(request askRequest) {
	r.coordinator.Ask(request.query, func(answer *ranking.Ranking, err error) {
		reply := askReply{Answer: answer}
		if err != nil {
			reply.Refusal = err.Error()
		}
		request.reply <- reply
	})
}
