// Package edge is a hub's end of the cloudlets' links. Links holds them while the hub leads, and
// Router lets any hub use the leader's. The other hubs forward links, and keep a copy of their budgets.
package edge

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/ledger"
	"crest/internal/hub/memo"
	"crest/internal/link"
	"crest/internal/model/dispatch"
)

// ErrOtherRelease means that a cloudlet cannot understand a question.
var ErrOtherRelease = errors.New("it runs another release than the hub; finish the upgrade")

// Links brings what happens on every cloudlet's link into one queue.
type Links struct {
	Listener *link.Listener
	// Memos is nil at a Desk, which neither reads nor changes what the cloudlets remember.
	Memos  *memo.Keeper
	Events chan Event
	began  time.Time
	// newest holds each cloudlet's last link, open or not.
	newest sync.Map
	// askers holds the dispatch.Asker of each of those.
	askers sync.Map
	// outgoing is nil unless the hub is one of several. inherited is what its predecessor has said.
	outgoing  *outgoing
	inherited Briefings
}

// Event is a link opening, a message on it, or its end, in that order.
type Event struct {
	Conn          *link.Conn
	Opened, Ended bool
	// Cloned may come at any time. It says that two processes hold the key of the Conn's cloudlet.
	Cloned bool
	// Copy marks a Message that the cloudlet had sent to the last leader. It may come at any time after Opened.
	Copy    bool
	Message []byte
	At      time.Time
}

// QueuedEvents holds a whole fleet's pushes while the hub is computing.
const QueuedEvents = 1 << 14

// NewLinks takes a nil keeper at a desk.
func NewLinks(listener *link.Listener, memos *memo.Keeper) *Links {
	return &Links{Listener: listener, Memos: memos, Events: make(chan Event, QueuedEvents), began: time.Now()}
}

// Accept takes calls until ctx ends, and shows each to connected as well.
func (l *Links) Accept(ctx context.Context, connected func(*link.Conn, *dispatch.Asker)) error {
	go l.postClones(ctx)
	for {
		conn, err := l.Listener.Accept(ctx)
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
			l.post(ctx, Event{Conn: conn, Opened: true})
			conn.HandleCopies(func(message []byte, err error) {
				if err == nil {
					l.post(ctx, Event{Conn: conn, Copy: true, Message: message, At: time.Now()})
				}
			})
		}
		take := func(message []byte, err error) {
			l.post(ctx, Event{Conn: conn, Message: message, Ended: err != nil, At: time.Now()})
		}
		if l.Memos != nil {
			take = l.Memos.Meet(conn, asker, take)
		}
		conn.Handle(take)
	}
}

func (l *Links) postClones(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case id := <-l.Listener.Clones():
			if conn, found := l.Newest(id); found {
				l.post(ctx, Event{Conn: conn, Cloned: true})
			}
		}
	}
}

// Ask puts a question to a cloudlet, behind the ranking's messages. A hub that does not lead has no links.
func (l *Links) Ask(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
	if l == nil {
		return nil, net.ErrClosed
	}
	found, _ := l.askers.Load(cloudlet)
	switch asker, linked := found.(*dispatch.Asker); {
	case !linked:
		return nil, net.ErrClosed
	case asker.Plain && topic < dispatch.Amend: // It knows only the base protocol's topics.
		return nil, ErrOtherRelease
	default:
		return asker.Ask(ctx, topic, question)
	}
}

func (l *Links) post(ctx context.Context, event Event) {
	select {
	case l.Events <- event:
	case <-ctx.Done():
	}
}

// States describes each cloudlet's link.
func (l *Links) States(fleet []ledger.Member) map[string]api.LinkState {
	if l == nil {
		return nil
	}
	states := l.Presence(fleet, AnyWay)
	for id, state := range states {
		if state.Usage = l.Listener.Usage(id); l.Memos != nil {
			state.Limited = l.Memos.LimitedAt(id)
		}
		states[id] = state
	}
	return states
}

// Presence gives only Up and SilentFor, by the links that count. A cloudlet without one is silent since this hub began to lead.
func (l *Links) Presence(fleet []ledger.Member, counts func(*link.Conn) bool) map[string]api.LinkState {
	states, now := make(map[string]api.LinkState, len(fleet)), time.Now()
	for _, m := range fleet {
		state := api.LinkState{SilentFor: now.Sub(l.began)}
		if conn, ok := l.Newest(m.ID); ok && counts(conn) {
			state.Up, state.SilentFor = conn.Err() == nil && conn.Proven(), max(now.Sub(conn.LastHeard()), 0)
		}
		states[m.ID] = state
	}
	return states
}

// AnyWay is true of every link.
func AnyWay(*link.Conn) bool { return true }

// Unforwarded is true of a link that no other hub carries.
func Unforwarded(conn *link.Conn) bool { return !conn.Forwarded() }

// Retirement is the question that tells a cloudlet of its last epoch.
func Retirement(m ledger.Member) []byte { return binary.AppendVarint(nil, m.LastTerm().Until) }

// TellRetired tells a retired cloudlet, whose link lasts for another epoch, so that an import there fails.
// A new link is told again.
func (l *Links) TellRetired(m ledger.Member) {
	asker, linked := l.askers.Load(m.ID)
	if linked && m.Retired != nil {
		asker.(*dispatch.Asker).Pose(dispatch.Retired, Retirement(m), func([]byte, error) {})
	}
}

// Newest returns a cloudlet's last link, open or not.
func (l *Links) Newest(cloudlet string) (_ *link.Conn, found bool) {
	newest, _ := l.newest.Load(cloudlet)
	conn, found := newest.(*link.Conn)
	return conn, found
}

// KnownBy returns what a cloudlet has said to this leader that it knows of the hubs.
func (l *Links) KnownBy(cloudlet string) (_ link.Known, hasSaid bool) {
	if l == nil {
		return link.Known{}, false
	}
	return l.Memos.KnownBy(cloudlet)
}
