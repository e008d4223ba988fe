package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// reread gives e its names as the rules now read them. It keeps the old readings
// too, for the cloudlets that the new words have not reached.
func (d *draft) reread(e *catalog.Event) {
	e.Stale = true
	add := func(names *[]catalog.Name, text string, recurs bool) {
		for _, n := range d.namesIn(text) {
			if !hasKey(e.Names, n.Key) && !hasKey(e.Dropped, n.Key) && len(*names) < 2*maxNames {
				*names = append(slices.Clip(*names), catalog.Name{Key: n.Key, Recurs: recurs})
			}
		}
	}
	for _, alias := range e.Aliases {
		add(&e.Dropped, alias, false)
	}
	for _, n := range e.Names {
		if !hasKey(d.namesIn(cmp.Or(n.Text, n.Key)), n.Key) {
			add(&e.Names, cmp.Or(n.Text, n.Key), n.Recurs)
		}
	}
}

// readyForAnyReader returns e with its names as cloudlets read them with the rules' gazetteer and
// without it. Its evidence may have come from only one sort, and its next reports from the other.
func (d *draft) readyForAnyReader(s *sample, e catalog.Event) catalog.Event {
	gazetteer := catalog.GazetteerOf(d.words)
	for _, known := range e.Names {
		if known.Text == "" {
			continue
		}
		readings := d.namesIn(known.Text)
		for _, key := range s.readings.asWritten(gazetteer.Aliases(known.Text)) {
			readings = append(readings, catalog.Name{Key: key})
		}
		for _, n := range readings {
			if !hasKey(e.Names, n.Key) && len(e.Names) < 2*maxNames {
				e.Names = append(slices.Clip(e.Names), catalog.Name{Key: n.Key, Recurs: known.Recurs})
			}
		}
	}
	return e
}

// followStale finds the reports that events have lost because the rules now read
// them as of another kind or have dropped their alias, or because another event
// grew over them while their cloudlet was missing. They are the event's still.
func (d *draft) followStale(s *sample, priors []*prior) {
	stale := filter(priors, func(p *prior) bool { return p.Stale })
	isBereft := func(p *prior) bool { return !p.unheard && 3*massOf(p.items) < max(d.had(p), 1) }
	follow := func(events []*prior, items []*item, found func(*prior, []*item)) {
		entries := make([]catalog.Event, len(events))
		for i, p := range events {
			entries[i] = d.lenient(s, p, isBereft(p))
		}
		for i, items := range s.match(entries, items) {
			found(events[i], filter(items, func(it *item) bool { return d.mayHaveHad(events[i], it) }))
		}
	}
	// Those that have lost something choose first.
	for _, events := range [][]*prior{filter(stale, func(p *prior) bool { return p.unheard || isBereft(p) }), stale} {
		follow(events, filter(s.items, func(it *item) bool { return it.was == nil && it.lostBy == nil }), func(p *prior, items []*item) {
			d.recover(s, p, items, isBereft(p))
		})
	}
	robbed := func(p *prior) bool {
		lighter := d.missed(p) && !p.unheard && fairPart*(d.had(p)-massOf(p.items)) >= d.had(p)
		return p.live && (lighter || p.Stale && isBereft(p))
	}
	follow(filter(priors, robbed), s.items, func(p *prior, items []*item) {
		if !isBereft(p) {
			items = filter(items, func(it *item) bool { return d.wasAbsent[d.producer(it)] != 0 })
		}
		d.takeBack(p, items)
	})
}

// mayHaveHad reports whether p can have lost an item. It cannot have lost one that came after the
// last ranking, or after it faded. In a window of one epoch all are new, and stand for those that it had.
func (d *draft) mayHaveHad(p *prior, it *item) bool {
	window := int64(d.in.Rules.Settings.Window)
	if window == 1 || d.in.Uncounted == nil {
		return true
	}
	return !d.in.Uncounted(it.Evidence) && (p.live || !d.cameAfterFading(p, it))
}

// had returns the score that the cloudlets now present gave p when it was last reviewed.
func (d *draft) had(p *prior) (score int64) {
	if len(p.Witnesses) == 0 {
		return int64(d.in.Ranked[p.ID])
	}
	for id, share := range p.Witnesses {
		if !d.absent[id] {
			score += share
		}
	}
	return score
}

