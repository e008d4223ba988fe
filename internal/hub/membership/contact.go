package membership

import (
	"cmp"
	"time"
)

// OutOfTouchAfter is when a hub's own ledger stops being worth showing under /v1/local.
const OutOfTouchAfter = 3 * time.Second

// UncheckedFor returns for how long no revocation can have reached the hub. That includes the time before it started.
func (s *Service) UncheckedFor() time.Duration {
	apart, latest := s.OutOfTouch(), s.Ledger.Latest()
	if s.Node == nil || latest == nil || !s.Node.Status().FreshAt.IsZero() {
		return apart
	}
	return apart + max(s.StartedAt.Sub(latest.PublishedAt), 0)
}

// OutOfTouch returns how long it is since the hub held all that is committed.
func (s *Service) OutOfTouch() time.Duration {
	if s.Node == nil {
		return 0
	}
	return time.Since(cmp.Or(s.Node.Status().FreshAt, s.StartedAt))
}

// IsInTouch reports whether one of several hubs has lately held all that is committed.
func (s *Service) IsInTouch() bool {
	return !s.Node.Status().FreshAt.IsZero() && s.OutOfTouch() < OutOfTouchAfter
}
