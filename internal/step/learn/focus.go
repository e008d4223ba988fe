package learn

import (
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
)

// After the cut the whole fleet waits for Grow, which then has only a few heavy guards to explain.

const (
	// quickItems is the most evidence that is grouped whole in the time there is.
	quickItems = 3000
	// backgroundItems are enough to show how dense the crowd is.
	backgroundItems = 1000
)

// narrowed returns the evidence that is under in.Heavy or of an event that has any there, and
// a thin sample of the rest. It also returns which of those are under the guards and of no event.
func narrowed(prev *catalog.Catalog, in Input) (evidence []Evidence, news map[*Evidence]bool) {
	heavy, view := map[guard.Key]bool{}, prev.View(in.Rules)
	for _, key := range in.Heavy {
		heavy[key] = true
	}
	matcher := catalog.NewMatcher(view, in.Rules)
	type finding struct {
		event int
		under bool
	}
	all := make([]*Evidence, len(in.Evidence))
	for i := range all {
		all[i] = &in.Evidence[i]
	}
	found := parallel.Map(all, func(e *Evidence) finding {
		var room [64]guard.Key
		return finding{matcher.Place(&e.Features, e.Site, e.Before, e.Held...).Event, slices.ContainsFunc(guard.All(room[:0], &e.Features), func(key guard.Key) bool { return heavy[key] })}
	})
	touched := make([]bool, len(view.Events))
	for _, f := range found {
		if f.under && f.event >= 0 {
			touched[f.event] = true
		}
	}
	var unmatched []int
	stride := len(in.Evidence) / backgroundItems
	for i, e := range in.Evidence {
		switch f := found[i]; {
		case f.under && f.event < 0:
			unmatched = append(unmatched, len(evidence))
		case f.event >= 0 && touched[f.event]:
		case i%stride == 0:
			e.Weight *= uint64(stride)
		default:
			continue
		}
		evidence = append(evidence, e)
	}
	news = make(map[*Evidence]bool, len(unmatched))
	for _, i := range unmatched {
		news[&evidence[i]] = true
	}
	return evidence, news
}

// keepGroupsWith drops the groups that have none of some evidence.
func (s *sample) keepGroupsWith(news map[*Evidence]bool) {
	for _, g := range s.groups {
		if !slices.ContainsFunc(g.members(), func(it *item) bool { return news[it.Evidence] }) {
			g.dissolve()
		}
	}
	s.groups = filter(s.groups, func(g *group) bool { return g.size() > 0 })
}
