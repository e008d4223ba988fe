package learn

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// hearRulings announces each new ruling, and brings the orders into line with the
// rulings that it leaves in force.
func (d *draft) hearRulings() {
	d.retryWaiting()
	var heard rules.Rules
	for _, r := range d.in.Rules.Rulings {
		at, old := slices.BinarySearch(d.Heard, r.Seq)
		if old {
			heard.Rulings = append(heard.Rulings, r)
			continue
		}
		before := heard.InForce()
		heard.Rulings = append(heard.Rulings, r)
		after := heard.InForce()
		d.Heard = slices.Insert(d.Heard, at, r.Seq)

		cause, index := ranking.Change{Ruling: r.Seq, Action: string(r.Action), By: r.By}, len(d.changes)
		d.changes = append(d.changes, as(ranking.Ruling, cause))
		d.changes[index].From = r.Events
		for _, gone := range missing(before, after) {
			d.retract(gone.Seq, cause)
			if changesGazetteer(gone) {
				d.in.Reread = true
				d.unlearn(gone)
			}
		}
		for _, come := range missing(after, before) {
			d.in.Reread = d.in.Reread || changesGazetteer(come)
			if note := d.try(come, cause); note != "" {
				d.changes[index].Note = note
			}
		}
	}
}

var errWaiting = errors.New("it waits for a missing cloudlet that reports the event")

// try carries out a ruling, or else returns why not.
func (d *draft) try(r rules.Ruling, cause ranking.Change) (note string) {
	switch err := d.apply(r, cause); {
	case errors.Is(err, errWaiting):
		d.Waiting = append(d.Waiting, r.Seq)
		return "not carried out yet: " + err.Error()
	case err != nil:
		return "not carried out: " + err.Error()
	}
	return ""
}

// retryWaiting tries again the rulings that wait for a cloudlet, and announces one that fails for good.
func (d *draft) retryWaiting() {
	waiting := d.Waiting
	d.Waiting = nil
	for _, r := range d.in.Rules.InForce() {
		if !slices.Contains(waiting, r.Seq) {
			continue
		}
		cause := ranking.Change{Ruling: r.Seq, Action: string(r.Action), By: r.By}
		if note := d.try(r, cause); note != "" && !slices.Contains(d.Waiting, r.Seq) {
			cause.From, cause.Note = r.Events, note
			d.changes = append(d.changes, as(ranking.Ruling, cause))
		}
	}
}

func changesGazetteer(r rules.Ruling) bool {
	return r.Action == rules.AddPlace || r.Action == rules.AddAlias && len(r.Events) == 0
}

func as(sort ranking.ChangeType, cause ranking.Change) ranking.Change {
	cause.Type = sort
	return cause
}

// missing returns the rulings of a that b lacks.
func missing(a, b []rules.Ruling) []rules.Ruling {
	inB := map[uint64]bool{}
	for _, r := range b {
		inB[r.Seq] = true
	}
	return filter(a, func(r rules.Ruling) bool { return !inB[r.Seq] })
}

// apply carries out a ruling on events. Other rulings act through the rules.
func (d *draft) apply(r rules.Ruling, cause ranking.Change) error {
	if len(r.Events) == 0 || r.Action == rules.Dismiss {
		return nil
	}
	named, err := d.eventsOf(r)
	if err != nil {
		return err
	}
	ids := d.shownAll(named)
	o := catalog.Order{Seq: r.Seq, Action: r.Action, Events: ids, Epoch: d.in.Epoch}
	switch r.Action {
	case rules.Merge, rules.KeepApart:
		if len(ids) < 2 {
			return fmt.Errorf("these are one event already, %v: to part it, rule a split", ids[0])
		}
		if r.Action == rules.Merge {
			o.Events = d.ruleMerge(named, cause)
		}
	case rules.Resolve, rules.MarkFalse:
		o.Events = d.Overlay().Parts(ids[0])
	case rules.Split:
		if o.Events, err = d.split(ids[0], r); err != nil {
			return err
		}
		d.announce(as(ranking.Split, cause), ids, o.Events)
	case rules.Rename:
		o.Title = r.Name
	case rules.AddAlias:
		if o.Names = d.namesIn(r.Aliases...); len(o.Names) == 0 {
			return errors.New("the aliases hold no word that could be a name")
		}
		d.mergeNamesakes(o, cause)
	}
	d.Orders = append(d.Orders, o)
	return nil
}

// ruleMerge announces the merge of events, and returns them with the survivor first:
// the heaviest, and rather an open one than a closed one. The order keeps the events as
// the commander named them, so that it means the same when an earlier merge is undone.
func (d *draft) ruleMerge(named []catalog.ID, cause ranking.Change) []catalog.ID {
	sortDown(named, func(id catalog.ID) int64 {
		score := 2 * int64(d.in.Ranked[d.shown(id)])
		if d.closed(id) {
			return score
		}
		return score + 1
	})
	ids := d.shownAll(named)
	if closed := filter(ids, d.closed); len(closed) > 0 && len(closed) < len(ids) {
		cause.Note = strings.Join(idTexts(closed), " and ") + " had been closed: as part of an open event, its reports count again"
	}
	d.announce(as(ranking.Merge, cause), ids, ids[:1])
	return named
}

