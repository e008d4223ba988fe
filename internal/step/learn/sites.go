package learn

import (
	"cmp"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A bare report says what is wrong, and not where: "we have no power". One such shows nothing, but many of one kind at
// one cloudlet show a trouble there. They are of the one event that fits, or else make an event at that cloudlet.

const (
	// manyBare is the fewest reporters that do so.
	manyBare = 8
	// Any event has up to about one bare report in usualBare. No more than that are no sign of another event.
	usualBare = 4
	// manyTroubles is how many kinds, about as common as each other, show a shelter whose people tell of the homes that they left.
	manyTroubles = 4
	// siteErrorM is how far from a cloudlet the trouble of those who write at it is likely to be.
	siteErrorM = 2000
	// oneSiteM is how near two cloudlets stand that matching cannot tell apart.
	oneSiteM = 1000
)

type kindAtSite struct {
	kind feature.Kind
	site geo.Point
}

// siteCrowd is all the reports of one kind at one cloudlet, but for those of other towns' events.
type siteCrowd struct {
	kindAtSite
	items []*item
	// bare are those that give no place.
	bare []*item
	// marginM is how far from the cloudlet an event's ground may end, and still be the crowd's own.
	marginM int64
	// mayHaveFled is true if many of them tell of other towns. The bare ones may then do so too.
	mayHaveFled bool
}

// isOffGround reports whether e has been placed, and not at c's cloudlet. Bare reports alone then do not show that it goes on.
func (c *siteCrowd) isOffGround(e *catalog.Event) bool {
	return len(e.Shape) > 0 && !slices.ContainsFunc(e.Shape, func(d catalog.Disc) bool { return d.Holds(c.site, c.marginM+e.ErrorM) })
}

// isBare reports whether it says no more of its place than its cloudlet does.
func (s *sample) isBare(it *item) bool {
	return it.Site != nil && (it.Source == feature.Nowhere || it.Place == *it.Site) && s.facilities.Nameless(&it.Features)
}

func isBySite(it *item) bool { return it.bySite != nil }

// atSite returns the crowd that has made g, if only its cloudlet places it, or else nil.
func (g *group) atSite() *siteCrowd {
	if len(g.pins) > 0 || len(g.others) == 0 {
		return nil
	}
	return g.others[0].bySite
}

// bySite returns the reports that g has only by their cloudlet and kind.
func (g *group) bySite() []*item { return slices.Concat(filter(g.others, isBySite), g.bare) }

// placeBare gives the bare reports that are many at one cloudlet to their group. Those who seek people each seek another.
func (s *sample) placeBare(afar map[kindAtSite]int) {
	sited := filter(s.items, func(it *item) bool { return it.Site != nil && it.Kind != 0 && !s.kinds.Of(it.Kind).Person() })
	crowds := partition(sited, func(it *item) kindAtSite { return kindAtSite{it.Kind, *it.Site} })
	sortDown(crowds, massOf)
	told := map[geo.Point][]int{}
	for _, items := range crowds {
		told[*items[0].Site] = append(told[*items[0].Site], count(items, func(it *item) bool { return it.loose() && s.isBare(it) }))
	}
	var founded []*group
	for _, items := range crowds {
		bare := filter(items, func(it *item) bool { return s.isBare(it) && (it.loose() || it.pinned || len(it.Phrases) == 0) })
		if reporters, _ := votes(filter(bare, func(it *item) bool { return !it.Guessed })); reporters < manyBare || !slices.ContainsFunc(bare, (*item).loose) {
			continue
		}
		crowd := &siteCrowd{kindAtSite: kindAtSite{items[0].Kind, *items[0].Site}, items: items, bare: bare, marginM: s.sceneM}
		if s.kinds.Of(crowd.kind).Spreads() {
			crowd.marginM = siteErrorM
		}
		crowd.mayHaveFled = afar[crowd.kindAtSite] >= solidPins && heavyPart*afar[crowd.kindAtSite] >= len(bare)
		g, loose := s.talkOf(crowd, talkPercent, s.talkItems(crowd.kind)), filter(bare, (*item).loose)
		isBeside := func(g *group) bool { return g.kind == crowd.kind && g.atSite().site.Distance(crowd.site) < oneSiteM }
		switch i := slices.IndexFunc(founded, isBeside); {
		case g != nil:
			g.addBare(loose)
		case usualBare*len(bare) < len(items)-s.countOtherScenes(crowd), len(bare) < afar[crowd.kindAtSite], isOneKindOfMany(len(loose), told[crowd.site]):
			continue
		case i >= 0:
			founded[i].addBare(loose)
		default:
			g = &group{kind: crowd.kind, candidate: true}
			for _, it := range loose {
				g.addOther(it)
			}
			founded = append(founded, g)
		}
		for _, it := range loose {
			it.bySite = crowd
		}
	}
	s.groups = append(s.groups, founded...)
}

// isOneKindOfMany reports whether a kind with n bare reports fails to stand out, given each kind's at its cloudlet.
func isOneKindOfMany(n int, told []int) bool {
	return len(slices.DeleteFunc(slices.Clone(told), func(other int) bool { return 2*other < n })) >= manyTroubles
}

// toldFromAfar counts the reports at each cloudlet that are of events in other towns. Evacuees tell of those in bare words too.
func toldFromAfar(items []*item) map[kindAtSite]int {
	told := map[kindAtSite]int{}
	for _, it := range items {
		site := cmp.Or(it.asSent, it.Evidence).Site
		if site != nil && !it.loose() && len(it.group.pins) > 0 && it.group.extent().centre.Distance(*site) > catalog.AfarM {
			told[kindAtSite{it.Kind, *site}]++
		}
	}
	return told
}

// talkOf returns the group that fits a crowd's bare reports, or nil. That is one at the cloudlet itself with over a quarter of the
// crowd's placed reports, or else one in its town with so many in a hundred. Unless its kind covers ground, that must have the fewest given.
// One in a next town takes no more than it has there. Reports that a ruling has closed draw none to their event.
func (s *sample) talkOf(crowd *siteCrowd, percent, fewest int) (talk *group) {
	placed := filter(crowd.items, func(it *item) bool {
		return !isBySite(it) && !isClosed(it) && (!it.loose() || !s.facilities.Vague(&it.Features, s.sceneM))
	})
	if s.kinds.Of(crowd.kind).Spreads() {
		fewest = solidPins
	}
	for _, own := range partition(filter(placed, func(it *item) bool { return !it.loose() }), groupOf) {
		switch g, at := own[0].group, own[0].group.whereabouts(); {
		case g.kind != crowd.kind || at == nil:
		case len(g.pins) > 0 && at.Distance(crowd.site) <= s.sceneM && 100*len(own) > (100-talkPercent)*len(placed):
			return g
		case s.ofPeople(crowd.kind): // Those who are trapped or hurt, and give no place, are each at their own.
		case s.isOfAnotherScene(crowd, g):
		case 100*len(own) >= percent*len(placed) && g.size() >= fewest && at.Distance(crowd.site) <= catalog.AfarM &&
			(len(own) >= len(crowd.bare) || g.isInTownAt(crowd.site)):
			talk = g
		}
	}
	return talk
}

// countOtherScenes counts those of a crowd whose events its bare reports are not of.
func (s *sample) countOtherScenes(crowd *siteCrowd) (n int) {
	for _, own := range partition(filter(crowd.items, func(it *item) bool { return !it.loose() && !isBySite(it) }), groupOf) {
		if s.isOfAnotherScene(crowd, own[0].group) {
			n += len(own)
		}
	}
	return n
}

// isOfAnotherScene reports whether a crowd's bare reports are of another fire or the like than g, which goes by a building's name.
// They began when nobody had told of it for half a window, and nobody has named it since.
func (s *sample) isOfAnotherScene(crowd *siteCrowd, g *group) bool {
	members := thin(g.members())
	if s.kinds.Of(g.kind).Spreads() || s.coversGround(g) || 2*count(members, s.isBare) > len(members) || !s.isBuilding(g.top) {
		return false
	}
	return s.fellSilent(g.members(), thin(crowd.bare))
}

// fellSilent reports whether hardly any of some reports came in the half window before most of some later ones began, or since.
func (s *sample) fellSilent(earlier, later []*item) bool {
	began := quantile(later, 100/usualBare, func(it *item) int64 { return int64(it.Value) })
	window := int64(s.rules.Settings.Window)
	return window > 2 && count(earlier, func(it *item) bool { return began-int64(it.Value) <= window/2 }) < 2
}

func isClosed(it *item) bool {
	return slices.ContainsFunc(it.Held, func(h catalog.Held) bool { return h.Closed })
}

// isOtherThanSite reports whether g is at a cloudlet, and other has too few of its kind's reports there to keep the bare ones.
func (s *sample) isOtherThanSite(g, other *group) bool {
	crowd := g.atSite()
	if crowd == nil || other.size() == 0 {
		return false
	}
	// Either may be only an event's share of a group.
	home := other.members()[0].group
	return home != g.others[0].group && home != s.talkOf(crowd, stillTalkPercent, solidPins)
}

// siteKm returns the least NearKm by which e takes some bare reports, or zero if there are none.
func siteKm(e *catalog.Event, bare []*item) (km int64) {
	if e.Home() == nil {
		return 0
	}
	for _, it := range bare {
		for km = max(km, 1); e.Home().Distance(*it.Site) >= 1000*km; {
			km *= 2
		}
	}
	return km
}

// bareOf returns the reports that p's next entry e is to take by their cloudlet alone. An event at a cloudlet keeps its last few.
func (s *sample) bareOf(p *prior, e *catalog.Event) []*item {
	if p.heir != nil {
		return p.heir.bySite()
	}
	return filter(p.items, func(it *item) bool { return s.isBare(it) && e.Home() != nil && *it.Site == *e.Home() })
}
