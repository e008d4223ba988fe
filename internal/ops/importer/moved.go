package importer

import "crest/internal/model/report"

// addressAt is address for a cloudlet that stands at site, or does not know where. Its own
// report from before a move is as good as another cloudlet's.
func (r router) addressAt(it *item, cloudlet string, site *report.Site) {
	if r.address(it, cloudlet); it.madeAwayFrom(site) && it.Producer == cloudlet {
		it.Relayed, it.Place = true, it.placeElsewhere()
	}
}

func (it *item) madeAwayFrom(site *report.Site) bool {
	if it.FormerSite != nil {
		return site == nil || *it.FormerSite != *site
	}
	return it.HereAt != "" && site != nil && it.HereAt != site.String()
}