func (d *draft) closed(id catalog.ID) bool {
	_, closed := d.Closing(id)
	return closed
}

// holdsClosed reports whether the window may still have reports that a ruling on id closed.
func (d *draft) holdsClosed(id catalog.ID) bool {
	o, closed := d.Closing(id)
	window := int64(d.in.Rules.Settings.Window)
	return closed && (window == rules.WindowAll || d.in.Epoch < o.Epoch+window)
}

// pinned reports whether a ruling needs id to stay live. Once it faded, another
// event could take the reports that the ruling closed, joined or parted.
func (d *draft) pinned(id catalog.ID) bool {
	return slices.ContainsFunc(d.ordersOn(id), func(o catalog.Order) bool {
		return o.Action == rules.Merge || o.Action == rules.Split || o.Action == rules.KeepApart || o.Closes() && d.holdsClosed(id)
	})
}

// keepRuled revives the faded events that rulings need.
func (d *draft) keepRuled() {
	for i, o := range d.Orders {
		d.Orders[i].Epoch = cmp.Or(o.Epoch, d.in.Epoch)
	}
	d.Faded = filter(d.Faded, func(e catalog.Event) bool {
		if !d.pinned(e.ID) {
			return true
		}
		e.FadedAt = 0
		d.Events = append(d.Events, e)
		return false
	})
	slices.SortFunc(d.Events, byID)
}

// inheritClosing keeps closed the reports that part takes from whole.
func (d *draft) inheritClosing(whole, part catalog.ID) {
	closing, closed := d.Closing(whole)
	if !closed || d.closed(part) {
		return
	}
	i := slices.IndexFunc(d.Orders, func(o catalog.Order) bool { return o.Seq == closing.Seq })
	d.Orders[i].Events = append(slices.Clip(closing.Events), part)
}

// mergeNamesakes joins to the event that alias names those of its town and kind
// that have no place and go by the alias. It does so by an order of the same
// ruling, so that an undo parts them again.
func (d *draft) mergeNamesakes(alias catalog.Order, cause ranking.Change) {
	kinds, named := catalog.NewKinds(d.in.Rules), d.Find(alias.Events[0])
	ids := []catalog.ID{named.ID}
	for _, e := range d.Events {
		kind, own := kinds.Number(e.Kind), kinds.Number(named.Kind)
		akin := kind == 0 || kind == own || (kinds.Set(named) | kinds.Related(own)).Has(kind)
		near := e.Home() == nil || named.Home() == nil || named.Home().Distance(*e.Home()) <= max(2*townM, 1000*named.Reach.Km)
		called := slices.ContainsFunc(e.Names, func(n catalog.Name) bool { return hasKey(alias.Names, n.Key) })
		if len(e.Shape) == 0 && called && akin && near && e.ID != named.ID && d.shown(e.ID) == e.ID && !d.ruledApart(named.ID, e.ID) {
			ids = append(ids, e.ID)
		}
	}
	if len(ids) > 1 {
		d.Orders = append(d.Orders, catalog.Order{Seq: alias.Seq, Action: rules.Merge, Events: ids})
		d.announce(as(ranking.Merge, cause), ids, ids[:1])
	}
}

func hasKey(names []catalog.Name, key string) bool {
	return slices.ContainsFunc(names, func(n catalog.Name) bool { return n.Key == key })
}

// eventsOf returns the distinct events that r names, in the order of the IDs that they are shown under.
func (d *draft) eventsOf(r rules.Ruling) ([]catalog.ID, error) {
	var ids []catalog.ID
	for _, text := range r.Events {
		id, err := catalog.ParseID(text)
		if err != nil {
			return nil, err
		}
		if id = d.Heir(id); d.Find(id) == nil {
			return nil, fmt.Errorf("there is no event %s, or it faded too long ago", text)
		}
		ids = append(ids, id)
	}
	slices.SortFunc(ids, func(a, b catalog.ID) int { return cmp.Or(cmp.Compare(d.shown(a), d.shown(b)), cmp.Compare(a, b)) })
	return slices.Compact(ids), nil
}

// namesIn returns the names that a report would yield for each of texts, given as its place.
func (d *draft) namesIn(texts ...string) (names []catalog.Name) {
	for _, text := range texts {
		for _, p := range feature.ExtractorOf(d.words).Extract(&report.Report{Place: text}, nil).Phrases {
			names = append(names, catalog.Name{Key: p.Names[0], Text: p.Text})
		}
	}
	return names
}

