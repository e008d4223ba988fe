package learn

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// hearRulings announces each new ruling, and brings the orders into line with the
// rulings that it leaves in force.
func (d *draft) hearRulings() {
	d.completeOrders()
	d.retryWaiting()
	d.endRun()
	for i, r := range d.in.Rules.Rulings {
		at, old := slices.BinarySearch(d.Heard, r.Seq)
		if old {
			continue
		}
		if mayReshape(r) {
			d.endRun()
		}
		ended, begun := turnedBy(d.in.Rules.Rulings[:i+1])
		d.Heard = slices.Insert(d.Heard, at, r.Seq)

		cause, index := ranking.Change{Ruling: r.Seq, Action: string(r.Action), By: r.By}, len(d.changes)
		d.changes = append(d.changes, as(ranking.Ruling, cause))
		d.changes[index].From = r.Events
		for _, gone := range ended {
			d.retract(gone.Seq, cause)
			if changesGazetteer(gone) {
				d.in.Reread = true
				d.unlearn(gone)
			}
		}
		for _, come := range begun {
			d.in.Reread = d.in.Reread || changesGazetteer(come)
			d.prepareFor(come, d.in.Rules.Rulings[i+1:], cause)
			if note := d.try(come, cause); note != "" {
				d.changes[index].Note = note
			}
		}
		if mayReshape(r) {
			d.endRun()
		}
	}
	d.endRun()
}

// mayReshape reports whether hearing a ruling may read the evidence, or change how reports match in another way than a closing does.
func mayReshape(r rules.Ruling) bool {
	return !r.Action.ClearsLate() && r.Action != rules.Rename && r.Action != rules.Mute
}

// turnedBy returns the rulings that the last of some takes out of force, and those that it brings into force.
func turnedBy(rulings []rules.Ruling) (ended, begun []rules.Ruling) {
	last := len(rulings) - 1
	if rulings[last].Action != rules.Undo {
		return nil, rulings[last:]
	}
	before, after := (&rules.Rules{Rulings: rulings[:last]}).InForce(), (&rules.Rules{Rulings: rulings}).InForce()
	return missing(before, after), missing(after, before)
}

var errWaiting = errors.New("it waits for a missing cloudlet that reports the event, or for enough reports of both parts")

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

// retryWaiting tries again the rulings that wait for a cloudlet, and announces how each wait ends.
func (d *draft) retryWaiting() {
	waiting := d.Waiting
	d.Waiting = nil
	maps.DeleteFunc(d.Awaited, func(seq uint64, _ catalog.Disc) bool { return !slices.Contains(waiting, seq) })
	for _, r := range d.in.Rules.InForce() {
		if !slices.Contains(waiting, r.Seq) {
			continue
		}
		cause := ranking.Change{Ruling: r.Seq, Action: string(r.Action), By: r.By}
		index := len(d.changes)
		if note := d.try(r, cause); !slices.Contains(d.Waiting, r.Seq) {
			cause.From, cause.Note = r.Events, note
			d.changes = slices.Insert(d.changes, index, as(ranking.Ruling, cause))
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
	// An alias looks for its namesakes again.
	if r.Action != rules.AddAlias && d.restore(r.Seq, cause) {
		return nil
	}
	// A merge of what another merge has joined must hold when that one is undone.
	ids := d.shownAll(named)
	if r.Action == rules.Merge && len(named) < 2 || r.Action == rules.KeepApart && len(ids) < 2 {
		return fmt.Errorf("these are one event already, %v: to part it, rule a split", ids[0])
	}
	d.Undone = filter(d.Undone, func(o catalog.Order) bool { return o.Seq != r.Seq })
	o := catalog.Order{Seq: r.Seq, Action: r.Action, Events: ids}
	switch r.Action {
	case rules.Merge:
		o.Events = d.heaviestFirst(named)
		d.announceJoin(o, cause)
	case rules.Resolve, rules.MarkFalse:
		d.close(r, cause)
		return nil
	case rules.Split:
		if o.Events, err = d.split(ids[0], r); err != nil {
			return err
		}
		d.announce(as(ranking.Split, cause), ids, o.Events)
	case rules.Rename:
		o.Events, o.Title = named, r.Name
	case rules.AddAlias:
		if o.Names = d.namesIn(r.Aliases...); len(o.Names) == 0 {
			return errors.New("the aliases hold no word that could be a name")
		}
		d.mergeNamesakes(o, cause)
	}
	d.enact(d.completed(o, r))
	return nil
}

// heaviestFirst returns the events of a merge with the survivor first: the heaviest, and rather an
// open one than a closed one. The order keeps the events as the commander named them, so
// that it means the same when an earlier merge is undone.
func (d *draft) heaviestFirst(named []catalog.ID) []catalog.ID {
	scores, overlay := map[catalog.ID]int64{}, d.Overlay()
	if slices.ContainsFunc(named, func(id catalog.ID) bool { return d.in.Ranked[overlay.Shown(id)] > 0 }) {
		for id, score := range d.in.Ranked {
			scores[id] = int64(score)
		}
	} else {
		s, matches := d.matchAfresh()
		for i, e := range d.Events {
			_, mass := votes(matches[i])
			scores[overlay.Shown(e.ID)] += mass * int64(s.kinds.Of(s.kinds.Number(e.Kind)).Weight)
		}
	}
	kinds := catalog.NewKinds(d.in.Rules)
	for _, e := range d.Events {
		for witness, mass := range e.Witnesses {
			if _, wasAbsent := d.wasAbsent[witness]; wasAbsent { // so the latest ranking lacks its share
				scores[overlay.Shown(e.ID)] += mass * int64(kinds.Of(kinds.Number(e.Kind)).Weight)
			}
		}
	}
	sortDown(named, func(id catalog.ID) int64 {
		if overlay.Closed(id) {
			return -1
		}
		return scores[overlay.Shown(id)]
	})
	return named
}

// matchAfresh returns the evidence without groups, and the items of each live event.
func (d *draft) matchAfresh() (*sample, [][]*item) {
	s, entries := newSample(d.in), make([]catalog.Event, len(d.Events))
	for i, e := range d.Events {
		entries[i] = d.Aliased(e)
	}
	s.ruled = d.Overlay()
	return s, s.match(entries, s.items)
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
		near := withinReach(named, &e)
		called := slices.ContainsFunc(e.Names, func(n catalog.Name) bool { return hasKey(alias.Names, n.Key) })
		if len(e.Shape) == 0 && called && akin && near && e.ID != named.ID && d.shown(e.ID) == e.ID && !d.ruledApart(named.ID, e.ID) {
			ids = append(ids, e.ID)
		}
	}
	if len(ids) > 1 {
		merge := catalog.Order{Seq: alias.Seq, Action: rules.Merge, Events: ids}
		d.announceJoin(merge, cause)
		d.enact(d.completed(merge, rules.Ruling{}))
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
		id = d.Heir(id)
		d.fetch(id)
		if delete(d.fromRegister, id); d.Find(id) == nil {
			return nil, fmt.Errorf("there is no event %s, or it was never ranked and faded too long ago", text)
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

func (d *draft) shownAll(ids []catalog.ID) (shown []catalog.ID) {
	for _, id := range ids {
		if id = d.shown(id); !slices.Contains(shown, id) {
			shown = append(shown, id)
		}
	}
	return shown
}
