package rules

import "crest/internal/model/geo"

// FormerSite is where a cloudlet stood while it saved its reports up to a seq.
type FormerSite struct {
	Cloudlet string    `json:"cloudlet"`
	Through  uint64    `json:"through"`
	At       geo.Point `json:"at"`
}

// FormerSiteOf returns where a cloudlet stood when it saved a report, or nil if it has not moved since.
func (r *Rules) FormerSiteOf(cloudlet string, seq uint64) *geo.Point {
	var first *FormerSite
	for i, former := range r.FormerSites {
		if former.Cloudlet == cloudlet && seq <= former.Through && (first == nil || former.Through < first.Through) {
			first = &r.FormerSites[i]
		}
	}
	if first == nil {
		return nil
	}
	return new(first.At)
}
