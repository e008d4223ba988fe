package learn

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// makeGroups gives each neighbourhood the groups of the bundles whose events lie in it, and all their items.
func (k *linker) makeGroups(region []*sample, items []*item, strays []bool) {
	for _, own := range region {
		own.groups, own.items = nil, nil
	}
	for i, b := range k.bundles {
		var g *group
		switch {
		case strays[i]:
		case !b.isChanged:
			g = b.group
		case len(b.venues) > 0 && k.mayGetARow(b):
			g = k.groupOf(b)
		}
		if g != nil {
			own := k.around(g)
			own.groups = append(own.groups, g)
			continue
		}
		for _, st := range b.members {
			st.group, st.drawn, st.isStray = nil, false, strays[i]
		}
	}
	for _, it := range items {
		it.in.items = append(it.in.items, it)
	}
	for _, l := range filter(k.labels, func(l *label) bool { return l.isTalk && k.isNoisy || k.saysWhat(l) }) {
		for _, own := range region {
			switch n := own.byText[l.key]; {
			case n == nil:
			case l.isTown:
				n.town = true
			default:
				n.kindWord, n.class = true, plain
			}
		}
	}
}

// standsAlone reports whether a bundle of one statement may be an event.
func (k *linker) standsAlone(b *bundle) bool {
	it := b.members[0].item
	if !k.isNoisy || it.pinned {
		return b.group != nil || k.isNoisy && !it.drawn && !it.loose()
	}
	return it.Kind != 0 && it.certain()
}

// groupOf returns the group of a bundle, or nil if it has neither a place nor a name.
func (k *linker) groupOf(b *bundle) *group {
	at := &b.venues[0]
	g := &group{candidate: true, pieced: true}
	if was := b.group; was != nil {
		g.kind, g.kinds, g.area, g.district, g.onPointOf, g.pieced = was.kind, was.kinds, was.area, was.district, was.onPointOf, was.pieced || len(was.pins) < solidPins
	}
	showsIt := func(st *statement) bool {
		return st.anchors || st.pinned && st.spot != nil && at.witnesses > 0 && k.isWitness(st, at, b.ground)
	}
	home := at.zone.in
	if i := slices.IndexFunc(b.members, showsIt); i >= 0 {
		home = b.members[i].in
	}
	var leads counts[*name]
	for _, st := range b.members {
		if st.in == home && showsIt(st) {
			st.drawn = false
			g.addPin(st.item)
			continue
		}
		if st.comeTo(at.at); st.in != home {
			home.welcome(st.item)
		}
		if g.addOther(st.item); g.top == nil {
			leads.add(home.leadName(st.item))
		}
	}
	if len(g.pins) < cutPins || g.kind == 0 {
		g.kind = b.kind
	}
	g.top = cmp.Or(g.top, leads.commonest(func(n *name) bool { return n != nil }))
	// The matcher must know of a town that the gazetteer has only elsewhere.
	for _, town := range b.towns.all {
		isListedThere := slices.ContainsFunc(town.key.listed, func(place listing) bool { return !place.isLearned && place.at.Distance(at.at) <= catalog.AfarM })
		if n := home.byText[town.key.key]; n != nil && k.isNoisy && b.witnesses > 0 && 2*town.n > b.towns.total && !isListedThere {
			g.district, n.district = n, true
		}
	}
	if len(g.pins) == 0 && g.top == nil && g.district == nil && (len(b.members) == 1 || k.coarseFixes(g) == nil) {
		return nil
	}
	return g
}

// comeTo has an item read as if it had been sent from around a scene. Of several listed places it means the one there,
// and neither a position nor a cloudlet elsewhere says where its scene is.
func (it *item) comeTo(scene geo.Point) {
	home, isChanged := *it.Evidence, false
	isHere := func(p geo.Point, marginM int32) bool {
		return p.DistanceSquared(scene) <= square(2*townM+int64(marginM))
	}
	for i, phrase := range home.Phrases {
		here := filter(phrase.Namesakes, func(place *feature.Phrase) bool { return isHere(place.At, 0) })
		if len(here) != 1 {
			continue
		}
		home.Phrases, isChanged = slices.Clone(home.Phrases), true
		home.Phrases[i] = here[0]
		for j, u := range it.uses {
			if u.phrase == phrase {
				it.uses[j].phrase = here[0]
			}
		}
	}
	if home.Source != feature.Nowhere && !isHere(home.Place, home.PrecisionM) {
		home.Features, it.pinned, isChanged = home.Unpinned(), false, true
		if !isHere(home.Place, home.PrecisionM) {
			home.Source, home.Place, home.PrecisionM = feature.Nowhere, geo.Point{}, 0
		}
	}
	if home.Site != nil && !isHere(*home.Site, 0) {
		home.Site, isChanged = new(scene), true
	}
	if isChanged {
		it.asSent, it.Evidence = cmp.Or(it.asSent, it.Evidence), new(home)
	}
}

// welcome makes an item of another neighbourhood one of s's.
func (s *sample) welcome(it *item) {
	if it.in, it.localNames, it.lead = s, nil, nil; it.pinned {
		it.unpin()
	}
	old := it.uses
	for _, u := range s.wordedUses(it) {
		if u.name = s.byText[u.key]; u.name == nil {
			u.name = &name{key: u.key, index: len(s.names), class: u.class}
			if i := slices.IndexFunc(old, func(was use) bool { return was.name.key == u.key }); i >= 0 {
				u.name.kindWord, u.name.district = old[i].name.kindWord, old[i].name.district && u.class < landmark
			}
			s.byText[u.key], s.names = u.name, append(s.names, u.name)
		}
		if u.name.add(it, u.mention) {
			it.uses = append(it.uses, u.use)
		}
	}
}

// forgetDeparted takes the items that linking has moved or unpinned out of s's lists.
func (s *sample) forgetDeparted() {
	hasLeft := func(it *item) bool { return it.in != s }
	isNoPin := func(it *item) bool { return it.in != s || !it.pinned }
	s.pins = slices.DeleteFunc(s.pins, isNoPin)
	s.names = slices.DeleteFunc(s.names, func(n *name) bool {
		n.items, n.pins = slices.DeleteFunc(n.items, hasLeft), slices.DeleteFunc(n.pins, isNoPin)
		return len(n.items) == 0
	})
	maps.DeleteFunc(s.byText, func(_ string, n *name) bool { return len(n.items) == 0 })
}
