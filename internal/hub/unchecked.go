package hub

import "time"

// uncheckedFor returns for how long no revocation can have reached the hub. That includes the time before it started.
func (h *hub) uncheckedFor() time.Duration {
	apart, latest := h.outOfTouch(), h.ledger.Latest()
	if h.node == nil || latest == nil || !h.node.Status().FreshAt.IsZero() {
		return apart
	}
	return apart + max(h.startedAt.Sub(latest.PublishedAt), 0)
}
