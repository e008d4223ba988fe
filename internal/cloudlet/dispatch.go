package cloudlet

import (
	"context"

	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/store"
	"crest/internal/model/dispatch"
	"crest/internal/step/tally"
)

// handlers answer a link's dispatches.
func (u *uplink) handlers() map[dispatch.Topic]dispatch.Handler {
	if u.isAside() { // A node that stands in for the leader may only read, and answer callers.
		return map[dispatch.Topic]dispatch.Handler{dispatch.ReportTimes: u.photos.List, dispatch.Reports: u.photos.Pick, dispatch.Replies: u.health.replies.Guest()}
	}
	yielding := u.health.alarm.Load().Yielding
	return map[dispatch.Topic]dispatch.Handler{
		dispatch.ReportTimes: u.photos.List, dispatch.Reports: u.photos.Pick, dispatch.Canvass: u.canvass, dispatch.Hidden: u.health.takeHidden,
		dispatch.Homeward: yielding(u.health.outbox.Serve(u.link.Budget, u.health.rules.Load().Settings.Epoch())), dispatch.Carry: carrier.Carry(u.log, u.health.rules.Load, u.health.outbox.IsGone),
		dispatch.Claims: yielding(u.strays.Claims), dispatch.Verdicts: u.strays.Hear, dispatch.Replies: u.health.replies.Take,
		dispatch.Endings: u.strays.Endings(u.health.rules.Load().Settings),
		dispatch.Retired: u.health.hearRetired, dispatch.Holdings: carrier.NewHoldings(u.log, u.health.rules.Load).Answer,
	}
}

func (u *uplink) streamCalls(ctx context.Context, question []byte, s dispatch.Stream) error {
	if u.isAside() {
		question = u.health.alarm.Load().Skipping(question, longAtTheHubs(u.log))
	}
	return u.health.alarm.Load().Stream(ctx, question, currentStream{s, u.outdated})
}

// currentStream holds back a batch that may have been made while the log was rewritten, since its cursor could pass over calls.
type currentStream struct {
	dispatch.Stream
	outdated <-chan struct{}
}

func (s currentStream) Send(answer []byte) (int64, error) {
	select {
	case <-s.outdated:
		return 0, store.ErrPaused
	default:
		return s.Stream.Send(answer)
	}
}

// newestScheme returns the one that the highest epoch was last counted under, or the excerpt that has come since, or nil.
func (r *recentCounts) newestScheme() (scheme *tally.Scheme) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.excerpt != nil {
		return r.excerpt
	}
	var highest int64
	for _, c := range r.counts {
		if c.epoch >= highest && c.scheme != nil {
			highest, scheme = c.epoch, c.scheme
		}
	}
	return scheme
}
