package learn

import (
	"slices"
	"strings"

	"crest/internal/step/catalog"
)

// An alias lies over the events that were there before it, and leaves each as it was once it is dropped. Reports do
// not say which of a place's names they used, so an entry notes the names that it has only by an alias (Borrowed).
// One that the alias renames or merges also keeps how it was before (Joined). Dropping the alias needs no
// evidence then: an event may have no reports at that time, or only those of the other name.

// noteBorrowed notes the names that the rules have newly made one with e's title.
func (d *draft) noteBorrowed(e *catalog.Event) {
	own := partsOf(e.Joined, e)[0]
	title := titleName(&own)
	if title == nil {
		return
	}
	for _, reading := range d.namesIn(title.Text) {
		for _, place := range catalog.GazetteerOf(d.words).Named(reading.Text) {
			for _, name := range append([]string{place.Name}, place.Aliases...) {
				if !wentBy(&own, name) && !slices.Contains(e.Borrowed, name) {
					e.Borrowed = append(slices.Clip(e.Borrowed), name)
				}
			}
			if len(e.Joined) == 0 && slices.Contains(e.Borrowed, place.Name) {
				e.Joined = []catalog.Event{own}
			}
		}
	}
}

// wentBy reports whether e's reports have used a name, or may have.
func wentBy(e *catalog.Event, name string) bool {
	return slices.Contains(e.Aliases, name) || slices.ContainsFunc(e.Names, func(n catalog.Name) bool { return strings.EqualFold(n.Text, name) })
}

// gone returns those of e's borrowed names that the rules no longer read as its title.
func (d *draft) gone(e *catalog.Event) []string {
	return filter(e.Borrowed, func(name string) bool { return !d.readAlike(partsOf(e.Joined, e)[0].Called, name) })
}

// foreignNames returns the names that e has lost with an alias in this step, or is about to.
func (d *draft) foreignNames(s *sample, e *catalog.Event) []catalog.Name {
	gone := slices.Concat(d.lifted[e.ID], d.gone(e))
	names := d.namesIn(gone...)
	for _, key := range s.readings.asWritten(gone) {
		names = append(names, catalog.Name{Key: key})
	}
	return names
}

// layAliases merges the live events that only their names had told apart, now that an alias makes those one.
func (d *draft) layAliases(s *sample, priors []*prior) {
	aliased := filter(priors, func(p *prior) bool { return p.live && d.mayLose(p) && len(p.Borrowed) > 0 })
	sortDown(aliased, func(p *prior) int64 { return massOf(p.counted) })
	for i, winner := range aliased {
		merged := []catalog.ID{d.shown(winner.ID)}
		for _, p := range aliased[i+1:] {
			if !winner.merged && !p.merged && d.onlyNamesDiffer(s, &winner.Event, &p.Event) && !d.ruledApart(winner.ID, p.ID) {
				merged = append(merged, d.shown(p.ID))
				d.merge(winner, p)
				p.heir = nil
				winner.findHeir(s)
			}
		}
		d.announceMerge(merged, winner.ID)
	}
}

// onlyNamesDiffer reports whether two events of one town and trouble have titles that the rules read alike, and one had no place before that.
func (d *draft) onlyNamesDiffer(s *sample, a, b *catalog.Event) bool {
	x, y := partsOf(a.Joined, a)[0], partsOf(b.Joined, b)[0]
	if len(x.Shape) > 0 && len(y.Shape) > 0 || !s.akin(s.kinds.Number(a.Kind), s.kinds.Number(b.Kind)) {
		return false
	}
	return x.Called != y.Called && withinReach(a, b) && d.readAlike(x.Called, y.Called)
}

// withinReach reports whether b may be in a's town.
func withinReach(a, b *catalog.Event) bool {
	return a.Home() == nil || b.Home() == nil || a.Home().Distance(*b.Home()) <= max(2*townM, 1000*a.Reach.Km)
}

// noteJoined has winner remember how it and loser were before this review, if an alias is what makes them one.
func (d *draft) noteJoined(winner *catalog.Event, loser catalog.ID) {
	own, other := d.Find(winner.ID), d.Find(loser)
	if own == nil || other == nil {
		return
	}
	for _, part := range partsOf(other.Joined, other) {
		parts := partsOf(winner.Joined, own)
		a, b := titleName(&parts[0]), titleName(&part)
		known := slices.ContainsFunc(parts, func(e catalog.Event) bool { return e.ID == part.ID })
		if differ := a != nil && b != nil && a.Key != b.Key; differ && !known && d.readAlike(a.Text, b.Text) {
			winner.Joined = append(slices.Clip(parts), part)
		}
	}
}

// partsOf returns e's joined parts, or else e as its only one.
func partsOf(joined []catalog.Event, e *catalog.Event) []catalog.Event {
	if len(joined) > 0 {
		return joined
	}
	return []catalog.Event{asJoined(*e)}
}

// asJoined returns e without what would be out of date when it parts again.
func asJoined(e catalog.Event) catalog.Event {
	e.Aliases = filter(e.Aliases, func(alias string) bool { return !slices.Contains(e.Borrowed, alias) })
	e.Joined, e.Borrowed, e.Took, e.Witnesses, e.Anchors, e.Stale, e.Parting = nil, nil, nil, nil, nil, false, false
	return e
}

