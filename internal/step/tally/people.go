package tally

import (
	"iter"
	"math"

	"crest/internal/step/feature"
)

// LastDevice returns the highest Device that a sample of people has at a stride.
func LastDevice(stride uint64) uint32 { return uint32(math.MaxUint32 / max(stride, 1)) }

// drawPeople yields, for each closed event, each drawn sender's newest vote from before the closing and from after it.
func (w *Window) drawPeople(q Query, stride uint64) iter.Seq[Drawn] {
	type say struct {
		device uint32
		event  int
		closed bool
	}
	return func(yield func(Drawn) bool) {
		seen := map[say]bool{}
		for vote, value := range w.newest(q.At, 0, func(h head, _ uint64) bool { return h.Device() <= LastDevice(stride) }) {
			if vote.Stance != feature.Happening {
				continue
			}
			before := w.Before(vote.Seq)
			placed := q.Unmatched.Place(&vote.Features, w.Site, before)
			said := say{vote.Device(), placed.Event, placed.Closed}
			if !q.Unmatched.matcher.Closed(placed.Event) || seen[said] {
				continue
			}
			seen[said] = true
			if !yield(Drawn{w.keep(vote), value, stride, before}) {
				return
			}
		}
	}
}
