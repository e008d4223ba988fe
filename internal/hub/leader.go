package hub

import (
	"context"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/peers"
	"crest/internal/hub/steward"
	"crest/internal/model/lifeline"
)

// examinePatience is a few round trips of the slowest link, and less than a command waits.
const examinePatience = 20 * time.Second

const (
	wordsAtLeader   peers.Method[struct{}, map[string]steward.Word] = "/words"
	examineAtLeader peers.Method[string, lifeline.Examination]      = "/examine"
)

// atLeader makes a function that needs the links work at any hub, within a time.
func atLeader[Request, Reply any](h *hub, method peers.Method[Request, Reply], patience time.Duration,
	answer func(context.Context, *links, Request) (Reply, error),
) func(context.Context, Request) (Reply, error) {
	here := func(ctx context.Context, r Request) (none Reply, _ error) {
		links := h.links.Load()
		if links == nil {
			return none, errNoLeader
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return answer(ctx, links, r)
	}
	if h.network == nil {
		return here
	}
	method.Serve(h.network, func(r Request) (Reply, error) { return here(context.Background(), r) })
	return func(ctx context.Context, r Request) (Reply, error) {
		leader := h.node.Status().Leader
		if leader == "" || leader == h.cfg.ID {
			return here(ctx, r)
		}
		ctx, cancel := context.WithTimeout(ctx, patience+peers.Timeout)
		defer cancel()
		return method.Await(ctx, h.network, leader, r)
	}
}

func (h *hub) cloudlets() api.Cloudlets {
	words := atLeader(h, wordsAtLeader, time.Second, func(_ context.Context, l *links, _ struct{}) (map[string]steward.Word, error) {
		words := map[string]steward.Word{}
		for _, m := range h.ledger.Fleet() {
			words[m.ID] = l.history.steward.Word(m.ID)
		}
		return words, nil
	})
	return api.Cloudlets{
		Excerpt: h.excerpts(),
		Words: func(ctx context.Context) map[string]steward.Word {
			all, _ := words(ctx, struct{}{}) // The fleet is listed without.
			return all
		},
		Examine: atLeader(h, examineAtLeader, examinePatience, func(ctx context.Context, l *links, cloudlet string) (lifeline.Examination, error) {
			return l.history.steward.Examine(ctx, cloudlet)
		}),
	}
}
