package step

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/step/catalog"
)

// Remembered is what a witness knows of the events of steps that the hubs have lost.
type Remembered struct {
	// Events are those that the surviving catalog lacks, as faded ones. Each gets its ID back if its reports are still there.
	Events []catalog.Event `json:"events,omitempty"`
	// RankedUntil gives the highest epoch that showed each.
	RankedUntil map[catalog.ID]int64 `json:"ranked_until,omitempty"`
	// LastLost is the highest epoch that they ranked.
	LastLost int64 `json:"last_lost,omitempty"`
}

// mostRetired is how many of the register's events a witness keeps, beside the catalog's own.
const mostRetired = 1536

// Ranked returns the events of a state that have been ranked. The state may be nil.
func Ranked(s *State) (r Remembered) {
	if s == nil {
		return r
	}
	for _, e := range s.Catalog.Known(mostRetired) {
		if e.Published {
			e.FadedAt, e.Witnesses, e.Anchors = cmp.Or(e.FadedAt, s.Epoch), nil, nil
			r.Events = append(r.Events, e)
		}
	}
	return r
}

// Beyond returns r without the events that a catalog knows.
func (r Remembered) Beyond(kept *catalog.Catalog) Remembered {
	r.Events = slices.DeleteFunc(slices.Clone(r.Events), func(e catalog.Event) bool { return kept.Lookup(e.ID) != nil || kept.Heir(e.ID) != e.ID })
	return r
}

// Join returns what either remembers.
func (r Remembered) Join(other Remembered) Remembered {
	return Remembered{withEvents(r.Events, other.Events), withEpochs(r.RankedUntil, other.RankedUntil), max(r.LastLost, other.LastLost)}
}

// Remember returns the state of a new incarnation, with what is remembered.
func Remember(reborn *State, r Remembered) *State {
	state, known := *reborn, *reborn.Catalog
	state.Catalog, known.Faded = &known, withEvents(known.Faded, r.Events)
	state.RankedUntil, state.LastLost = withEpochs(state.RankedUntil, r.RankedUntil), max(state.LastLost, r.LastLost)
	return &state
}

func withEvents(events, more []catalog.Event) []catalog.Event {
	all := slices.Concat(events, more)
	slices.SortStableFunc(all, func(a, b catalog.Event) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(all, func(a, b catalog.Event) bool { return a.ID == b.ID })
}

func withEpochs(epochs, more map[catalog.ID]int64) map[catalog.ID]int64 {
	if len(more) == 0 {
		return epochs
	}
	all := maps.Clone(more)
	for id, epoch := range epochs {
		all[id] = max(all[id], epoch)
	}
	return all
}
