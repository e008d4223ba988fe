package calls

import (
	"maps"
	"sync/atomic"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/model/scene"
)

// homes finds the rows' districts by some rules.
type homes struct {
	rules *rules.Rules
	where Query
	// fitting are the last rules that were found to put every row where those do.
	fitting atomic.Pointer[rules.Rules]
}

func newHomes(now *rules.Rules, site func(producer string) *geo.Point) *homes {
	return &homes{rules: now, where: Query{Site: site, Places: now.Gazetteer()}}
}

// fits reports whether some rules put every row where these do. Most rulings move none.
func (h *homes) fits(now *rules.Rules, site func(producer string) *geo.Point) bool {
	known := now == h.rules || now == h.fitting.Load()
	fits := known || h.hasBordersAndSites(now, site) && now.Gazetteer() == h.where.Places
	if fits {
		h.fitting.Store(now)
	}
	return fits
}

// hasBordersAndSites also notices a cloudlet that has moved and come back, which has no one site from then on.
func (h *homes) hasBordersAndSites(now *rules.Rules, site func(producer string) *geo.Point) bool {
	for id := range now.Sites {
		if site(id) == nil && h.where.Site(id) != nil {
			return false
		}
	}
	return now.Districts == h.rules.Districts && maps.Equal(now.Sites, h.rules.Sites)
}

// place gives a member the district of its listing, and the position that it is grouped by. It reports whether that is the row's own.
func (h *homes) place(m *scene.Member, l *listing) (isOwn bool) {
	at, site := h.where.positionOf(l), h.where.Site(l.Producer)
	if at == nil {
		m.Anywhere, m.Cloudlet = true, l.Producer
		return false
	}
	m.At, m.District = *at, h.rules.Districts.HomeOf(*at)
	if mayBeANamesake := l.Listed != "" && site != nil && at.Distance(*site) > scene.NamesakeM; mayBeANamesake { // The gazetteer may lack the one in its own town.
		m.At = *site
		return false
	}
	return l.Placed && relocate(h.where.Places, l.Listed, l.At) != nil
}
