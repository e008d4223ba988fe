package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/ops/cluster"
	"crest/internal/workload"
)

// aimAhead is how long before a fault the leading hub is looked up.
const aimAhead = time.Second

// Beside workload's Kill and Pause, these can befall the leading hub. They need Conditions.Sites.
const (
	// Vanish cuts its site's line and kills it, so that no connection is closed. It comes back with its disk.
	Vanish = "vanish"
	// Replace is Vanish, but a machine with only the hub's settings takes its place.
	Replace = "replace"
	// Lose is Vanish for good.
	Lose = "lose"
)

// FailLeader takes the leading hub out between two times, and returns it once it has been
// started again. It first points the reader at another hub.
func (r *Rig) FailLeader(ctx context.Context, reader *Reader, fault string, from, to time.Time) (cluster.Node, error) {
	if !sleep.Until(ctx, from.Add(-aimAhead)) {
		return cluster.Node{}, context.Cause(ctx)
	}
	leader, err := reader.leader(ctx)
	if err != nil {
		return cluster.Node{}, fmt.Errorf("cannot %s the leading hub: %w", fault, err)
	}
	reader.hub.CompareAndSwap(int32(leader), int32((leader+1)%len(reader.hubs)))
	hub := r.supervisor.Hubs[leader]
	if !sleep.Until(ctx, from) {
		return hub.Node, context.Cause(ctx)
	}
	switch fault {
	case workload.Pause:
		hub.Pause()
		defer hub.Resume()
	case workload.Kill:
		hub.Kill()
		defer hub.Revive()
	default:
		r.Lines.Hubs[leader].SetCut(true)
		if hub.Kill(); fault == Lose {
			return hub.Node, nil
		}
		defer hub.Revive()
		defer r.reconnectSite(leader)
	}
	if sleep.Until(ctx, to); fault == Replace {
		err = EmptyDisks(hub.Node)
	}
	return hub.Node, err
}

// leader returns the index of the hub that the reader's hub follows.
func (r *Reader) leader(ctx context.Context) (int, error) {
	status, err := r.current().Status(ctx)
	if err != nil {
		return 0, err
	}
	leader := slices.IndexFunc(r.hubs, func(hub cluster.Node) bool { return hub.ID == status.Leader })
	if leader < 0 {
		err = errors.New("no hub leads; use a longer --epoch")
	}
	return leader, err
}
