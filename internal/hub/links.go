package hub

import (
	"context"
	"net"
	"sync"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/link"
	"crest/internal/model/dispatch"
)

// links brings what happens on every cloudlet's link into one queue.
type links struct {
	listener *link.Listener
	// history is nil at a Desk, which neither reads nor changes what the cloudlets remember.
	history *history
	events  chan linkEvent
	began   time.Time
	// newest holds each cloudlet's last link, open or not.
	newest sync.Map
	// askers holds the dispatch.Asker of each of those.
	askers sync.Map
}

// linkEvent is a link opening, a message on it, or its end, in that order.
type linkEvent struct {
	conn          *link.Conn
	opened, ended bool
	message       []byte
	at            time.Time
}

// queuedEvents holds a whole fleet's pushes while the hub is computing.
const queuedEvents = 1 << 14

func newLinks(listener *link.Listener, history *history) *links {
	return &links{listener: listener, history: history, events: make(chan linkEvent, queuedEvents), began: time.Now()}
}

// accept takes calls until ctx ends, and shows each to connected as well.
func (l *links) accept(ctx context.Context, connected func(*link.Conn, *dispatch.Asker)) error {
	for {
		conn, err := l.listener.Accept(ctx)
		if err != nil {
			if ctx.Err() != nil {
				err = nil
			}
			return err
		}
		asker := dispatch.NewAsker(ctx, conn)
		asker.Plain = conn.Foreign()
		connected(conn, asker)
		l.newest.Store(conn.Peer(), conn)
		l.askers.Store(conn.Peer(), asker)
		if !conn.Foreign() { // The rounds pass over all else from a link that they have not seen open.
			l.post(ctx, linkEvent{conn: conn, opened: true})
		}
		take := func(message []byte, err error) {
			l.post(ctx, linkEvent{conn: conn, message: message, ended: err != nil, at: time.Now()})
		}
		if l.history != nil {
			take = l.history.meet(conn, asker, take).take
		}
		conn.Handle(take)
	}
}

// ask puts a question to a cloudlet, behind the ranking's messages. A hub that does not lead has no links.
func (l *links) ask(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
	if l == nil {
		return nil, net.ErrClosed
	}
	found, _ := l.askers.Load(cloudlet)
	switch asker, linked := found.(*dispatch.Asker); {
	case !linked:
		return nil, net.ErrClosed
	case asker.Plain && topic < dispatch.Amend: // It knows only the base protocol's topics.
		return nil, errOtherRelease
	default:
		return asker.Ask(ctx, topic, question)
	}
}

func (l *links) post(ctx context.Context, event linkEvent) {
	select {
	case l.events <- event:
	case <-ctx.Done():
	}
}

// states describes each cloudlet's link.
func (l *links) states(fleet []ledger.Member) map[string]api.LinkState {
	if l == nil {
		return nil
	}
	states := l.presence(fleet, anyWay)
	for id, state := range states {
		if state.Usage = l.listener.Usage(id); l.history != nil {
			state.Limited = l.history.limitedAt(id)
		}
		states[id] = state
	}
	return states
}

// presence gives only Up and SilentFor, by the links that count. A cloudlet without one is silent since this hub began to lead.
func (l *links) presence(fleet []ledger.Member, counts func(*link.Conn) bool) map[string]api.LinkState {
	states, now := make(map[string]api.LinkState, len(fleet)), time.Now()
	for _, m := range fleet {
		state := api.LinkState{SilentFor: now.Sub(l.began)}
		newest, _ := l.newest.Load(m.ID)
		if conn, ok := newest.(*link.Conn); ok && counts(conn) {
			state.Up, state.SilentFor = conn.Err() == nil && conn.Proven(), max(now.Sub(conn.LastHeard()), 0)
		}
		states[m.ID] = state
	}
	return states
}

func anyWay(*link.Conn) bool { return true }

func unforwarded(conn *link.Conn) bool { return !conn.Forwarded() }
