package operations

import (
	"context"
	"sync"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/hub/edge"
	"crest/internal/hub/peers"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
)

// An answer on a closed call goes on to the next operation only if its cloudlet may lack it. Any other stays behind, for a purge to delete.

const (
	heldPatience = 3 * time.Second

	heldReplies peers.Method[[]string, map[string]call.Held] = "/held-replies"
)

// AskHeld returns a function that asks some cloudlets, through the leader, which replies they hold. It leaves out those that do not say.
func AskHeld(router *edge.Router) func(context.Context, []string) (map[string]call.Held, error) {
	return edge.AtLeader(router, heldReplies, heldPatience, func(ctx context.Context, links *edge.Links, ids []string) (map[string]call.Held, error) {
		var asking sync.WaitGroup
		var mu sync.Mutex
		all := map[string]call.Held{}
		for _, id := range ids {
			asking.Go(func() {
				answer, err := links.Ask(ctx, id, dispatch.Replies, nil)
				if post, failure := call.DecodePost(answer); err == nil && failure == nil {
					mu.Lock()
					defer mu.Unlock()
					all[id] = post.Held
				}
			})
		}
		asking.Wait()
		return all, nil
	})
}

func (s *Service) leaveDeliveredAnswers(ctx context.Context, left calls.Unfinished) {
	if owed := left.OwedAnswers(); len(owed) > 0 {
		all, _ := s.Held(ctx, owed) // In doubt, they go along.
		for cloudlet, held := range all {
			left.LeaveDelivered(cloudlet, held)
		}
	}
}
