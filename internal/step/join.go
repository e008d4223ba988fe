package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Join adds to the outcome of a Rank some announcements of where provisional IDs lead, and gives them to the districts that they
// concern. Their events count as published from then on, so that no later merge of one goes unannounced.
// One whose event awaits an announcement waits in the state, for the Join of the ranking that makes it.
func (r *Result) Join(under *rules.Rules, joined []ranking.Change) {
	if joined = slices.Concat(r.State.Joining, joined); len(joined) == 0 {
		return
	}
	r.State, r.Snapshot, r.Districts = new(*r.State), new(*r.Snapshot), slices.Clone(r.Districts)
	// A revision's own catalog may lack an event, or give it another home than the newest does.
	then, now := r.Snapshot.Catalog.Describer(under), r.State.Catalog.Describer(under)
	named := map[catalog.ID]bool{}
	r.State.Joining = nil
	for _, change := range joined {
		id := r.State.Catalog.Overlay().Shown(idsOf(change.To)[0])
		change.From, change.To = []string{change.From[0], id.String()}, []string{id.String()}
		if named[id] = true; r.State.awaitsNewsOf(id) {
			r.State.Joining = append(r.State.Joining, change)
			continue
		}
		r.State.LastChange++
		change.Seq, change.Epoch = r.State.LastChange, r.Snapshot.Epoch
		r.Changes = append(slices.Clip(r.Changes), change)
		homes := []int{then.Home(id), now.Home(id)}
		for d := range r.Districts {
			if slices.Contains(homes, d) {
				r.Districts[d].Changes = append(slices.Clip(r.Districts[d].Changes), change)
			}
		}
	}
	isNamed := func(id catalog.ID) bool { return named[id] }
	r.State.Catalog, r.Snapshot.Catalog = r.State.Catalog.Publish(isNamed), r.Snapshot.Catalog.Publish(isNamed)
}

// awaitsNewsOf reports whether readers have yet to be told of something that changes what an ID means.
func (s *State) awaitsNewsOf(id catalog.ID) bool {
	return slices.ContainsFunc(s.Pending, func(c ranking.Change) bool {
		return c.Type == ranking.Restore || (c.Type == ranking.Merge || c.Type == ranking.Split) && slices.Contains(c.To, id.String())
	})
}

// Joins reports whether a provisional ID has its event, and waits to be announced.
func (s *State) Joins(provisional string) bool {
	return slices.ContainsFunc(s.Joining, func(c ranking.Change) bool { return c.From[0] == provisional })
}
