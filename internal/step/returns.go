package step

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// A partial ranking may have a closed event only because the earlier reporters or the heavier events are at
// missing cloudlets. So its return is for good only once a complete ranking has it, or provingEpochs of partial ones.
const provingEpochs = 24

const returnedNote = "no longer holds: the event is reported again by new people, so it is ranked again"

// announceReturns announces the closed events that this ranking brings back, and those that were not back for good and that it lacks.
func (r *run) announceReturns(next *State) (changes []ranking.Change) {
	overlay, shown := r.catalog.Overlay(), map[uint64]bool{}
	next.Closings = maps.Clone(next.Closings)
	announce := func(o catalog.Order, id catalog.ID, note string) {
		changes = append(changes, ranking.Change{
			Type: ranking.Ruling, Ruling: o.Seq, Action: string(o.Action), By: r.ruling(o.Seq).By, From: []string{id.String()}, Note: note,
		})
	}
	for _, scored := range r.top.Events {
		id := r.scheme.Events[scored.Index].ID
		if overlay.Standing(id, r.lapsed) == nil {
			continue
		}
		for _, o := range overlay.Closings(id) {
			closing, known := next.Closings[o.Seq]
			if !known || closing.ReturnedIn != 0 {
				continue
			}
			// A partial revision that shows what its epoch had shown reopens no trial that a later epoch has ended.
			repeats := !r.live() && len(r.Absent) > 0 && r.From.ranks(id) && r.From.Epoch == r.Epoch
			if closing.ShownIn == 0 && repeats {
				continue
			}
			if closing.ShownIn == 0 {
				announce(o, id, returnedNote)
			}
			closing.ShownIn = min(cmp.Or(closing.ShownIn, r.Epoch), r.Epoch)
			if len(r.Absent) == 0 || r.Epoch >= closing.ShownIn+provingEpochs {
				closing.ReturnedIn, closing.ShownIn = closing.ShownIn, 0
			}
			next.Closings[o.Seq], shown[o.Seq] = closing, true
		}
	}
	if !r.current() {
		return changes // Later rankings have judged the trials since, and the rulings may have been undone.
	}
	for _, o := range r.catalog.Orders {
		closing := next.Closings[o.Seq]
		if shown[o.Seq] || closing.ShownIn == 0 || closing.ShownIn > r.Epoch {
			continue
		}
		id, _ := r.catalog.Resolve(o.Events[0])
		if slices.ContainsFunc(overlay.Standing(id, r.lapsed), func(standing catalog.Order) bool { return standing.Seq == o.Seq }) {
			announce(o, id, ranking.HoldsAgain)
			closing.ShownIn = 0
			next.Closings[o.Seq] = closing
		}
	}
	return changes
}

// ruling returns the one with a Seq, which is empty if the rules lack it.
func (r *run) ruling(seq uint64) rules.Ruling {
	if i := slices.IndexFunc(r.Rules.Rulings, func(ruling rules.Ruling) bool { return ruling.Seq == seq }); i >= 0 {
		return r.Rules.Rulings[i]
	}
	return rules.Ruling{}
}
