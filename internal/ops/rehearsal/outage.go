package rehearsal

import (
	"context"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/workload"
)

const slowKbps = 20

// Outage is a fault at one cloudlet, by the wall clock.
type Outage struct {
	Producer string
	// Fault is one of workload's Cut, Slow, Stall, Kill and Pause.
	Fault    string
	From, To time.Time
}

// Inject waits for the outage to begin, and returns once it has ended. If ctx
// ends first, so does the outage. Outages at one cloudlet may overlap.
func (r *Rig) Inject(ctx context.Context, o Outage) {
	if !sleep.Until(ctx, o.From) {
		return
	}
	station := r.Stations[o.Producer]
	station.count(o.Fault, +1)
	sleep.Until(ctx, o.To)
	station.count(o.Fault, -1)
}

// count notes that an outage began or ended, and brings the links and the
// process in line with all that are under way.
func (s *Station) count(fault string, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.faults[fault] += change

	shape := s.shape
	shape.Cut = s.faults[workload.Cut] > 0
	if s.faults[workload.Slow] > 0 {
		shape.Kbps = min(shape.Kbps, slowKbps)
	}
	if s.faults[workload.Stall] > 0 {
		shape.HeldUntil = time.Now().AddDate(1, 0, 0) // or until the last stall ends
	}
	s.links.Set(shape)

	if s.faults[workload.Kill] > 0 {
		s.process.Kill()
	} else {
		s.process.Revive()
	}
	if s.faults[workload.Pause] > 0 {
		s.process.Pause()
	} else if fault == workload.Pause {
		s.process.Resume()
	}
}
