package cloudlet

import (
	"context"
	"net"
	"sync"

	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/votes"
	"crest/internal/model/operation"
)

// A node that stands in for the hubs may know that a drill has ended which this cloudlet is still in. The cloudlet cannot follow
// without the hubs' handover, but on that link the drill's reports cast no vote.

// logForDesk is the votes.Log of one link aside.
type logForDesk struct {
	*store.Store
	isInADrill bool
	// told is closed once operations has the desk's, and ended with the link.
	told       chan struct{}
	ended      <-chan struct{}
	tell       sync.Once
	operations operation.List
}

// hear answers the order with which a desk begins each link.
func (l *logForDesk) hear(_ context.Context, order operation.Order) (operation.Reply, error) {
	l.tell.Do(func() { l.operations = order.List; close(l.told) })
	return operation.Reply{Progress: l.Progress()}, nil
}

// Scan waits for the desk's word.
func (l *logForDesk) Scan(after, through uint64, visit func(store.Saved) error) error {
	select {
	case <-l.told:
	case <-l.ended:
		return net.ErrClosed
	}
	own := l.Progress()
	return l.Store.Scan(after, through, func(saved store.Saved) error {
		drill, wasPlayed := l.operations.EndedDrillOf(operation.OfReport(&saved.Report))
		if wasPlayed && drill.ID >= own.Running && !own.Missed(saved.Seq) {
			return nil
		}
		return visit(saved)
	})
}

// voting returns the log as the rankings of this node's link read it.
func (h *health) voting() votes.Log {
	if h.forDesk != nil && h.forDesk.isInADrill {
		return h.forDesk
	}
	return h.log
}
