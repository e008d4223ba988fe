package hub

import (
	"context"
	"sync"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/peers"
)

const silencesOf peers.Method[struct{}, *api.Silences] = "/silences"

// leadersSilences returns a function that gives what the leader has lately said of its links, or nil.
// It never waits, and the leader is asked only while somebody wants to know.
func (h *hub) leadersSilences(ctx context.Context) func() *api.Silences {
	if h.network == nil {
		return nil
	}
	const askAfter, forgetAfter = 3 * time.Second, 15 * time.Second
	silencesOf.Serve(h.network, func(struct{}) (*api.Silences, error) {
		return api.SilencesOf(h.links.Load().states(h.ledger.Fleet()), h.ledger, h.clock.now()), nil
	})
	var mu sync.Mutex
	var asked, heard time.Time
	var last *api.Silences
	return func() *api.Silences {
		mu.Lock()
		defer mu.Unlock()
		if leader := h.asker.leader(); leader != "" && time.Since(asked) > askAfter {
			asked = time.Now()
			go func() {
				theirs, _ := silencesOf.Call(ctx, h.network, leader, struct{}{}) // Without an answer, the links are unknown.
				mu.Lock()
				defer mu.Unlock()
				last, heard = theirs, time.Now()
			}()
		}
		if time.Since(heard) > forgetAfter {
			return nil
		}
		return last
	}
}
