package tally

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/model/geo"
	"crest/internal/step/catalog"
)

const (
	// An excerpt holds any scheme of up to smallScheme events whole.
	smallScheme = 64
	// Of a larger one it has those of the topEvents heaviest that lie within wideM of the site, and the nearEvents next heaviest within nearM.
	topEvents, nearEvents, nearM = 25, 16, 30_000
	// It has the placeholders within wideM, and so the events under a ruling, if there are over fewRuled.
	wideM, fewRuled = 100_000, 64
)

// outline lists a scheme's events for all of its excerpts.
type outline struct {
	// byWeight has the heaviest first.
	byWeight, ruled []outlined
}

type outlined struct {
	index int
	// at is where its shape starts, if it is placed.
	at     geo.Point
	placed bool
}

func (e outlined) concerns(site *geo.Point) bool {
	return !e.placed || site == nil || isWithin(site, e.at, wideM)
}

func (s *Scheme) newOutline() (o outline) {
	isRuled := map[catalog.ID]bool{}
	for _, c := range s.view.Closings {
		isRuled[c.Event] = true
	}
	for _, b := range s.view.Borders {
		isRuled[b.Sides[0].Event], isRuled[b.Sides[1].Event] = true, true
	}
	for i := range s.Events {
		event, e := &s.Events[i], outlined{index: i}
		if e.placed = len(event.Shape) > 0; e.placed {
			e.at = event.Shape[0].Centre
		}
		if o.byWeight = append(o.byWeight, e); isRuled[event.ID] || event.ClosedBy != 0 || len(event.Parts) > 0 {
			o.ruled = append(o.ruled, e)
		}
	}
	slices.SortStableFunc(o.byWeight, func(a, b outlined) int { return cmp.Compare(s.Events[b.index].LogScore, s.Events[a.index].LogScore) })
	return o
}

// around returns the indexes of the events that a site's excerpt has, whatever its votes.
func (o outline) around(site *geo.Point) (events []int) {
	near := 0
	for rank, e := range o.byWeight {
		if rank < topEvents {
			if e.concerns(site) {
				events = append(events, e.index)
			}
		} else if e.placed && isWithin(site, e.at, nearM) {
			if events, near = append(events, e.index), near+1; near == nearEvents {
				break
			}
		}
	}
	for _, e := range o.ruled {
		if len(o.ruled) <= fewRuled || e.concerns(site) {
			events = append(events, e.index)
		}
	}
	return events
}

// Excerpt is the entries of a scheme that has only the events which concern one cloudlet. No hub counts by it.
type Excerpt struct {
	Entries entries.Set
	// has holds the IDs of its events and their parts.
	has map[catalog.ID]bool
}

// Whole returns the scheme as an excerpt.
func (s *Scheme) Whole() Excerpt {
	return Excerpt{s.Entries, idsOf(s.Events)}
}

func idsOf(events []catalog.ViewEvent) map[catalog.ID]bool {
	ids := map[catalog.ID]bool{}
	for i := range events {
		ids[events[i].ID] = true
		for _, part := range events[i].Parts {
			ids[part.ID] = true
		}
	}
	return ids
}

// Excerpt returns the events that a window's votes match, those that commanders have ruled on, and the heaviest.
func (s *Scheme) Excerpt(w *Window) Excerpt {
	if len(s.Events) <= smallScheme {
		return Excerpt{slices.DeleteFunc(slices.Clone(s.Entries), ServesOnlySamples), idsOf(s.Events)}
	}
	view := &catalog.View{}
	for _, index := range s.withMatched(s.Around(w.Site), w) {
		view.Events = append(view.Events, s.Events[index])
	}
	has := idsOf(view.Events)
	view.Placeholders = slices.DeleteFunc(slices.Clone(s.view.Placeholders), func(p geo.Point) bool { return !isWithin(w.Site, p, wideM) })
	view.Closings = slices.DeleteFunc(slices.Clone(s.view.Closings), func(c catalog.Closing) bool { return !has[c.Event] })
	view.Borders = slices.DeleteFunc(slices.Clone(s.view.Borders), func(b catalog.Border) bool { return !has[b.Sides[0].Event] || !has[b.Sides[1].Event] })
	return Excerpt{Entries: entriesOf(view), has: has}
}

// Extend returns an earlier excerpt with the events that a window's votes match and that it lacks. That takes far fewer bytes
// than a new excerpt. It leaves out an event that a ruling has merged, since the excerpt may have a part of that by itself.
func (s *Scheme) Extend(e Excerpt, w *Window) Excerpt {
	news, has := &catalog.View{}, map[catalog.ID]bool{}
	maps.Copy(has, e.has)
	for _, index := range s.withMatched(nil, w) {
		if event := s.Events[index]; !has[event.ID] && len(event.Parts) == 0 {
			news.Events, has[event.ID] = append(news.Events, event), true
		}
	}
	all := slices.Concat(e.Entries, entriesOf(news))
	slices.Sort(all)
	return Excerpt{all, has}
}

// withMatched returns the rising indexes of some events, and of those that a window's votes match.
func (s *Scheme) withMatched(events []int, w *Window) []int {
	for vote := range w.Newest(Final) {
		if event := s.Match(&vote.Features, w.Site); event >= 0 {
			events = append(events, event)
		}
	}
	slices.Sort(events)
	return slices.Compact(events)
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
