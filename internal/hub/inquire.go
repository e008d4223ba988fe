package hub

import (
	"context"
	"errors"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/inquiry"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/dispatch"
)

// silentAfter leaves a page of reports one more round trip of its 3 s.
const silentAfter = 2200 * time.Millisecond

var inquireLeader = peers.Method[inquiry.Query, *inquiry.Page]("/inquire")

// inquirer gets an event's reports from whichever hub has the links.
type inquirer struct {
	*hub
	service *inquiry.Service
}

func newInquirer(h *hub) inquirer {
	in := inquirer{h, inquiry.New(h.ledger, func(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
		return h.links.Load().inquire(ctx, cloudlet, topic, question)
	})}
	h.asker.inquiries = in.service
	if network := h.asker.network; network != nil {
		inquireLeader.Serve(network, func(q inquiry.Query) (*inquiry.Page, error) { return in.here(context.Background(), q) })
	}
	return in
}

// inquire gives up on a link that has not even acknowledged the question, long before the link itself would end.
func (l *links) inquire(ctx context.Context, cloudlet string, topic dispatch.Topic, question []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if l != nil {
		if newest, ok := l.newest.Load(cloudlet); ok {
			go cancelOnSilence(ctx, newest.(*link.Conn), time.Now(), cancel)
		}
	}
	return l.ask(ctx, cloudlet, topic, question)
}

// hearing is what a link tells of its peer's silence.
type hearing interface {
	RoundTrip() time.Duration
	LastHeard() time.Time
	AwaitsAck() bool
}

// cancelOnSilence keeps watching, since a packet that was under way as a link was cut is heard after the question.
func cancelOnSilence(ctx context.Context, conn hearing, asked time.Time, cancel func()) {
	patience := max(silentAfter, 3*conn.RoundTrip())
	for wait := patience; sleep.For(ctx, wait); wait = patience / 4 {
		if heard := conn.LastHeard(); heard.Before(asked) || time.Since(heard) >= patience && conn.AwaitsAck() {
			cancel()
		}
	}
}

func (in inquirer) here(ctx context.Context, q inquiry.Query) (*inquiry.Page, error) {
	if in.links.Load() == nil {
		return nil, errNoLeader
	}
	return in.service.Page(ctx, q)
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
