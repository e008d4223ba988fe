package learn

import (
	"slices"

	"crest/internal/step/catalog"
)

// An alias merges two events whatever their reports say. So dropping it parts them whatever
// reports there are then: one of them may have none, or only those of a missing cloudlet.

// noteJoined has winner remember how it and loser were before this review, if an alias is what makes them one.
func (d *draft) noteJoined(winner *catalog.Event, loser catalog.ID) {
	if own, other := d.Find(winner.ID), d.Find(loser); own != nil && other != nil {
		winner.Joined = d.joinedWith(winner.Joined, own, other)
	}
}

// joinedWith adds to the joined parts of own those of other that an alias makes one with it.
func (d *draft) joinedWith(joined []catalog.Event, own, other *catalog.Event) []catalog.Event {
	for _, part := range partsOf(other.Joined, other) {
		parts := partsOf(joined, own)
		a, b := titleName(&parts[0]), titleName(&part)
		known := slices.ContainsFunc(parts, func(e catalog.Event) bool { return e.ID == part.ID })
		if !known && len(parts) <= mostTaken && a != nil && b != nil && a.Key != b.Key && d.readAlike(a.Text, b.Text) {
			joined = append(slices.Clip(parts), part)
		}
	}
	return joined
}

// noteAliased joins each event whose title has become an alias to the ranked ones of its kind that go by that place's
// name. If those have no reports, nothing is merged, but it takes their name and their next reports all the same.
func (d *draft) noteAliased() {
	byTitle := map[string][]*catalog.Event{}
	var titled []*catalog.Event
	for _, events := range [][]catalog.Event{d.Events, d.Faded} {
		for i := range events {
			if e := &events[i]; e.Published && titleName(e) != nil {
				titled, byTitle[titleName(e).Key] = append(titled, e), append(byTitle[titleName(e).Key], e)
			}
		}
	}
	for _, e := range titled {
		for _, reading := range d.namesIn(e.Called) {
			for _, other := range byTitle[reading.Key] {
				if other.Kind == e.Kind && reading.Key != titleName(e).Key {
					e.Joined, other.Joined = d.joinedWith(e.Joined, e, other), d.joinedWith(other.Joined, other, e)
				}
			}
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
	e.Joined, e.Took, e.Witnesses, e.Aliases, e.Dropped, e.Stale, e.Parting = nil, nil, nil, nil, nil, false, false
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

// partJoined undoes the merges whose alias is gone, once every cloudlet that teaches reads without it.
func (d *draft) partJoined(s *sample) {
	if d.growOnly || slices.ContainsFunc(d.in.ReadBy, func(vocabulary string) bool { return vocabulary != "" }) {
		return
	}
	for _, events := range []*[]catalog.Event{&d.Events, &d.Faded} {
		var parts []catalog.Event
		for i := range *events {
			if e := &(*events)[i]; len(e.Joined) > 0 && (e.FadedAt != 0 || !d.unheard(e)) {
				parts = append(parts, d.leaving(s, e)...)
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

// leaving returns the events that part from whole, which is then as it was before them. It
// stays one with those that a ruling, or by now the evidence, holds it together with.
func (d *draft) leaving(s *sample, whole *catalog.Event) (parts []catalog.Event) {
	own, stay, parted := whole.Joined[0], whole.Joined[:1:1], false
	for _, part := range whole.Joined[1:] {
		if d.Heir(part.ID) == whole.ID {
			d.redirect(part.ID, whole.ID) // It may have come by way of a part that leaves.
		}
	}
	for _, part := range whole.Joined[1:] {
		switch {
		case d.ruledOn(whole.ID):
		case d.readAlike(own.Called, part.Called):
			stay = append(stay, part)
		case s.groupsTogether(*titleName(&own), *titleName(&part)):
		case d.Merged[part.ID] == whole.ID:
			delete(d.Merged, part.ID)
			part.FadedAt, part.LingersUntil = whole.FadedAt, whole.LingersUntil
			parts = append(parts, part)
			d.announceSplit(whole.ID, part.ID)
			fallthrough
		default:
			parted = true
		}
	}
	if parted {
		own.FadedAt, own.LingersUntil, own.Published, own.Took = whole.FadedAt, whole.LingersUntil, whole.Published, whole.Took
		if d.coversGround(whole) {
			own.Shape, own.Reach = whole.Shape, whole.Reach // No listed name gave it that.
		}
		*whole = own
	}
	if whole.Joined = nil; len(stay) > 1 {
		whole.Joined = stay
	}
	return parts
}

// groupsTogether reports whether one group has most of the reports of each of two names.
func (s *sample) groupsTogether(a, b catalog.Name) bool {
	home := func(name catalog.Name) *group {
		users := filter(s.items, func(it *item) bool { return !it.loose() && s.calls(it, []catalog.Name{name}) })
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