// titleName returns the name in e's title, or nil.
func titleName(e *catalog.Event) *catalog.Name {
	if i := slices.IndexFunc(e.Names, func(n catalog.Name) bool { return n.Text != "" && n.Text == e.Called }); i >= 0 {
		return &e.Names[i]
	}
	return nil
}

// readAlike reports whether the rules read two texts as one name.
func (d *draft) readAlike(a, b string) bool {
	names := d.namesIn(a)
	return slices.ContainsFunc(d.namesIn(b), func(n catalog.Name) bool { return hasKey(names, n.Key) })
}

// liftAliases undoes what dropped aliases have done, once every cloudlet that teaches reads without them.
func (d *draft) liftAliases(s *sample) {
	if slices.ContainsFunc(d.in.ReadBy, func(vocabulary string) bool { return vocabulary != "" }) {
		return
	}
	for _, events := range []*[]catalog.Event{&d.Events, &d.Faded} {
		var parts []catalog.Event
		for i := range *events {
			e := &(*events)[i]
			// An event from the register has no parts, so it owes no announcement.
			mayChange := d.fromRegister[e.ID] || !d.growOnly && (e.FadedAt != 0 || !d.unheard(e))
			if mayChange && (len(d.gone(e)) > 0 || d.waitsToPart(e)) {
				parts = append(parts, d.lift(s, e)...)
			}
		}
		*events = append(*events, parts...)
		slices.SortFunc(*events, byID)
	}
}

// waitsToPart reports whether e is joined by an alias that is gone. The evidence is then not to reshape it.
func (d *draft) waitsToPart(e *catalog.Event) bool {
	return slices.ContainsFunc(e.Joined, func(part catalog.Event) bool {
		return part.ID != e.ID && !d.readAlike(e.Joined[0].Called, part.Called)
	})
}

// lift takes from whole the names that it had by a dropped alias, and returns the events that part from it.
// It keeps the names, and the parts, that pins have by now shown to be its own.
func (d *draft) lift(s *sample, whole *catalog.Event) (parts []catalog.Event) {
	joined := partsOf(whole.Joined, whole)
	own, stay := joined[0], joined[:1:1]
	isOwn := func(name string) bool { return s.groupsTogether(d.namesIn(own.Called), d.namesIn(name)) }
	gone := d.gone(whole)
	lost := filter(gone, func(name string) bool { return !isOwn(name) })
	for _, part := range filter(joined[1:], func(part catalog.Event) bool { return d.Heir(part.ID) == whole.ID }) {
		d.redirect(part.ID, whole.ID) // It may have come by way of a part that leaves.
		switch {
		case d.readAlike(own.Called, part.Called):
			stay = append(stay, part)
		case isOwn(part.Called):
		case d.ruledOn(whole.ID):
			lost = append(lost, part.Called)
		default:
			d.undirect(part.ID)
			part.FadedAt, part.LingersUntil = whole.FadedAt, whole.LingersUntil
			d.reread(s, &part)
			parts, lost = append(parts, part), append(lost, part.Called)
			d.announceSplit(whole.ID, part.ID)
		}
	}
	delete(d.fromRegister, whole.ID)
	d.lifted[whole.ID] = lost
	foreign := d.foreignNames(s, &catalog.Event{ID: whole.ID})
	stillRenamed := whole.Called != own.Called && d.readAlike(own.Called, whole.Called)
	if len(whole.Joined) > 0 && len(lost) > 0 && !stillRenamed {
		whole.Names, whole.Called = own.Names, own.Called
		if !d.coversGround(whole) { // No listed name gave it that.
			whole.Shape, whole.Reach, whole.Placers = own.Shape, own.Reach, own.Placers
		}
		if len(parts) > 0 {
			whole.Kind, whole.Also, whole.Main = own.Kind, own.Also, own.Main
		}
	}
	isGone := func(name string) bool { return slices.Contains(gone, name) || slices.Contains(lost, name) }
	whole.Names = filter(whole.Names, func(n catalog.Name) bool { return !hasKey(foreign, n.Key) })
	whole.Borrowed, whole.Aliases = slices.DeleteFunc(slices.Clone(whole.Borrowed), isGone), own.Aliases
	if len(whole.Joined) > 0 {
		whole.Joined = stay
	}
	if len(stay) == 1 && len(whole.Borrowed) == 0 {
		whole.Joined = nil
	}
	d.reread(s, whole)
	return parts
}

// groupsTogether reports whether one group has most of the reports of each of two names.
func (s *sample) groupsTogether(a, b []catalog.Name) bool {
	home := func(name []catalog.Name) *group {
		users := filter(s.items, func(it *item) bool { return !it.loose() && s.calls(it, name) })
		for _, same := range partition(users, groupOf) {
			if 2*len(same) > len(users) {
				return same[0].group
			}
		}
		return nil
	}
	g := home(a)
	return g != nil && g == home(b)
}
