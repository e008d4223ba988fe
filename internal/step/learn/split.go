package learn

import (
	"fmt"
	"maps"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// split parts the event id as r says, and returns the IDs of the larger part and
// of the smaller.
func (d *draft) split(id catalog.ID, r rules.Ruling) ([]catalog.ID, error) {
	at := slices.IndexFunc(d.Events, func(e catalog.Event) bool { return e.ID == id })
	if at < 0 {
		return nil, fmt.Errorf("%v has faded, so there are no reports to divide", id)
	}
	if len(d.Overlay().Parts(id)) > 1 {
		return nil, fmt.Errorf("%v was merged by a ruling: undo that instead", id)
	}
	whole := &d.Events[at]
	s, matches := d.matchAfresh()
	members := matches[at]
	inPart := d.chooser(s, members, r)
	part, rest := gatherGroup(filter(members, inPart)), gatherGroup(filter(members, func(it *item) bool { return !inPart(it) }))
	empty := part.size() == 0 || rest.size() == 0
	// With a witness missing, these may be the reports of one part alone, and a place divides any crowd.
	lacksWitness := slices.ContainsFunc(slices.Collect(maps.Keys(whole.Witnesses)), func(id string) bool { return d.lacks(id) && whole.Witnesses[id] > 0 })
	// So may a few that came after those which the commander saw.
	// At one scene so may any number, since its parts would show as two crowds.
	atOneScene := r.Lat != nil && !s.wideShape(whole.Shape) && slices.ContainsFunc(members, isPinned)
	mayBeOnePart := (len(members) < pinsForALateBorder || atOneScene) && d.outwaited(r)
	inDoubt := d.unheard(whole) || (lacksWitness || mayBeOnePart) && (empty || r.Lat != nil)
	if inDoubt && !s.lieApart(part, rest) || d.outwaited(r) && d.lacksGround(r, s, members) {
		if r.Lat != nil && s.wideShape(whole.Shape) {
			d.await(r, whole)
		}
		return nil, errWaiting
	}
	if empty {
		return nil, fmt.Errorf("that place or name does not divide the reports of %v: give one that only some of them have", id)
	}
	// Reports without a pin follow their names, so only matching shows which part is the larger.
	parts := []catalog.Event{s.divided(*whole, rest, part), s.divided(*whole, part, rest)}
	if r.Lat == nil {
		// The ruled name is its part's alone, even if it is no name that learning would keep.
		ruled := d.namesIn(r.Name)
		parts[0].Names = filter(parts[0].Names, func(n catalog.Name) bool { return !hasKey(ruled, n.Key) })
		parts[1].Names = append(parts[1].Names, filter(ruled, func(n catalog.Name) bool { return !hasKey(parts[1].Names, n.Key) })...)
	}
	s.ruled = new(catalog.Catalog).Overlay() // the parts have no IDs of their own yet
	if taken := s.match(parts, members); massOf(taken[1]) > massOf(taken[0]) {
		slices.Reverse(parts)
	}
	// A missing witness may be either part's.
	parts[0].Witnesses, parts[1].Witnesses = whole.Witnesses, whole.Witnesses
	smaller := d.found(parts[1])
	*whole = parts[0]
	d.Events = append(d.Events, smaller)
	return []catalog.ID{id, smaller.ID}, nil
}

// await notes the ground of a wide event whose split begins to wait.
func (d *draft) await(r rules.Ruling, whole *catalog.Event) {
	if _, noted := d.Awaited[r.Seq]; noted {
		return
	}
	if d.Awaited == nil {
		d.Awaited = map[uint64]catalog.Disc{}
	}
	d.Awaited[r.Seq] = catalog.Outline(whole.Shape)
}

// lacksGround reports whether the middle of an event's pins has moved, since its split began to wait, as if one part had gone.
func (d *draft) lacksGround(r rules.Ruling, s *sample, members []*item) bool {
	then, noted := d.Awaited[r.Seq]
	pins := filter(members, isPinned)
	if !noted || len(pins) == 0 {
		return false
	}
	const chanceShare = 8
	movedM := catalog.Outline(s.pave(pins)).Centre.Distance(then.Centre)
	return movedM > max(then.Centre.Distance(geo.FromDegrees(*r.Lat, *r.Lon))/3, then.RadiusM/chanceShare)
}

// pinsForALateBorder is how many reports make it unlikely that all are of one part.
const pinsForALateBorder = 12

// outwaited reports whether half of the window has passed since a ruling was made.
func (d *draft) outwaited(r rules.Ruling) bool {
	window := d.in.Rules.Settings.Window
	return window != rules.WindowAll && 2*(d.in.Epoch-r.FromEpoch) >= int64(window)
}

// lieApart reports whether the pins of two groups are plainly in two places.
func (s *sample) lieApart(a, b *group) bool {
	if len(a.pins) == 0 || len(b.pins) == 0 {
		return false
	}
	x, y := a.extent(), b.extent()
	return x.centre.Distance(y.centre) > max(x.spreadM+y.spreadM, s.sceneM/4)
}

// chooser returns a test for the part that r splits off: the reports with its
// name, or those nearer to its place than to the middle of the rest.
func (d *draft) chooser(s *sample, members []*item, r rules.Ruling) func(*item) bool {
	if r.Lat == nil || r.Lon == nil {
		names := d.namesIn(r.Name)
		return func(it *item) bool {
			return slices.ContainsFunc(names, func(n catalog.Name) bool { return it.has(s.byText[n.Key]) })
		}
	}
	at := geo.FromDegrees(*r.Lat, *r.Lon)
	pins := filter(members, func(it *item) bool { return it.pinned })
	if len(pins) == 0 {
		return func(*item) bool { return false }
	}
	away := func(it *item) int64 { return at.Distance(it.Place) }
	half := quantile(pins, 90, away) / 2
	far := filter(pins, func(it *item) bool { return away(it) >= half })
	middle := measure(far).centre
	return func(it *item) bool { return it.pinned && away(it) < middle.Distance(it.Place) }
}

// divided returns the entry for g, a part of whole. A name goes to each part
// that uses it at least half as often as the other.
func (s *sample) divided(whole catalog.Event, g, other *group) catalog.Event {
	e := s.outline(g)
	if s.wide(g) { // A part of an area is no bell, so one disc would reach far over unreported ground.
		e.Shape = s.pave(g.pins)
	}
	e.ID, e.Founded, e.Published, e.LogScore = whole.ID, whole.Founded, whole.Published, whole.LogScore
	own := filter(tallyNames(g.members()), func(t *tally) bool {
		theirs := count(t.name.items, func(it *item) bool { return it.group == other })
		known := slices.ContainsFunc(whole.Names, func(n catalog.Name) bool { return n.Key == t.name.key })
		return 2*t.count*other.size() >= theirs*g.size() && (known || t.whole > 0 && t.name.class > plain && !t.name.district)
	})
	for _, t := range own[:min(len(own), maxNames)] {
		e.Names = append(e.Names, catalog.Name{Key: t.name.key, Text: t.text()})
	}
	e.Called = s.chooseCalled(&e, own)
	return e
}

// borderOf returns the border between two entries that r holds apart.
func (d *draft) borderOf(r rules.Ruling, a, b *catalog.Event) *catalog.Border {
	border := &catalog.Border{Sides: [2]catalog.Side{{Event: a.ID, Names: keysOf(a.Names, b.Names)}, {Event: b.ID, Names: keysOf(b.Names, a.Names)}}}
	switch ruled := d.namesIn(r.Name); {
	case r.Lat != nil:
		border.By = catalog.ByPlace
	case len(ruled) > 0:
		if !slices.ContainsFunc(ruled, func(n catalog.Name) bool { return hasKey(a.Names, n.Key) }) {
			a, b = b, a
		}
		border.By = catalog.ByName
		border.Sides = [2]catalog.Side{{Event: a.ID, Names: keysOf(ruled, nil)}, {Event: b.ID, Names: keysOf(b.Names, ruled)}}
	}
	if len(a.Shape) > 0 && len(b.Shape) > 0 {
		x, y := catalog.Outline(a.Shape).Centre, catalog.Outline(b.Shape).Centre
		if border.By == catalog.ByPlace || x.Distance(y) > d.in.Rules.Settings.SceneM/4 {
			border.Sides[0].At, border.Sides[1].At = &x, &y
		}
	}
	return border
}

// keysOf returns the keys of the names that are not among except.
func keysOf(names, except []catalog.Name) (keys []string) {
	for _, n := range names {
		if !hasKey(except, n.Key) {
			keys = append(keys, n.Key)
		}
	}
	return keys
}

// rejoin makes one entry of a split's parts.
func (d *draft) rejoin(split catalog.Order) {
	kept, part := d.Find(d.Heir(split.Events[0])), d.Find(d.Heir(split.Events[1]))
	if kept == nil || part == nil || kept == part {
		return
	}
	kept.Absorb(part)
	from, to := part.ID, kept.ID
	d.remove(from)
	d.redirect(from, to)
}

// partAgain gives the smaller part of a split its entry and ID back, unless it has them or has since joined a third event.
func (d *draft) partAgain(split catalog.Order) {
	whole, part := d.Find(d.Heir(split.Events[0])), split.Parts[1]
	heir := d.Heir(part.ID)
	if whole == nil || heir != whole.ID && (heir != part.ID || d.Find(heir) != nil && !d.isFaded(heir)) {
		return
	}
	own := keysOf(part.Names, split.Parts[0].Names)
	whole.Names = filter(whole.Names, func(n catalog.Name) bool { return !slices.Contains(own, n.Key) })
	if rest := groundKept(whole.Shape, split); len(rest) > 0 {
		whole.Shape = rest
	}
	if whole.Called == part.Called {
		whole.Called = split.Parts[0].Called
	}
	d.undirect(part.ID)
	d.remove(part.ID)
	d.Events = append(d.Events, part)
	slices.SortFunc(d.Events, byID)
}

// groundKept returns the shape of the part that keeps a whole's ID: what the split gave it, as far as the
// whole still has that, and what the whole has gained beyond both parts.
func groundKept(whole []catalog.Disc, split catalog.Order) []catalog.Disc {
	on := func(shape []catalog.Disc) func(catalog.Disc) bool {
		return func(disc catalog.Disc) bool {
			return slices.ContainsFunc(shape, func(other catalog.Disc) bool { return other.Holds(disc.Centre, 0) })
		}
	}
	gained := slices.DeleteFunc(slices.Clone(whole), on(slices.Concat(split.Parts[0].Shape, split.Parts[1].Shape)))
	kept := append(filter(split.Parts[0].Shape, on(whole)), gained...)
	return kept[:min(len(kept), maxDiscs)]
}
