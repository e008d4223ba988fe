package edge

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"crest/internal/hub/peers"
	"crest/internal/model/health"
)

const (
	// LongestAsk is how long the cloudlets may take over a request, behind a full queue on thin links.
	LongestAsk = 3 * time.Minute
	// AskAgain is the pause before a request looks for the leader again.
	AskAgain = 200 * time.Millisecond
)

// ErrNoLeader means that no hub had the links.
var ErrNoLeader = errors.New("no hub could reach the cloudlets in time; see /v1/status, and ask again")

// Router knows which hub has the links.
type Router struct {
	// Network and Leader are nil at a lone hub, and at a desk.
	Network *peers.Network
	Leader  func() string

	links atomic.Pointer[Links]
}

// Links returns this hub's own, or nil while it does not lead.
func (r *Router) Links() *Links { return r.links.Load() }

// SetLinks is called as the hub begins to lead, and with nil as it ends.
func (r *Router) SetLinks(l *Links) { r.links.Store(l) }

// MakeRoom has this hub's links, if it has any, leave its line free for so many bytes.
func (r *Router) MakeRoom(bytes int) {
	if links := r.Links(); links != nil {
		links.Listener.MakeRoom(bytes)
	}
}

// AtLeader makes a function that needs the links work at any hub, within a time.
func AtLeader[Request, Reply any](router *Router, method peers.Method[Request, Reply], patience time.Duration,
	answer func(context.Context, *Links, Request) (Reply, error),
) func(context.Context, Request) (Reply, error) {
	here := func(ctx context.Context, r Request) (none Reply, _ error) {
		links := router.Links()
		if links == nil {
			return none, ErrNoLeader
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return answer(ctx, links, r)
	}
	if router.Network == nil {
		return here
	}
	method.ServeInStep(router.Network, func(r Request) (Reply, error) { return here(context.Background(), r) })
	return func(ctx context.Context, r Request) (Reply, error) {
		leader := router.Leader()
		if leader == "" || leader == router.Network.Self {
			return here(ctx, r)
		}
		ctx, cancel := context.WithTimeout(ctx, patience+peers.Timeout)
		defer cancel()
		return method.Await(ctx, router.Network, leader, r)
	}
}

// Troubles lists what the cloudlets have said is wrong with them, if this hub leads.
func (r *Router) Troubles() []health.Trouble {
	if links := r.Links(); links != nil {
		return links.Memos.Troubles()
	}
	return nil
}
