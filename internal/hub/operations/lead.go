package operations

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/dispatch"
	"crest/internal/model/lifeline"
	"crest/internal/model/operation"
)

// firstPause follows a cloudlet's first answer that leaves something undone. The pauses grow, up to an epoch.
// Answers are committed together, at most once in noteGap.
const firstPause, noteGap = 250 * time.Millisecond, 200 * time.Millisecond

// Lead has the cloudlets follow the operations, for one term of a leader. Nothing is taken from a link until its cloudlet
// is known to work in the running operation. A cloudlet gets that operation's memo only afterwards, so on its later links the memo is the proof.
type Lead struct {
	ledger *ledger.Ledger
	ctx    context.Context
	// links has each cloudlet's newest *visit.
	links sync.Map
	heard chan struct{}

	mu      sync.Mutex
	unnoted map[string]operation.Progress
}

type visit struct {
	conn  *link.Conn
	asker *dispatch.Asker
	// start begins the hub's work on the link, but for the rounds.
	start func()
	// follows is set once the cloudlet is known to work in the running operation.
	follows atomic.Bool
	asking  sync.Mutex
}

// NewLead first begins the running operation again, if a restore has gone back to an ended one. The hub must then start again.
func (s *Service) NewLead(ctx context.Context) (*Lead, error) {
	l := s.Ledger
	if l.HoldsEndedOperation() {
		slog.Warn("the ledger is of an operation that has ended, so the running one begins again")
		if err := l.Begin(s.beginningAgain(ctx)); err != nil {
			return nil, err
		}
		return nil, ledger.ErrNextOperation
	}
	return &Lead{ledger: l, ctx: ctx, heard: make(chan struct{}, 1), unnoted: map[string]operation.Progress{}}, nil
}

// Meet calls start for a new link, now or after Admit. A cloudlet of another release cannot be told, so only its calls are taken, as ever.
func (l *Lead) Meet(conn *link.Conn, asker *dispatch.Asker, start func()) {
	if l.ledger.Operation().ID == 0 || conn.Foreign() {
		start()
		return
	}
	l.links.Store(conn.Peer(), &visit{conn: conn, asker: asker, start: sync.OnceFunc(start)})
}

// Admit is a memo.Gate.
func (l *Lead) Admit(conn *link.Conn, hasMemo bool, follows func()) (now bool) {
	if l.ledger.Operation().ID == 0 {
		return true
	}
	found, _ := l.links.Load(conn.Peer())
	v, isOwn := found.(*visit)
	if !isOwn || v.conn != conn {
		return false
	}
	if hasMemo = hasMemo && l.isKnownToFollow(conn.Peer()); hasMemo {
		v.start()
		v.follows.Store(true)
		follows = nil
	}
	if !hasMemo || !l.isDone(conn.Peer()) {
		go l.ask(v, follows)
	}
	return hasMemo
}

func (l *Lead) isKnownToFollow(cloudlet string) bool {
	return l.ledger.Progress()[operation.CloudletNode(cloudlet)].Running >= l.ledger.Operation().ID
}

// awaitNote returns once the ledger has it that a cloudlet follows. Until then it would leave out any real call from the time of a drill.
func (l *Lead) awaitNote(v *visit) {
	for changed := l.ledger.Changed(); !l.isKnownToFollow(v.conn.Peer()); changed = l.ledger.Changed() {
		select {
		case <-changed:
		case <-v.asker.Done():
			return
		}
	}
}

// isDone reports whether the ledger has it that a cloudlet and its mirror have done all that the operations ask.
func (l *Lead) isDone(cloudlet string) bool {
	list, progress := l.ledger.Operations(), l.ledger.Progress()
	mirrorMatters := len(list.Purged()) > 0 && l.ledger.Marks()[cloudlet].Mirrored
	hasFollowed := progress[operation.CloudletNode(cloudlet)].Covers(list) && len(l.ledger.FetchesFor(cloudlet)) == 0
	return hasFollowed && (!mirrorMatters || progress[mirrorNode(cloudlet)].Covers(list))
}

// ask gives a cloudlet its order until it has done all of it, or the link ends. It calls follows, unless that is nil, at the first answer.
func (l *Lead) ask(v *visit, follows func()) {
	v.asking.Lock()
	defer v.asking.Unlock()
	cloudlet, epoch := v.conn.Peer(), l.ledger.FirstRules().Settings.Epoch()
	fetches := len(l.ledger.FetchesFor(cloudlet))
	for pause := firstPause; v.conn.Err() == nil; pause = min(pause*3/2, max(epoch, firstPause)) {
		order := l.ledger.OrderFor(cloudlet)
		reply, err := lifeline.Ask[operation.Reply](l.ctx, v.asker, dispatch.Operations, order)
		if err != nil && !errors.As(err, new(dispatch.Refusal)) {
			return
		}
		if err == nil {
			l.note(cloudlet, reply)
			l.awaitNote(v)
		} else if hasLasted := pause >= epoch/10; hasLasted && len(l.ledger.FetchesFor(cloudlet)) > fetches {
			v.conn.Close() // Held calls come again on each link, and some that were left out as an actor's may be real.
			return
		}
		// One that cannot follow yet, as while it holds reports for its mirror, still has its calls taken. The ledger leaves out a drill's.
		if v.start(); err == nil {
			if follows != nil {
				v.follows.Store(true)
				follows()
				follows = nil
			}
			list, hasFetched := l.ledger.Operations(), !slices.ContainsFunc(l.ledger.FetchesFor(cloudlet), reply.Lacks)
			if hasFetched && reply.Covers(list) && (reply.Mirror == nil || reply.Mirror.Covers(list)) {
				return
			}
		}
		if !sleep.For(l.ctx, pause) {
			return
		}
	}
}

func (l *Lead) note(cloudlet string, reply operation.Reply) {
	news := map[string]operation.Progress{operation.CloudletNode(cloudlet): reply.Progress}
	if reply.Mirror != nil {
		news[mirrorNode(cloudlet)] = *reply.Mirror
	}
	known := l.ledger.Progress()
	maps.DeleteFunc(news, func(node string, p operation.Progress) bool { was, has := known[node]; return has && was.Equal(p) })
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.Copy(l.unnoted, news)
	select {
	case l.heard <- struct{}{}:
	default:
	}
}

// Run tells the cloudlets of each purge and each fetch, and commits their answers, until ctx ends.
func (l *Lead) Run(ctx context.Context) {
	if l.ledger.Operation().ID == 0 {
		return
	}
	var noting sync.WaitGroup
	defer noting.Wait()
	noting.Go(func() { l.commitAnswers(ctx) })
	for told := 0; ctx.Err() == nil; {
		changed := l.ledger.Changed()
		if news := len(l.ledger.Operations().Purged()) + len(l.ledger.Fetches()); news > told {
			told = news
			for _, found := range l.links.Range {
				if v := found.(*visit); v.follows.Load() && !l.isDone(v.conn.Peer()) {
					go l.ask(v, nil)
				}
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (l *Lead) commitAnswers(ctx context.Context) {
	for sleep.For(ctx, noteGap) {
		l.mu.Lock()
		news := maps.Clone(l.unnoted)
		l.mu.Unlock()
		if len(news) == 0 {
			select {
			case <-l.heard:
			case <-ctx.Done():
			}
		} else if l.ledger.NoteProgress(news) == nil {
			l.mu.Lock()
			maps.DeleteFunc(l.unnoted, func(node string, p operation.Progress) bool { noted, has := news[node]; return has && noted.Equal(p) })
			l.mu.Unlock()
		}
	}
}
