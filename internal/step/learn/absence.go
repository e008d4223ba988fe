package learn

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// maxWitnesses bounds the cloudlets that an event remembers. They stand for the rest.
const maxWitnesses = 12

// noteAbsent records since when each missing cloudlet that witnesses a live event has been missing.
func (d *draft) noteAbsent() {
	var since map[string]int64
	for _, e := range d.Events {
		for id := range e.Witnesses {
			if !d.lacks(id) {
				continue
			}
			if since == nil {
				since = map[string]int64{}
			}
			since[id] = cmp.Or(d.AbsentSince[id], d.in.Epoch)
		}
	}
	d.AbsentSince = since
}

// testimony returns what a witness that once gave an event a score counts for now.
// A missing one's halves every two windows, so that a cloudlet that is gone for
// good does not stop the others from teaching. It never reaches zero.
func (d *draft) testimony(e *catalog.Event, id string, score int64) int64 {
	since, missed := d.AbsentSince[id]
	window := int64(d.in.Rules.Settings.Window)
	// Ground that only a missing cloudlet hears looks dry, however long that has been away.
	if !missed || !d.lacks(id) || window == rules.WindowAll || d.coversGround(e) {
		return score
	}
	return max(score>>(max(d.in.Epoch-since, 0)/(2*window)), 1)
}

func (d *draft) coversGround(e *catalog.Event) bool {
	return catalog.CoversGround(e.Shape, d.in.Rules.Settings.SceneM)
}

// unheard reports whether a quarter of e's testimony is missing, so that the
// evidence cannot show e whole. An earlier release's event has no witnesses.
func (d *draft) unheard(e *catalog.Event) bool {
	var missing, all int64
	for id, score := range e.Witnesses {
		score = d.testimony(e, id, score)
		if all += score; d.lacks(id) {
			missing += score
		}
	}
	return len(d.absent) > 0 && 4*missing >= all
}

// missed reports whether the last review missed one of p's witnesses.
func (d *draft) missed(p *prior) bool {
	for id := range p.Witnesses {
		if _, was := d.wasAbsent[id]; was {
			return true
		}
	}
	return false
}

// producer returns the ID of the cloudlet that sent it.
func (d *draft) producer(it *item) string {
	if it.Producer >= len(d.in.Producers) {
		return ""
	}
	return d.in.Producers[it.Producer]
}

func (d *draft) witness(it *item) string { return catalog.Witness(d.producer(it), it.FormerSite) }

// lacks reports whether a witness's cloudlet is missing.
func (d *draft) lacks(witness string) bool { return d.absent[catalog.CloudletOf(witness)] }

// heard returns each witness's share of items.
func (d *draft) heard(items []*item) map[string]int64 {
	scores := map[string]int64{}
	for _, it := range items {
		scores[d.witness(it)] += it.mass()
	}
	return scores
}

// witnesses returns those of an event that now has items. Only a review forgets
// one, and only one that is there to say nothing.
func (d *draft) witnesses(p *prior, items []*item) map[string]int64 {
	old, scores := p.Witnesses, d.heard(items)
	for id, score := range old {
		if d.growOnly || d.lacks(id) {
			scores[id] = score
		}
	}
	if len(scores) == 0 {
		return old
	}
	if p.unheard && d.coversGround(&p.Event) {
		d.keepMissingShare(scores)
	}
	ids := slices.Sorted(maps.Keys(scores))
	sortDown(ids, func(id string) int64 { return d.testimony(&p.Event, id, scores[id]) })
	for _, id := range ids[min(len(ids), maxWitnesses):] {
		delete(scores, id)
	}
	return scores
}

// keepMissingShare scales down the scores of the witnesses that are heard, until the missing ones have
// over a quarter. What grows elsewhere says nothing of the ground that only those hear.
func (d *draft) keepMissingShare(scores map[string]int64) {
	var missing, heard int64
	for id, score := range scores {
		if d.lacks(id) {
			missing += score
		} else {
			heard += score
		}
	}
	for id, score := range scores {
		if !d.lacks(id) && missing > 0 && heard > 2*missing {
			scores[id] = max(score*2*missing/heard, 1)
		}
	}
}
