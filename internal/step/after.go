package step

import (
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// StartAfter returns the state before an operation's first step. It knows no event, and gives out no epoch, ID or announcement that an earlier operation has.
func StartAfter(used ranking.Incarnation) *State {
	state := Start()
	state.Epoch, state.LastChange, state.Catalog.LastID = used.Epoch, used.LastChange, catalog.ID(used.LastID)
	return state
}
