package step

import (
	"crest/internal/model/ranking"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Most of a ranking's work depends on its scheme, and on no report since the learning cut. A Rank that has time does
// that before it asks for the count, and keeps it in its Outset. journal/the-last-tenth-of-a-second.md has the figures.

// foreknown is what holds under one scheme, whichever the producers are. Whatever it lacks is worked out when it is needed.
type foreknown struct {
	under *tally.Scheme
	// places has the event of each sampled vote, and trail that of each report of the trail.
	places map[sampled]int
	trail  map[*feature.Features]trailPlace
	// portraits follows the scheme's events.
	portraits []*portrait
}

// portrait is how rankings show an event.
type portrait struct {
	ranking.Description
	// touches are the districts in which it has ground.
	touches []int
}

// foreknown returns that of the current scheme.
func (r *run) foreknown() *foreknown {
	known := &r.Outset.known
	if known.under != r.scheme {
		*known = foreknown{under: r.scheme, places: map[sampled]int{}, portraits: make([]*portrait, len(r.scheme.Events))}
	}
	return known
}

// workAhead comes just before the step waits for the cut.
func (r *run) workAhead() {
	if !r.hasTime {
		return
	}
	r.straysOf(r.early)
	if known := r.foreknown(); known.trail == nil {
		places := make(map[*feature.Features]trailPlace, len(r.trail))
		for i, place := range r.trailNow() {
			places[r.trail[i].Features] = place
		}
		known.trail = places
	}
	if r.districts != nil { // Most events may then be shown.
		all := make([]Scored, len(r.quota().Homes))
		for i := range all {
			all[i].Index = i
		}
		r.portraitsOf(all)
	}
}

// portraitsOf returns that of each of some different events.
func (r *run) portraitsOf(events []Scored) []*portrait {
	known, describer := r.foreknown().portraits, r.describer()
	return parallel.Map(events, func(e Scored) *portrait {
		if known[e.Index] == nil {
			p := new(portrait)
			if p.Description, _ = describer.Describe(r.scheme.Events[e.Index].ID); r.districts != nil {
				p.touches = r.touchedBy(p.Description)
			}
			known[e.Index] = p
		}
		return known[e.Index]
	})
}
