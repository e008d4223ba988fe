package history

import (
	"maps"
	"slices"
)

// recountProvisional recomputes a provisional ranking from the receipts, which outlast a lost log.
func (j *judge) recountProvisional(p Provisional) {
	// Like a past ranking, it need not announce that an event is back.
	e := entry{Ranking: &p.Ranking, step: p.Step, past: true, provisional: true}
	var best comparison
	for i, logs := range combine(p.Step.Producers, func(id string) []*log { return j.logs[id] }) {
		if c := j.compareProvisional(e, logs); i == 0 || c.recomputed && (!best.recomputed || c.fitsBetter(best)) {
			best = c
		}
	}
	if best.recomputed {
		j.verdict.ProvisionalRecounted++
	}
	for _, v := range best.violations {
		j.fail(v.Promise, "at %s, which worked by itself, %s", p.Node, v.Detail)
	}
}

// compareProvisional leaves the events that rulings name to `crest rank`, since only the node knows how far it had carried those out.
func (j *judge) compareProvisional(e entry, logs []*log) (c comparison) {
	rules, totals := effects{muted: j.rulesOf(e).muted, carried: e.step.Carried}, map[int]*total{}
	for i, p := range e.step.Producers {
		if !j.count(rules, totals, p, logs[i], nil) {
			return c
		}
	}
	c.recomputed = true
	ids, scenes := j.ruledOn(e)
	unruled := *e.Ranking
	unruled.Events = nil
	for _, event := range e.Events {
		if i := slices.IndexFunc(j.Lookups, func(r Reading[Lookup]) bool { return r.Value.ID == event.ID }); i >= 0 && j.SceneOf(event) < 0 {
			event.Title = j.Lookups[i].Value.Title // A cloudlet knows the hubs' events at first without their names.
		}
		if !ids[event.ID] && !scenes[j.SceneOf(event)] {
			event.Rank = len(unruled.Events) + 1
			unruled.Events = append(unruled.Events, event)
		}
	}
	maps.DeleteFunc(totals, func(scene int, _ *total) bool { return scenes[scene] })
	j.compareRanked(&c, entry{Ranking: &unruled}, totals, rules)
	// Without lookups, either of two events that tie may be the last: the node may not know the hubs' ID.
	record := *j.Record
	record.Lookups = nil
	(&judge{Record: &record}).compareUnranked(&c, e, totals, rules)
	return c
}

// ruledOn returns the IDs that the rulings before a ranking name, and the scenes at which the hubs have shown those.
func (j *judge) ruledOn(e entry) (ids map[string]bool, scenes map[int]bool) {
	rulings := slices.DeleteFunc(slices.Concat(e.step.Rulings, j.whole.Rulings), func(r Ruling) bool { return r.At.After(e.PublishedAt) })
	ids, scenes = map[string]bool{}, map[int]bool{}
	for _, r := range j.whole.Rankings {
		for _, event := range r.Value.Shown() {
			if slices.ContainsFunc(rulings, func(ruling Ruling) bool { return slices.Contains(ruling.Events, event.ID) }) {
				ids[event.ID], scenes[j.SceneOf(event)] = true, true
			}
		}
	}
	return ids, scenes
}
