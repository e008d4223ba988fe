package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// Join adds to the outcome of a Rank some announcements of where provisional IDs lead. Their
// events count as published from then on, so that no later merge of one goes unannounced.
func Join(state *State, snapshot *Snapshot, changes, joined []ranking.Change) (*State, *Snapshot, []ranking.Change) {
	if len(joined) == 0 {
		return state, snapshot, changes
	}
	next, kept, changes := *state, *snapshot, slices.Clone(changes)
	for _, change := range joined {
		next.LastChange++
		change.Seq, change.Epoch = next.LastChange, snapshot.Epoch
		changes = append(changes, change)
	}
	isNamed := func(id catalog.ID) bool {
		return slices.ContainsFunc(joined, func(c ranking.Change) bool { return slices.Contains(c.To, id.String()) })
	}
	next.Catalog, kept.Catalog = next.Catalog.Publish(isNamed), kept.Catalog.Publish(isNamed)
	return &next, &kept, changes
}
