package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// The groups are found without regard to rulings. This file bends them to those, so that
// a ruled event is learnt like any other, from a group of its own.

// regroup applies the aliases and closings to the groups, once each item has its prior.
func (d *draft) regroup(s *sample, priors []*prior) {
	if len(d.Orders) == 0 {
		return
	}
	for _, p := range priors {
		d.gatherAliased(s, p)
		if only := s.ruled.Only(p.ID, s.kinds); only != 0 {
			s.partOtherTrouble(p, func(it *item) bool { return it.was != p && catalog.OfOtherTrouble(&it.Features, only) })
		}
	}
	s.groups = filter(s.groups, func(g *group) bool { return g.size() > 0 })
	s.scoreGroups()
}

// gatherAliased moves the items that use one of p's ruled aliases to the group that has most of its others.
func (d *draft) gatherAliased(s *sample, p *prior) {
	var aliases []catalog.Name
	for _, o := range d.ordersOn(p.ID) {
		aliases = append(aliases, o.Names...)
	}
	if len(aliases) == 0 {
		return
	}
	kind := s.kinds.Number(p.Kind)
	aliased := func(it *item) bool {
		return (it.was == p || it.was == nil && !it.pinned && s.akin(kind, it.Kind)) && s.calls(it, aliases)
	}
	own := partition(filter(p.items, func(it *item) bool { return !it.loose() && (it.pinned || !aliased(it)) }), groupOf)
	if len(own) == 0 {
		return
	}
	sortDown(own, massOf)
	home := own[0][0].group
	for _, some := range partition(filter(s.items, func(it *item) bool { return it.group != home && aliased(it) }), groupOf) {
		from := some[0].group
		for _, it := range some {
			home.addOther(it)
		}
		from.shed()
	}
}

// partOtherTrouble makes a group of the items beside a closed event's that tell of something else.
func (s *sample) partOtherTrouble(p *prior, other func(*item) bool) {
	for _, own := range partition(filter(p.items, func(it *item) bool { return !it.loose() }), groupOf) {
		g := own[0].group
		if items := filter(g.members(), other); len(items) > 0 {
			part := gatherGroup(items)
			part.candidate, s.groups = true, append(s.groups, part)
			g.shed()
		}
	}
}

// shed forgets the members that have gone to other groups. g may be nil.
func (g *group) shed() {
	if g != nil {
		g.refill(filter(g.members(), func(it *item) bool { return it.group == g }), g.area)
	}
}

// refill makes items g's only members. Each that placed its former group places g.
func (g *group) refill(items []*item, ground *area) {
	*g = group{kind: mainKind(items), candidate: g.candidate, score: g.score, bare: g.bare}
	for _, it := range items {
		if it.pinned && !it.drawn {
			g.addPin(it)
		} else {
			g.addOther(it)
		}
	}
	if len(g.pins) > 0 {
		g.area = ground
		g.countKinds()
	}
}

// shareOut divides the first rival's heir among events that a ruling keeps the evidence from merging.
// Each has its own items, and those of the rest that it suits best, so that all go on growing.
func (d *draft) shareOut(s *sample, rivals []*prior) {
	g, names := rivals[0].heir, map[*prior]map[*name]bool{}
	for _, p := range rivals {
		names[p] = map[*name]bool{}
		for _, t := range tallyNames(p.share) {
			names[p][t.name] = true
		}
	}
	shares := map[*prior][]*item{}
	for _, it := range g.members() {
		owner := it.was
		if !slices.Contains(rivals, owner) {
			owner = slices.MinFunc(rivals, func(a, b *prior) int {
				return slices.Compare(s.misfit(it, a, names[a]), s.misfit(it, b, names[b]))
			})
		}
		shares[owner] = append(shares[owner], it)
	}
	ground := g.area
	for i, p := range rivals {
		if p.heir = g; i > 0 {
			p.heir = &group{candidate: true}
		}
		if p.heir.refill(shares[p], nil); s.wide(p.heir) {
			p.heir.area = ground
		}
		s.score(p.heir)
	}
}

// misfit says how badly an item suits p, whose own items use some names. The first number counts most.
func (s *sample) misfit(it *item, p *prior, names map[*name]bool) []int64 {
	var otherKind, closed, away int64
	if it.Kind != 0 && !s.kinds.Set(&p.Event).Has(it.Kind) {
		otherKind = 1
	}
	if s.ruled.Closed(p.ID) {
		closed = 1
	}
	if it.pinned {
		away = 2 * catalog.MaxRadiusM
		for _, disc := range p.Shape {
			away = min(away, disc.Centre.Distance(it.Place)-disc.RadiusM)
		}
	} else if !slices.ContainsFunc(it.uses, func(u use) bool { return names[u.name] }) {
		away = 1
	}
	return []int64{otherKind, closed, away}
}
