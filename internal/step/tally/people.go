package tally

import (
	"iter"
	"math"

	"crest/internal/step/feature"
)

// LastDevice returns the highest Device that a sample of people has at a stride.
func LastDevice(stride uint64) uint32 { return uint32(math.MaxUint32 / max(stride, 1)) }

// mostSaid keeps one device's flood from thinning a sample of people.
const mostSaid = 8

// drawPeople yields, for each closed event, each drawn sender's newest vote from before the closing and from after it.
// If a later word may have ended the one from after it, the vote before that comes too, up to mostSaid in all.
func (w *Window) drawPeople(q Query, stride uint64) iter.Seq[Drawn] {
	type say struct {
		device uint32
		event  int
		closed bool
	}
	return func(yield func(Drawn) bool) {
		taken, disputers, corrected := map[say]int{}, map[uint32]bool{}, map[said]bool{}
		for vote, value := range w.newest(q.At, 0, func(h head, _ uint64) bool { return h.Device() <= LastDevice(stride) }) {
			mayHaveEnded := disputers[vote.Device()] || corrected[vote.family()]
			if vote.Corrects != 0 {
				corrected[vote.family()] = true
			}
			if vote.Stance == feature.Disputing {
				disputers[vote.Device()] = true
			}
			if vote.Stance != feature.Happening {
				continue
			}
			before := w.Before(vote.Seq)
			placed := q.Unmatched.Place(&vote.Features, w.Site, before)
			key := say{vote.Device(), placed.Event, placed.Closed}
			if !q.Unmatched.matcher.Closed(placed.Event) || taken[key] == mostSaid {
				continue
			}
			if taken[key]++; placed.Closed || !mayHaveEnded {
				taken[key] = mostSaid
			}
			if !yield(Drawn{w.keep(vote), value, stride, before}) {
				return
			}
		}
	}
}
