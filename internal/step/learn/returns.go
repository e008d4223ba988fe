package learn

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Matching is generous, since an event's own reports vary: it takes a related kind, a wrong pin or a strange
// name. After a lull no report links the old event to the new ones, so kind, place and name must all agree.

// refuseStrangers takes from each event in a lull the groups that match it but are another event.
func (d *draft) refuseStrangers(s *sample, priors []*prior) {
	for _, p := range priors {
		if !d.inLull(p) {
			continue
		}
		for _, share := range partition(filter(p.items, func(it *item) bool { return !it.loose() }), groupOf) {
			if !d.agrees(s, p, share[0].group) {
				p.release(share)
			}
		}
	}
}

func (d *draft) agrees(s *sample, p *prior, g *group) bool {
	return s.sameTrouble(&p.Event, g) && !d.liesElsewhere(s, &p.Event, g) && !s.goesByAnotherName(d.Aliased(p.Event), g)
}

// knowAgain replaces each newcomer that is a faded event by that one. A live neighbour has hidden its reports from it.
func (d *draft) knowAgain(s *sample, priors, newcomers []*prior) {
	var hidden []*item
	for _, p := range filter(newcomers, func(p *prior) bool { return p.ID == 0 }) {
		hidden = append(hidden, filter(p.heir.members(), func(it *item) bool { return it.was != nil && it.was.live })...)
	}
	if len(hidden) == 0 {
		return
	}
	faded := filter(priors, func(p *prior) bool {
		return !p.live && !p.merged && !p.returns && p.heir == nil && !s.ruled.Closed(p.ID)
	})
	entries := make([]catalog.Event, len(faded))
	for i, p := range faded {
		entries[i] = d.Aliased(p.Event)
	}
	for i, items := range s.match(entries, hidden) {
		for _, share := range partition(items, groupOf) {
			p, g := faded[i], share[0].group
			at := slices.IndexFunc(newcomers, func(n *prior) bool { return n.ID == 0 && n.heir == g })
			if at >= 0 && p.heir == nil && 2*len(share) > g.size() && d.agrees(s, p, g) {
				p.heir, p.share, newcomers[at] = g, share, p
			}
		}
	}
}

// inLull reports whether all that p matches has come since its last counted report left the window.
func (d *draft) inLull(p *prior) bool {
	if !p.live {
		return !slices.ContainsFunc(p.items, func(it *item) bool { return !d.cameAfterFading(p, it) })
	}
	// In a window of one epoch all reports are new, and a sample may miss an event's last ones.
	known := d.in.Rules.Settings.Window != 1 && d.in.Uncounted != nil && d.mayLose(p)
	return known && !slices.ContainsFunc(p.items, func(it *item) bool { return !it.certain() || !d.in.Uncounted(it.Evidence) })
}

// sameTrouble reports whether a fair part of g tells of e's kind, or g's is a related one that was among e's main kinds.
func (s *sample) sameTrouble(e *catalog.Event, g *group) bool {
	kind, members := s.kinds.Number(e.Kind), thin(g.members())
	if kind == g.kind || s.akin(kind, g.kind) && slices.Contains(e.Main, s.kinds.Of(g.kind).Name) {
		return true
	}
	return fairPart*count(members, func(it *item) bool { return it.Kinds.Has(kind) }) >= len(members)
}

// liesElsewhere reports whether pins put e and g at two places.
func (d *draft) liesElsewhere(s *sample, e *catalog.Event, g *group) bool {
	if len(e.Shape) == 0 || e.Placers < 2 || len(g.pins) < 2 || s.sheltered(g) {
		return false
	}
	listedThere := func(p rules.Place) bool { return p.At == e.Shape[0].Centre }
	near := func(it *item) bool {
		return slices.ContainsFunc(e.Shape, func(d catalog.Disc) bool { return d.Holds(it.Place, 2*s.sceneM) })
	}
	return !slices.ContainsFunc(g.pins, near) && !slices.ContainsFunc(catalog.GazetteerOf(d.words).Named(e.Called), listedThere)
}

// goesByAnotherName reports whether e is called by one building or house, and g by another alone.
func (s *sample) goesByAnotherName(e catalog.Event, g *group) bool {
	title, members := titleName(&e), thin(g.members())
	if title == nil || !s.namesOneScene(title.Key) || catalog.CoversGround(e.Shape, s.sceneM) {
		return false
	}
	if slices.ContainsFunc(members, func(it *item) bool { return s.callsWhole(it, e.Names) }) {
		return false
	}
	spellings := catalog.Spellings{}
	spellings.Add(title.Key)
	return slices.ContainsFunc(tallyNames(members), func(t *tally) bool {
		return 2*t.whole > len(members) && s.namesOneScene(t.name.key) && len(spellings.Near(nil, t.name.key)) == 0
	})
}

// areTwo reports whether the reports that two events have in one group name different buildings, and neither
// their kinds nor their pins say that those are one scene. The last few reports of an event are easily grouped with its neighbour's.
func (s *sample) areTwo(a, b *prior) bool {
	x, y := a.part(s.kinds), b.part(s.kinds)
	unrelated := x.kind != 0 && y.kind != 0 && !s.akin(x.kind, y.kind)
	unplaced := len(x.pins) == 0 || len(y.pins) == 0
	return (unrelated || unplaced) && s.goesByAnotherName(a.Event, y) && s.goesByAnotherName(b.Event, x)
}

func (s *sample) namesOneScene(key string) bool {
	return feature.IsHouse(key) || s.facilities.In(key) && !s.facilities.Broad(key)
}

// callsWhole is calls, for a name that is all of a phrase.
func (s *sample) callsWhole(it *item, names []catalog.Name) bool {
	return slices.ContainsFunc(it.uses, func(u use) bool {
		return u.whole && slices.ContainsFunc(names, func(n catalog.Name) bool { return it.nameOf(n.Key) == u.name })
	})
}

func isPlaced(it *item) bool { return it.Source != feature.Nowhere }
