package learn

import (
	"cmp"
	"slices"

	"crest/internal/step/catalog"
)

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
	type family struct {
		reporter, first uint64
	}
	replaced := map[family][]*Evidence{}
	for i := range d.in.Evidence {
		if e := &d.in.Evidence[i]; e.Corrected {
			own := family{e.Reporter, cmp.Or(e.Corrects, e.Seq)}
			replaced[own] = append(replaced[own], e)
		}
	}
	var earlier []*item
	correctedBy := map[*item]*item{}
	for _, it := range corrections {
		for _, e := range slices.Backward(replaced[family{it.Reporter, it.Corrects}]) {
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
			p.grown = true
		}
	}
}
