package learn

import (
	"slices"

	"crest/internal/model/geo"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// A district's sample draws the reports that match no event far more densely than those of a heavy event. Learning counts
// reports, so that event's few strays would outnumber it: they would take its names, and pass for events.

// levelled returns the evidence with each event's strays thinned to the event's own rate.
func (d *draft) levelled() []Evidence {
	evidence, sceneM := d.in.Evidence, d.in.Rules.Settings.SceneM
	if d.in.Rules.Districts == nil || len(d.in.Heavy) > 0 || !slices.ContainsFunc(evidence, func(e Evidence) bool { return e.Weight > e.Value }) {
		return evidence
	}
	view, kinds := &catalog.View{Placeholders: d.Placeholders}, catalog.NewKinds(d.in.Rules)
	for i := range d.Events {
		view.Events = append(view.Events, d.Events[i].Viewed(kinds))
	}
	m := catalog.NewMatcher(view, d.in.Rules)
	matches := parallel.Map(evidence, func(e Evidence) int { return m.Match(&e.Features, e.Site) })
	rates := make([]uint64, len(d.Events))
	for i, event := range matches {
		if event >= 0 {
			rates[event] = max(rates[event], evidence[i].Weight)
		}
	}
	// A name that recurs is an event's only in its own town.
	type bearer struct {
		rate uint64
		town *geo.Point
	}
	named, placed := map[string][]bearer{}, newGrid[uint64](areaScenes*sceneM)
	for i, e := range d.Events {
		for _, n := range e.Names {
			switch {
			case n.Around:
			case n.Recurs && e.Home() != nil:
				named[n.Key] = append(named[n.Key], bearer{rates[i], e.Home()})
			default:
				named[n.Key] = append(named[n.Key], bearer{rate: rates[i]})
			}
		}
		if len(e.Shape) > 0 && !catalog.CoversGround(e.Shape, sceneM) {
			placed.add(e.Shape[0].Centre, rates[i])
		}
	}
	level := make([]Evidence, 0, len(evidence))
	for i, e := range evidence {
		rate := e.Weight
		if matches[i] < 0 {
			for _, p := range e.Phrases {
				for _, b := range named[p.Names[0]] {
					if b.town == nil || e.isFrom(*b.town) {
						rate = max(rate, b.rate)
					}
				}
			}
			if e.Source == feature.Pin {
				placed.near(e.Place, sceneM, func(own uint64, _ int64) { rate = max(rate, own) })
			}
		}
		if rate < 2*e.Weight || e.Corrects != 0 || e.Corrected {
			level = append(level, e)
		} else if ((e.Seq+e.Reporter)*0x9e3779b97f4a7c15>>32)*rate>>32 < e.Weight {
			e.Weight = rate
			level = append(level, e)
		}
	}
	return level
}

// isFrom reports whether e's pin, or else its cloudlet, lies in the town around a point.
func (e *Evidence) isFrom(town geo.Point) bool {
	if e.Source == feature.Pin {
		return e.Place.Distance(town) <= catalog.AfarM
	}
	return e.Site != nil && e.Site.Distance(town) <= catalog.AfarM
}
