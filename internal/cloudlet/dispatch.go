package cloudlet

import (
	"crest/internal/model/dispatch"
	"crest/internal/step/tally"
)

// handlers answer a link's dispatches.
func (u *uplink) handlers() map[dispatch.Topic]dispatch.Handler {
	return map[dispatch.Topic]dispatch.Handler{dispatch.Calls: u.health.alarm.Load().Answer, dispatch.ReportTimes: u.album.List, dispatch.Reports: u.album.Pick}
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
