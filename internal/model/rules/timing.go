package rules

import "time"

// Each change of the catalog leaves the hub once for every cloudlet. The usual lead allows for usualFleet of them.
// In leadPerCloudlet a line of 2 Mbit/s sends 5 KB, which is a large change, or the districts' part of a usual one.
const (
	usualFleet      = 400
	leadPerCloudlet = 20 * time.Millisecond
	mostFleetLead   = 40 * time.Second
)

// Timing returns the settings with the lead that r's fleet needs. Only these give its learning cut.
func (r *Rules) Timing() Settings {
	s, shares := r.Settings, max(len(r.Sites)-usualFleet, 0)
	if r.Districts != nil {
		shares += len(r.Sites)
	}
	// A frame has it already, and has no districts.
	s.FleetLead = max(s.FleetLead, min(leadPerCloudlet*time.Duration(shares), mostFleetLead))
	return s
}
