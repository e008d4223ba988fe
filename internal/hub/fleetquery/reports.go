package fleetquery

import (
	"context"
	"errors"

	"crest/internal/base/sleep"
	"crest/internal/hub/edge"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/peers"
	"crest/internal/model/dispatch"
)

var inquireLeader = peers.Method[inquiry.Query, *inquiry.Page]("/inquire")

// Reports gets an event's reports from whichever hub has the links.
type Reports struct {
	router  *edge.Router
	Service *inquiry.Service
}

func (in *Reports) here(ctx context.Context, q inquiry.Query) (*inquiry.Page, error) {
	if in.router.Links() == nil {
		return nil, edge.ErrNoLeader
	}
	return in.Service.Page(ctx, q)
}

// Page waits for a new leader if it must.
func (in *Reports) Page(ctx context.Context, q inquiry.Query) (*inquiry.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, edge.LongestAsk/2)
	defer cancel()
	for {
		page, err := in.here(ctx, q)
		if !errors.Is(err, edge.ErrNoLeader) {
			return page, err
		}
		if network := in.router.Network; network != nil && in.router.Leader() != network.Self {
			if page, err := inquireLeader.Await(ctx, network, in.router.Leader(), q); err == nil {
				return page, nil
			}
		}
		if !sleep.For(ctx, edge.AskAgain) {
			return nil, edge.ErrNoLeader
		}
	}
}

// NewReports answers the other hubs too, while this one leads.
func (s *Service) NewReports() *Reports {
	in := &Reports{s.Router, inquiry.New(s.Ledger, func(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
		return s.Router.Links().AskUnlessSilent(ctx, cloudlet, topic, question)
	})}
	if network := s.Router.Network; network != nil {
		inquireLeader.Serve(network, func(q inquiry.Query) (*inquiry.Page, error) { return in.here(context.Background(), q) })
	}
	return in
}
