package learn

import (
	"iter"
	"maps"
	"slices"

	"crest/internal/step/catalog"
)

// A catalog holds the last maxFaded faded events and maxMerged redirects, beside those that rulings and aliases hold.
const maxFaded, maxMerged = 512, 512

// recall puts among the faded events those of the register that some group may be the return of.
func (d *draft) recall(s *sample) {
	if d.Register == nil {
		return
	}
	askers := map[catalog.ID][]*group{}
	for _, g := range s.groups {
		for _, found := range d.searchesFor(s, g) {
			for id := range found {
				askers[id] = append(askers[id], g)
			}
		}
	}
	d.fetch(filter(slices.Sorted(maps.Keys(askers)), func(id catalog.ID) bool {
		e := d.Register.Find(id).Event
		if e == nil {
			return false
		}
		kind, kinds := s.kinds.Number(e.Kind), s.kinds.Set(e)
		return slices.ContainsFunc(askers[id], func(g *group) bool { return kind == 0 || s.akin(kind, g.kind) || kinds.Has(g.kind) })
	})...)
}

// searchesFor asks the register by g's place, and by each way to write its commonest names.
func (d *draft) searchesFor(s *sample, g *group) (searches []iter.Seq[catalog.ID]) {
	const mostNames = 4
	if placed := filter(g.members(), isPlaced); len(placed) > 0 {
		searches = append(searches, d.Register.At(measure(placed).centre))
	}
	names := tallyNames(thin(g.members()))
	for _, t := range names[:min(len(names), mostNames)] {
		searches = append(searches, d.Register.Named(t.name.key))
		if r := s.readings.byKey[t.name.key]; r != nil {
			for _, written := range append([]string{r.phrase.Text}, r.written[1:]...) {
				searches = append(searches, d.Register.Named(written))
			}
		}
	}
	return searches
}

// fetch puts retired events among the faded ones. Each goes back as it was, unless the step finds a use for it.
func (d *draft) fetch(ids ...catalog.ID) {
	var entries []catalog.Event
	for _, id := range ids {
		if e := d.Lookup(id); e != nil && d.Find(id) == nil {
			entries, d.fromRegister[id] = append(entries, *e), true
		}
	}
	d.Faded = append(d.Faded, entries...)
	slices.SortFunc(d.Faded, byID)
}

// retire moves to the register what the catalog has no room for. An event that was never ranked is forgotten instead.
func (d *draft) retire() {
	ruled := d.ruledIDs()
	d.file(slices.Concat(d.retireFaded(ruled), d.retireMerged(ruled))...)
}

func (d *draft) file(records ...catalog.Record) {
	d.Retired, d.Register = append(d.Retired, records...), d.Register.With(records)
}

// ruledIDs returns the IDs that orders name, undone ones too, and each that those lead to.
// They stay in the catalog, so that a snapshot can be read without the register.
func (d *draft) ruledIDs() map[catalog.ID]bool {
	ruled := map[catalog.ID]bool{}
	for _, o := range slices.Concat(d.Orders, d.Undone) {
		for _, id := range o.Events {
			for ; id != 0; id = d.Merged[id] {
				ruled[id] = true
			}
		}
	}
	return ruled
}

func (d *draft) retireFaded(ruled map[catalog.ID]bool) (records []catalog.Record) {
	if len(d.Faded) <= maxFaded {
		return nil
	}
	sortDown(d.Faded, func(e catalog.Event) int64 {
		const lingeringFirst = 1 << 40 // a ranking on demand may show such an event, and has no register
		if e.LingersUntil != 0 {
			return e.LingersUntil + lingeringFirst
		}
		return e.FadedAt
	})
	kept := slices.Clone(d.Faded[:maxFaded])
	for _, e := range d.Faded[maxFaded:] {
		switch {
		case ruled[e.ID], len(e.Joined) > 1:
			kept = append(kept, e)
		case d.fromRegister[e.ID]:
		case e.Published:
			e.ForgetWitnesses()
			e.Anchors, e.LingersUntil = nil, 0
			records = append(records, catalog.Record{ID: e.ID, Event: &e})
		}
	}
	d.Faded = kept
	return records
}

func (d *draft) retireMerged(ruled map[catalog.ID]bool) (records []catalog.Record) {
	ids := filter(slices.Sorted(maps.Keys(d.Merged)), func(id catalog.ID) bool { return !ruled[id] })
	for _, id := range ids[:max(len(ids)-maxMerged, 0)] {
		records = append(records, catalog.Record{ID: id, Into: d.Merged[id]})
		delete(d.Merged, id)
	}
	return records
}
