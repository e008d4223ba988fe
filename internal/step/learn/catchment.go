package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A blank report is counted for an event only if three in four such reports are
// about it. They stay so until it is three in five.
const (
	surePercent  = 75
	doubtPercent = 60
)

// catchment returns how near to e a cloudlet must stand for its blank reports to
// be counted for e, whose group is g. Only an event that is ranked with or without
// them has a catchment, so a guess never decides which events are shown.
//
// The event's named reports show how often its witnesses give no pin. Its nameless
// pins then show how many blank reports it should have. Where there are many more,
// they are of something else, such as the crowd in a shelter.
func (s *sample) catchment(e *catalog.Event, g *group, bar *bar) int64 {
	if g == nil || len(g.pins) < sureItems || bar.last == 0 || g.score < 2*bar.last {
		return 0
	}
	named := func(it *item) bool {
		return !s.facilities.Nameless(&it.Features) || slices.ContainsFunc(it.uses, func(u use) bool { return u.name.owner != nil })
	}
	namedPins := int64(count(g.pins, named))
	namedOthers := int64(count(g.others, func(it *item) bool { return named(it) && it.Source != feature.Pin }))
	kinds := s.kinds.Set(e)
	items := filter(s.items, func(it *item) bool {
		return it.Site != nil && it.Kind != 0 && kinds.Has(it.Kind) &&
			(it.group == g && it.pinned && !named(it) || it.loose() && s.facilities.Blank(&it.Features))
	})
	away := func(it *item) int64 { return min(roundUp(it.Site.Distance(*e.Home())+1), catalog.MaxRadiusM) }
	sortDown(items, func(it *item) int64 { return -away(it) })

	// surplus is positive if the event explains more than percent of the blanks.
	var pins, blanks, best, bestSurplus int64
	surplus := func(percent int64) int64 { return 100*pins*namedOthers - percent*blanks*namedPins }
	holds := false
	for _, ring := range partition(items, away) {
		more := int64(count(ring, isPinned))
		pins, blanks = pins+more, blanks+int64(len(ring))-more
		radius := away(ring[0])
		if radius <= e.CatchmentM {
			holds = surplus(doubtPercent) > 0
		}
		if pins >= cutPins && namedPins >= cutPins && surplus(surePercent) > bestSurplus {
			best, bestSurplus = radius, surplus(surePercent)
		}
	}
	if holds && best <= 2*e.CatchmentM {
		return e.CatchmentM
	}
	return best
}
