package cloudlet

import "time"

// CutOffIn returns the least time after which the cloudlet can be cut off. It is not positive if it is so now.
func (s *Site) CutOffIn() time.Duration {
	return CutOffAfter(s.health.rules.Load().Settings.Epoch()) - s.health.dialer.Searching()
}