// lenient returns p with its dropped aliases. It admits any kind, unless that would
// take in strangers: those on a wide ground, or long after p's own reports are gone.
func (d *draft) lenient(s *sample, p *prior, bereft bool) catalog.Event {
	e, window := p.Event, int64(d.in.Rules.Settings.Window)
	e.Names = slices.Concat(e.Names, e.Dropped)
	long := !p.live && window != rules.WindowAll && d.in.Epoch >= p.FadedAt+window
	if p.Stale && (s.kinds.Number(e.Kind) == 0 || !long && (bereft || !s.wideShape(e.Shape))) {
		e.Also = []string{catalog.Other}
		for _, k := range d.in.Rules.Lexicon.Kinds {
			e.Also = append(e.Also, k.Name)
		}
	}
	return e
}

// recover gives p those of its lenient matches that are likely to be its own: all, if it
// has lost nearly all it had, and else those of a cloudlet that has fallen silent on it.
// The rest are its split if they form an event, as are those with a dropped alias.
func (d *draft) recover(s *sample, p *prior, items []*item, bereft bool) {
	left := d.heard(p.items)
	for _, it := range items {
		silent := 3*left[d.producer(it)] < p.Witnesses[d.producer(it)]
		if bereft || !s.calls(it, p.Dropped) && (silent || p.Kind == catalog.Other && s.calls(it, p.Names)) {
			p.adopt([]*item{it})
		} else {
			it.lostBy = p
		}
	}
}

// takeBack gives p, which has lost its reports, those of its lenient matches that another event has
// gained from p's witnesses. An event that had as many from the same cloudlets before is a neighbour.
func (d *draft) takeBack(p *prior, items []*item) {
	for _, same := range partition(items, func(it *item) *prior { return it.was }) {
		other := same[0].was
		if other == nil || other == p {
			continue
		}
		same = filter(same, func(it *item) bool { return len(p.Witnesses) == 0 || p.Witnesses[d.producer(it)] > 0 })
		var gain int64
		now := d.heard(other.items)
		for id, share := range d.heard(same) {
			gain += min(share, now[id]-other.Witnesses[id])
		}
		// Those that suit p best come first: on its ground, or like it without any.
		sortDown(same, func(it *item) int64 {
			if it.pinned && held(p.Shape, []*item{it}) > 0 || !it.pinned && len(p.Shape) == 0 {
				return 1
			}
			return 0
		})
		n := 0
		for left := gain; n < len(same) && left > 0; n++ {
			left -= same[n].mass()
		}
		// A sample may miss a light event by chance.
		if fairPart*gain >= max(d.had(p), 1) && (n >= fewestSampled || same[0].certain()) {
			p.adopt(same[:n])
			other.items = filter(other.items, func(it *item) bool { return it.was == other })
		}
	}
}

// unlearn takes an undone ruling's aliases from the events that go by its place, and
// stops showing the place's name. What the reports bear out is learnt again.
func (d *draft) unlearn(gone rules.Ruling) {
	aliases := d.namesIn(gone.Aliases...)
	isPlace := func(n catalog.Name) bool { return strings.EqualFold(n.Text, gone.Name) }
	for _, events := range [][]catalog.Event{d.Events, d.Faded} {
		for i := range events {
			e := &events[i]
			if strings.EqualFold(e.Called, gone.Name) {
				e.Called = ""
			}
			if !slices.ContainsFunc(e.Names, isPlace) {
				continue
			}
			if len(e.Shape) == 1 && e.Shape[0].RadiusM == d.in.Rules.Settings.SceneM {
				d.misplaced = append(d.misplaced, e.ID)
			}
			e.Names = filter(e.Names, func(n catalog.Name) bool { return !hasKey(aliases, n.Key) })
			for j, n := range e.Names {
				if isPlace(n) {
					e.Names[j].Text = ""
				}
			}
		}
	}
}

// readOtherwise reports whether two groups of unrelated kinds at one spot have no
// cloudlet in common, as when some cloudlets read by newer words than others.
func (s *sample) readOtherwise(a, b *group) bool {
	if s.akin(a.kind, b.kind) || len(a.pins) == 0 || len(b.pins) == 0 || a.extent().centre.Distance(b.extent().centre) > s.sceneM {
		return false
	}
	tells := map[int]bool{}
	for _, it := range a.pins {
		tells[it.Producer] = true
	}
	return !slices.ContainsFunc(b.pins, func(it *item) bool { return tells[it.Producer] })
}
