package fleetquery

import (
	"context"
	"sync"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/peers"
)

const silencesOf peers.Method[struct{}, *api.Silences] = "/silences"

// LeadersSilences returns a function that gives what the leader has lately said of its links, or nil.
// It never waits, and the leader is asked only while somebody wants to know.
func (s *Service) LeadersSilences(ctx context.Context) func() *api.Silences {
	if s.Router.Network == nil {
		return nil
	}
	const askAfter, forgetAfter = 3 * time.Second, 15 * time.Second
	silencesOf.Serve(s.Router.Network, func(struct{}) (*api.Silences, error) {
		return api.SilencesOf(s.Router.Links().States(s.Ledger.Fleet()), s.Ledger, s.Now()), nil
	})
	var mu sync.Mutex
	var asked, heard time.Time
	var last *api.Silences
	return func() *api.Silences {
		mu.Lock()
		defer mu.Unlock()
		if leader := s.Router.Leader(); leader != "" && time.Since(asked) > askAfter {
			asked = time.Now()
			go func() {
				theirs, _ := silencesOf.Call(ctx, s.Router.Network, leader, struct{}{}) // Without an answer, the links are unknown.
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
