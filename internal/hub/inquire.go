package hub

import (
	"context"
	"errors"

	"crest/internal/base/sleep"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/peers"
	"crest/internal/model/dispatch"
)

var inquireLeader = peers.Method[inquiry.Query, *inquiry.Page]("/inquire")

// inquirer gets an event's reports from whichever hub has the links.
type inquirer struct {
	*hub
	desk *inquiry.Desk
}

func newInquirer(h *hub) inquirer {
	in := inquirer{h, inquiry.New(h.ledger, func(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
		return h.links.Load().ask(ctx, cloudlet, topic, question)
	})}
	if network := h.asker.network; network != nil {
		inquireLeader.Serve(network, func(q inquiry.Query) (*inquiry.Page, error) { return in.here(context.Background(), q) })
	}
	return in
}

func (in inquirer) here(ctx context.Context, q inquiry.Query) (*inquiry.Page, error) {
	if in.links.Load() == nil {
		return nil, errNoLeader
	}
	return in.desk.Page(ctx, q)
}

// page waits for a new leader if it must.
func (in inquirer) page(ctx context.Context, q inquiry.Query) (*inquiry.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, askFor/2)
	defer cancel()
	for {
		page, err := in.here(ctx, q)
		if !errors.Is(err, errNoLeader) {
			return page, err
		}
		if network := in.asker.network; network != nil && in.asker.leader() != network.Self {
			if page, err := inquireLeader.Await(ctx, network, in.asker.leader(), q); err == nil {
				return page, nil
			}
		}
		if !sleep.For(ctx, askAgain) {
			return nil, errNoLeader
		}
	}
}