// retract removes a ruling's orders, if it has any.
func (d *draft) retract(seq uint64, cause ranking.Change) {
	d.Waiting = filter(d.Waiting, func(waits uint64) bool { return waits != seq })
	ruled := func(o catalog.Order) bool { return o.Seq == seq }
	for i := slices.IndexFunc(d.Orders, ruled); i >= 0; i = slices.IndexFunc(d.Orders, ruled) {
		d.removeOrder(i, cause)
	}
}

// removeOrder removes the order at i, and announces what that changes.
func (d *draft) removeOrder(i int, cause ranking.Change) {
	o, before := d.Orders[i], d.shownAll(d.Orders[i].Events)
	d.Orders = slices.Delete(d.Orders, i, i+1)
	switch after := d.shownAll(o.Events); {
	case o.Action == rules.Merge && len(after) > 1:
		d.announce(as(ranking.Split, cause), before, d.shownAll(slices.Concat(before, after)))
	case o.Action == rules.AddAlias:
		// The event may have learnt the alias from the reports that it brought in.
		e := d.Find(d.Heir(o.Events[0]))
		e.Names = filter(e.Names, func(n catalog.Name) bool { return !hasKey(o.Names, n.Key) })
	case o.Action == rules.Split && len(after) > 1:
		kept, part := d.Heir(o.Events[0]), d.Heir(o.Events[1])
		d.Find(kept).Absorb(d.Find(part))
		isPart := func(e catalog.Event) bool { return e.ID == part }
		d.Events, d.Faded = slices.DeleteFunc(d.Events, isPart), slices.DeleteFunc(d.Faded, isPart)
		d.redirect(part, kept)
		d.announce(as(ranking.Merge, cause), after, []catalog.ID{d.shown(kept)})
	}
}

func (d *draft) shownAll(ids []catalog.ID) (shown []catalog.ID) {
	for _, id := range ids {
		if id = d.shown(id); !slices.Contains(shown, id) {
			shown = append(shown, id)
		}
	}
	return shown
}

// split parts the event id as r says, and returns the IDs of the larger part and
// of the smaller.
func (d *draft) split(id catalog.ID, r rules.Ruling) ([]catalog.ID, error) {
	whole := d.Find(id)
	if whole.FadedAt != 0 {
		return nil, fmt.Errorf("%v has faded, so there are no reports to divide", id)
	}
	if len(d.Overlay().Parts(id)) > 1 {
		return nil, fmt.Errorf("%v was merged by a ruling: undo that instead", id)
	}
	s := newSample(d.in)
	members := s.match(d.Events, s.items)[slices.IndexFunc(d.Events, func(e catalog.Event) bool { return e.ID == id })]
	inPart := d.chooser(s, members, r)
	part, rest := gatherGroup(filter(members, inPart)), gatherGroup(filter(members, func(it *item) bool { return !inPart(it) }))
	empty := part.size() == 0 || rest.size() == 0
	// With a witness missing, these may be the reports of one part alone, and a place divides any crowd.
	lacksWitness := slices.ContainsFunc(d.in.Absent, func(id string) bool { return whole.Witnesses[id] > 0 })
	if (d.unheard(whole) || lacksWitness && (empty || r.Lat != nil)) && !s.lieApart(part, rest) {
		return nil, errWaiting
	}
	if empty {
		return nil, fmt.Errorf("that place or name does not divide the reports of %v: give one that only some of them have", id)
	}
	// Reports without a pin follow their names, so only matching shows which part is the larger.
	parts := []catalog.Event{s.divided(*whole, rest, part), s.divided(*whole, part, rest)}
	if taken := s.match(parts, members); massOf(taken[1]) > massOf(taken[0]) {
		slices.Reverse(parts)
	}
	// A missing witness may be either part's.
	parts[0].Witnesses, parts[1].Witnesses = whole.Witnesses, whole.Witnesses
	smaller := d.found(parts[1])
	*whole = parts[0]
	d.Events = append(d.Events, smaller)
	d.inheritClosing(id, smaller.ID)
	return []catalog.ID{id, smaller.ID}, nil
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

// divided returns the entry for g, a part of whole. Each name goes to the part
// that uses it more.
func (s *sample) divided(whole catalog.Event, g, other *group) catalog.Event {
	e := s.outline(g)
	e.ID, e.Founded, e.Published, e.LogScore = whole.ID, whole.Founded, whole.Published, whole.LogScore
	own := filter(tallyNames(g.members()), func(t *tally) bool {
		theirs := count(t.name.items, func(it *item) bool { return it.group == other })
		known := slices.ContainsFunc(whole.Names, func(n catalog.Name) bool { return n.Key == t.name.key })
		return t.count*other.size() > theirs*g.size() && (known || t.whole > 0 && t.name.class > plain && !t.name.district)
	})
	for _, t := range own[:min(len(own), maxNames)] {
		e.Names = append(e.Names, catalog.Name{Key: t.name.key, Text: t.text()})
	}
	e.Called = s.chooseCalled(&e, own)
	return e
}
