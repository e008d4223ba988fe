package learn

import (
	"slices"
	"time"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/trail"
)

// Key returns the trail's key of the report, given its producer's ID.
func (e *Evidence) Key(producer string) trail.Key {
	return trail.KeyOf(producer, e.Seq, uint32(e.Reporter))
}

// findCounted notes the event that rankings have counted each item for, before anything changes. That is
// in the trail, or else taken to be its match. The trail's reports that the sample lacks become d.recalled.
func (d *draft) findCounted(s *sample, priors []*prior) {
	reports, overlay := d.in.Trail.Told(slices.Concat(d.in.Told, d.changes)), d.Overlay()
	index, byID := reports.Index(), map[catalog.ID]*prior{}
	for _, p := range priors {
		byID[p.ID] = p
	}
	holder := func(r *trail.Report, it *item) *prior {
		if byID[r.Event] == nil {
			byID[r.Event] = &prior{Event: catalog.Event{ID: r.Event}, merged: true}
		}
		p := byID[r.Event]
		p.Published = true
		switch now := it.was; {
		case now == nil || !now.live:
		case p.merged && overlay.Shown(p.ID) == overlay.Shown(now.ID):
			// The ranking that announces a merge must show it, however small the part is beside the whole.
		case r.Reaches(now.ID) || r.Reaches(overlay.Shown(now.ID)):
			return now
		}
		return p
	}
	d.counted, d.onBoard = make(map[*item]*prior, len(s.items)), make(map[*item]bool, len(s.items))
	d.trailed = map[*item]*trail.Report{}
	note := func(it *item, p *prior, onBoard bool) {
		d.counted[it], d.onBoard[it], p.counted = p, onBoard, append(p.counted, it)
	}

	for _, it := range s.items {
		key := it.Key(d.producer(it))
		if i, known := index[key]; known && !d.isAnother(it, &reports[i]) {
			p := holder(&reports[i], it)
			d.trailed[it] = &reports[i]
			if note(it, p, reports[i].Shown); it.was == nil && !p.merged {
				p.adopt([]*item{it}) // so that it may grow back over them
			}
			delete(index, key)
		} else if p := d.presumedHolder(it); p != nil {
			note(it, p, d.in.Ranked[overlay.Shown(p.ID)] > 0)
		}
	}

	var of []*trail.Report
	closings := d.in.Rules.ClosedAt(d.in.Epoch)
	for i := range reports {
		r := &reports[i]
		if _, unsampled := index[r.Key]; unsampled && r.Features != nil && r.From <= d.in.Epoch {
			recalled := &Evidence{Features: *r.Features, Site: r.Site, Before: FirstSince(closings, d.in.Rules.Settings.End(r.From))}
			if d.in.Held != nil {
				recalled.Held = d.in.Held(recalled)
			}
			d.recalled, of = append(d.recalled, &item{Evidence: recalled}), append(of, r)
		}
	}
	live := filter(priors, func(p *prior) bool { return p.live })
	entries := make([]catalog.Event, len(live))
	for i, p := range live {
		entries[i] = d.Aliased(p.Event)
	}
	for i, items := range s.match(entries, d.recalled) {
		for _, it := range items {
			it.was = live[i]
		}
	}
	for i, it := range d.recalled {
		note(it, holder(of[i], it), of[i].Shown)
		d.trailed[it] = of[i]
	}
}

// isAnother reports whether an item only has the key of a report in the trail. A log that replaces a lost one gives
// the same seqs again, to the same senders or to none. Under one vocabulary, a report's kind, pin and first name stay.
func (d *draft) isAnother(it *item, r *trail.Report) bool {
	was, readsByOthers := r.Features, it.Producer < len(d.in.ReadBy) && d.in.ReadBy[it.Producer] != ""
	if was == nil || readsByOthers {
		return false
	}
	arePinned, areNamed := was.Source == feature.Pin && it.Source == feature.Pin, len(was.Phrases) > 0 && len(it.Phrases) > 0
	return was.Kind != it.Kind || arePinned && was.Place != it.Place || areNamed && was.Phrases[0].Names[0] != it.Phrases[0].Names[0]
}

// FirstSince returns the Seq of the first of some closings that was not made before a time, or zero.
func FirstSince(closings map[uint64]time.Time, since time.Time) (first uint64) {
	for seq, made := range closings {
		if !made.Before(since) && (first == 0 || seq < first) {
			first = seq
		}
	}
	return first
}

// isTold reports whether an announcement already leads t's reports to where they go, as far as the trail
// has them. So it is between the parts of a ruled split, or for a part that has faded, until a ranking has counted those reports.
func (d *draft) isTold(t transfer) bool {
	known := filter(t.items, func(it *item) bool { return d.trailed[it] != nil })
	return len(known) > 0 && !slices.ContainsFunc(known, func(it *item) bool { return !d.trailed[it].Reaches(d.shown(t.to.ID)) })
}

// presumedHolder returns the event that rankings are likely to have counted an item for, or nil.
func (d *draft) presumedHolder(it *item) *prior {
	window := int64(d.in.Rules.Settings.Window)
	if window != 1 && d.in.Uncounted != nil && d.in.Uncounted(it.Evidence) {
		return nil
	}
	p := it.was
	if p == nil || !p.live && d.cameAfterFading(p, it) {
		return it.lostBy
	}
	return p
}

// cameAfterFading reports whether an item is known to have been saved since p faded.
func (d *draft) cameAfterFading(p *prior, it *item) bool {
	window := int64(d.in.Rules.Settings.Window)
	return window != rules.WindowAll && d.in.Epoch-window+int64(it.Value) >= p.FadedAt
}

// sampled reports whether an item is of the sample, and not recalled.
func sampled(it *item) bool { return it.Weight > 0 }
