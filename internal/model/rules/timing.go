package rules

import "time"

// leadPerCloudlet is what a hub's line of 2 Mbit/s takes to send one cloudlet the districts' part of a new catalog, twice over.
const leadPerCloudlet = 40 * time.Millisecond

// Timing returns the settings with the lead that r needs. Only these give its learning cut.
func (r *Rules) Timing() Settings {
	s := r.Settings
	if r.Districts != nil {
		s.DistrictLead = leadPerCloudlet * time.Duration(len(r.Sites))
	}
	return s
}
