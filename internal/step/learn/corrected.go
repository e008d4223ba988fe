package learn

import (
	"cmp"
	"slices"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// family is a report with its corrections.
type family struct {
	reporter, first uint64
}

func (e *Evidence) family() family { return family{e.Reporter, cmp.Or(e.Corrects, e.Seq)} }

// liesIn reports whether a shape holds the position that the report gives.
func (e *Evidence) liesIn(shape []catalog.Disc) bool {
	return e.Source != feature.Nowhere && slices.ContainsFunc(shape, func(d catalog.Disc) bool { return d.Holds(e.Place, 0) })
}

// notePlacers counts the senders who give e its shape, so that it outlasts their reports unless as many take it back.
func notePlacers(e *catalog.Event, items []*item) {
	const enough = 16
	placers := map[uint64]bool{}
	for _, it := range items {
		if max(e.Placers, len(placers)) < enough && it.liesIn(e.Shape) {
			placers[it.Reporter] = true
		}
	}
	e.Placers = max(e.Placers, len(placers))
}

// placeTakenBack reports whether e's shape came from reports that their senders have since corrected or withdrawn.
// If all of g has just corrected reports that have left the window, those are taken to have given it.
func (s *sample) placeTakenBack(e *catalog.Event, g *group) bool {
	takers := map[uint64]bool{}
	for own, versions := range s.replaced {
		for _, old := range versions {
			if old.liesIn(e.Shape) && (old.goesBy(e.Names) || slices.ContainsFunc(g.others, func(it *item) bool { return it.family() == own })) {
				takers[own.reporter] = true
			}
		}
	}
	correctsUnseen := func(it *item) bool {
		// One that came after the last learning cut is an epoch old.
		return it.Corrects != 0 && len(s.replaced[it.family()]) == 0 && it.Value+1 >= uint64(s.rules.Settings.Window)
	}
	if count(g.others, correctsUnseen) == g.size() {
		for _, it := range g.others {
			takers[it.Reporter] = true
		}
	}
	return len(takers) >= max(1, e.Placers)
}

func (e *Evidence) goesBy(names []catalog.Name) bool {
	return slices.ContainsFunc(e.Phrases, func(p *feature.Phrase) bool { return hasKey(names, p.Names[0]) })
}

// followCorrections gives an event whose senders have all corrected their reports to another kind
// those corrections, so that it keeps its ID and its rulings. A closed event takes none: they are news.
func (d *draft) followCorrections(s *sample, priors []*prior) {
	emptied := filter(priors, func(p *prior) bool {
		return p.live && len(p.items) == 0 && !s.ruled.Closed(p.ID) && !d.holdsClosed(p.ID)
	})
	corrections := filter(s.items, func(it *item) bool { return it.Corrects != 0 && (it.was == nil || !it.was.live) })
	if len(emptied) == 0 || len(corrections) == 0 {
		return
	}
	var earlier []*item
	correctedBy := map[*item]*item{}
	for _, it := range corrections {
		for _, e := range slices.Backward(s.replaced[it.family()]) {
			old := &item{Evidence: e}
			earlier, correctedBy[old] = append(earlier, old), it
		}
	}
	live := filter(priors, func(p *prior) bool { return p.live })
	entries := make([]catalog.Event, len(live))
	for i, p := range live {
		entries[i] = d.Aliased(p.Event)
	}
	for i, olds := range s.match(entries, earlier) {
		p := live[i]
		for _, old := range olds {
			it := correctedBy[old]
			samePlace := s.calls(it, p.Names) || it.pinned && held(p.Shape, []*item{it}) > 0
			if !slices.Contains(emptied, p) || !samePlace || it.was != nil && it.was.live {
				continue
			}
			if faded := it.was; faded != nil {
				faded.items = filter(faded.items, func(other *item) bool { return other != it })
			}
			p.adopt([]*item{it})
			p.grown, p.Height = true, catalog.Height{}
		}
	}
}
