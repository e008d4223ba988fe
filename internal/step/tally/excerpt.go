package tally

import (
	"cmp"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

// An excerpt holds any scheme of up to smallScheme events whole. Of a larger one it has the
// nearEvents heaviest events that start within nearM of the site, and the placeholders within ten times that.
const smallScheme, nearEvents, nearM = 32, 8, 10_000

// Excerpt returns the entries of a scheme that has only the events which concern one cloudlet:
// those that its window's votes match, and the heaviest near it. No ranking counts by it.
func (s *Scheme) Excerpt(w *Window) (set entries.Set) {
	if len(s.Events) <= smallScheme {
		return s.Entries
	}
	wanted := s.heaviestNear(w.Site)
	for vote := range w.Newest(Final) {
		if event := s.Match(&vote.Features, w.Site); event >= 0 {
			wanted = append(wanted, event)
		}
	}
	slices.Sort(wanted)
	view, has := &catalog.View{}, map[catalog.ID]bool{}
	for _, index := range slices.Compact(wanted) {
		event := s.Events[index]
		view.Events, has[event.ID] = append(view.Events, event), true
		for _, part := range event.Parts {
			has[part.ID] = true
		}
	}
	view.Placeholders = slices.DeleteFunc(slices.Clone(s.view.Placeholders), func(p geo.Point) bool { return !isWithin(w.Site, p, 10*nearM) })
	view.Closings = slices.DeleteFunc(slices.Clone(s.view.Closings), func(c catalog.Closing) bool { return !has[c.Event] })
	view.Borders = slices.DeleteFunc(slices.Clone(s.view.Borders), func(b catalog.Border) bool { return !has[b.Sides[0].Event] || !has[b.Sides[1].Event] })
	for _, entry := range view.Entries() {
		set = append(set, catalogEntry+entry)
	}
	return set
}

func (s *Scheme) heaviestNear(site *geo.Point) (near []int) {
	for i := range s.Events {
		if shape := s.Events[i].Shape; len(shape) > 0 && isWithin(site, shape[0].Centre, nearM) {
			near = append(near, i)
		}
	}
	slices.SortStableFunc(near, func(a, b int) int { return cmp.Compare(s.Events[b].LogScore, s.Events[a].LogScore) })
	return near[:min(len(near), nearEvents)]
}

// isWithin looks at the latitude first, which spares most of a wide map the distance.
func isWithin(site *geo.Point, p geo.Point, metres int64) bool {
	const metresPerDegree = 110_000
	if site == nil {
		return false
	}
	north := int64(p.Lat - site.Lat)
	return max(north, -north)*metresPerDegree <= metres*geo.UnitsPerDegree && site.DistanceSquared(p) <= metres*metres
}
