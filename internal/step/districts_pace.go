package step

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// Districts make the catalog thirty times as large, and each change of it goes down every link. Most changes that
// learning proposes for light events alter no ranking. A step makes those that would, as far as the thinnest
// link allows, and a few of the others. The rest wait for an epoch in which they matter.

const (
	// spareBytes is what a Learn spends on changes that no ranking needs yet.
	spareBytes = 500
	// All changes for districts take at most one part in paceShare of the smallest budget.
	paceShare = 4
	// A new entry is needed if it comes within one part in nearBy of its district's
	// threshold. So is a change that gives such an event, or takes from it, one part in matters.
	nearBy, matters = 4, 12
)

// proposed is a new or changed entry that only a district could rank.
type proposed struct {
	// was is nil for a new one.
	was, now *catalog.Event
	bytes    int64
	needed   bool
	// worth is the change of its score, in 1,024ths of its district's threshold.
	worth uint64
}

// paceLimit returns the most bytes of a catalog's update that districts may take.
func (r *run) paceLimit() int64 {
	limit := int64(math.MaxInt64)
	for _, p := range r.Producers {
		if p.Budget > 0 {
			limit = min(limit, p.Budget/paceShare)
		}
	}
	return limit
}

// pace follows learning, whose catalog the scheme has yet to follow. It takes back the changes that can wait. Those
// that are not needed may take spare bytes, and all of the step's may take limit. An event that is announced goes as it is.
func (r *run) pace(told []ranking.Change, spare, limit int64) error {
	if r.districts == nil {
		return nil
	}
	before, had := r.schemeOf.catalog, map[catalog.ID]uint64{}
	for i, e := range r.scheme.Events {
		had[e.ID] = r.evidence.scores[i]
	}
	if err := r.rebuildScheme(); err != nil {
		return err
	}
	all := r.proposals(before, had, told)
	slices.SortStableFunc(all, func(a, b proposed) int { return cmp.Compare(b.worth, a.worth) })
	waiting := map[catalog.ID]proposed{}
	for _, needed := range []bool{true, false} {
		if !needed {
			limit = min(limit, r.paced+spare)
		}
		for _, p := range all {
			switch {
			case p.needed != needed:
			case r.paced+p.bytes <= limit:
				r.paced += p.bytes
			default:
				waiting[p.now.ID] = p
			}
		}
	}
	r.catalog = without(r.catalog, waiting)
	return r.rebuildScheme()
}

// proposals compares the catalog with an earlier one, under which its events had some scores.
func (r *run) proposals(before *catalog.Catalog, had map[catalog.ID]uint64, told []ranking.Change) (all []proposed) {
	bound := map[string]bool{}
	for _, c := range told {
		for _, id := range slices.Concat(c.From, c.To) {
			bound[id] = true
		}
	}
	for _, o := range r.catalog.Orders {
		for _, id := range o.Events {
			bound[id.String()] = true
		}
	}
	q, kinds, ofRegion, rereads := r.quota(), catalog.NewKinds(r.Rules), r.forecast().Threshold, r.rereads()
	thresholds := q.Thresholds(r.evidence.scores)
	for i, e := range r.scheme.Events {
		p, score := proposed{was: before.Find(e.ID), now: r.catalog.Find(e.ID)}, r.evidence.scores[i]
		most, least := max(score, had[e.ID]), min(score, had[e.ID])
		leavesRegister, wasLive := p.was == nil && e.ID <= before.LastID, p.was != nil && p.was.FadedAt == 0
		if concernsRegion := 3*most >= ofRegion; concernsRegion || bound[e.ID.String()] || leavesRegister || wasLive && (rereads || p.was.Stale) {
			continue
		}
		if p.bytes = updateBytes(p.was, p.now, kinds); p.bytes == 0 {
			continue
		}
		if home := q.Homes[i]; home != catalog.NoHome {
			p.needed = nearBy*most >= (nearBy-1)*thresholds[home] && matters*(most-least) >= max(most, 1) || wasLive && isElsewhere(p.was, p.now)
			p.worth = whole * (most - least) / max(thresholds[home], 1)
		}
		all = append(all, p)
	}
	return all
}

// isElsewhere reports whether a commander would send help of another kind, or to another place.
func isElsewhere(was, now *catalog.Event) bool {
	if was.Kind != now.Kind || len(was.Shape) == 0 || len(now.Shape) == 0 {
		return was.Kind != now.Kind || len(was.Shape) != len(now.Shape)
	}
	return !catalog.Outline(now.Shape).Holds(catalog.Outline(was.Shape).Centre, 0)
}

// updateBytes returns about what it takes to turn one entry into another, once compressed.
func updateBytes(was, now *catalog.Event, kinds *catalog.Kinds) (bytes int64) {
	entriesOf := func(e *catalog.Event) []string {
		if e == nil || e.FadedAt != 0 {
			return nil
		}
		return (&catalog.View{Events: []catalog.ViewEvent{e.Viewed(kinds)}}).Entries()
	}
	held := entriesOf(was)
	for _, entry := range entriesOf(now) {
		if !slices.Contains(held, entry) {
			bytes += int64(len(entry))/2 + 1
		}
	}
	return bytes
}

// without returns a catalog in which some events match reports as they did before.
func without(c *catalog.Catalog, waiting map[catalog.ID]proposed) *catalog.Catalog {
	if len(waiting) == 0 {
		return c
	}
	next := *c
	next.Events, next.Faded = nil, slices.Clone(c.Faded)
	for _, e := range c.Events {
		switch p, waits := waiting[e.ID]; {
		case !waits:
			next.Events = append(next.Events, e)
		case p.was == nil:
		case p.was.FadedAt != 0:
			next.Faded = append(next.Faded, *p.was)
		default:
			kept := *p.was
			kept.Anchors, kept.Witnesses, kept.Parting = e.Anchors, e.Witnesses, e.Parting
			next.Events = append(next.Events, kept)
		}
	}
	slices.SortFunc(next.Faded, func(a, b catalog.Event) int { return cmp.Compare(a.ID, b.ID) })
	return &next
}
