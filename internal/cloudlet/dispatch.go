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
	return map[dispatch.Topic]dispatch.Handler{
		dispatch.Calls: u.sendCalls, dispatch.Callers: u.hearCallers, dispatch.ReportTimes: u.photos.List, dispatch.Reports: u.photos.Pick,
		dispatch.Claims: u.strays.Claims, dispatch.Verdicts: u.strays.Hear,
		dispatch.Retired: u.health.hearRetired, dispatch.Holdings: carrier.NewHoldings(u.log, u.health.rules.Load).Answer,
	}
}

// sendCalls holds back a batch that may have been made while the log was rewritten, since its cursor could pass over calls.
func (u *uplink) sendCalls(ctx context.Context, question []byte) ([]byte, error) {
	batch, err := u.health.alarm.Load().Answer(ctx, question)
	select {
	case <-u.outdated:
		return nil, store.ErrPaused
	default:
		return batch, err
	}
}

func (u *uplink) hearCallers(_ context.Context, question []byte) ([]byte, error) {
	return u.health.alarm.Load().Hear(question)
}

// newestScheme returns the one that the highest epoch was last counted under, or nil.
func (r *recentCounts) newestScheme() (scheme *tally.Scheme) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var highest int64
	for _, c := range r.counts {
		if c.epoch >= highest {
			highest, scheme = c.epoch, c.scheme
		}
	}
	return scheme
}
