package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Join adds to the outcome of a Rank some announcements of where provisional IDs lead, and gives them to the districts that they
// concern. Their events count as published from then on, so that no later merge of one goes unannounced.
func (r *Result) Join(under *rules.Rules, joined []ranking.Change) {
	if len(joined) == 0 {
		return
	}
	r.State, r.Snapshot, r.Districts = new(*r.State), new(*r.Snapshot), slices.Clone(r.Districts)
	// A revision's own catalog may lack an event, or give it another home than the newest does.
	then, now := r.Snapshot.Catalog.Describer(under), r.State.Catalog.Describer(under)
	named := map[catalog.ID]bool{}
	for _, change := range joined {
		r.State.LastChange++
		change.Seq, change.Epoch = r.State.LastChange, r.Snapshot.Epoch
		r.Changes = append(slices.Clip(r.Changes), change)
		homes := map[int]bool{}
		for _, name := range change.To {
			id, _ := catalog.ParseID(name) // One that is no event's has no home.
			named[id], homes[then.Home(id)], homes[now.Home(id)] = true, true, true
		}
		for d := range r.Districts {
			if homes[d] {
				r.Districts[d].Changes = append(slices.Clip(r.Districts[d].Changes), change)
			}
		}
	}
	isNamed := func(id catalog.ID) bool { return named[id] }
	r.State.Catalog, r.Snapshot.Catalog = r.State.Catalog.Publish(isNamed), r.Snapshot.Catalog.Publish(isNamed)
}
