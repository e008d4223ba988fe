package step

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/closing"
)

func (r *run) lapsed(o catalog.Order, part catalog.ID) bool {
	return r.State.Closings[o.Seq].Of(part).BackBy(r.Epoch)
}

// withReturns returns a catalog whose closings know which of their parts had returned by an epoch.
func withReturns(c *catalog.Catalog, closings map[uint64]Closing, epoch int64) *catalog.Catalog {
	if len(closings) == 0 {
		return c
	}
	return c.WithClosings(func(o *catalog.Order) {
		course := closings[o.Seq].Course
		o.Lapsed = course.BackBy(epoch)
		o.Returned = slices.DeleteFunc(slices.Sorted(maps.Keys(course.Parts)), func(part catalog.ID) bool { return !course.Of(part).BackBy(epoch) })
	})
}

// nameOffshoots completes the announcements of the closings that Learn has just carried out.
// Each also closes what has been split from its event unseen by its author.
func (r *run) nameOffshoots(changes []ranking.Change) {
	for _, c := range r.fresh {
		i := slices.IndexFunc(changes, func(said ranking.Change) bool {
			return said.Ruling == c.order.Seq && said.Outcome() == ranking.CarriedOut
		})
		for _, id := range c.order.Events {
			if i >= 0 && r.overlay().Shown(id) == id && id != r.overlay().Shown(c.order.Events[0]) {
				changes[i].To = append(changes[i].To, id.String())
			}
		}
	}
}

// announceReturns moves each of closings on by what this ranking shows, and returns the announcements of that.
func (r *run) announceReturns(closings map[uint64]Closing) (changes []ranking.Change) {
	overlay, ranked := r.overlay(), map[catalog.ID]bool{}
	for _, scored := range r.shown {
		ranked[r.scheme.Events[scored.Index].ID] = true
	}
	for _, o := range r.catalog.Orders {
		c, known := closings[o.Seq]
		if !known {
			continue
		}
		parts := slices.DeleteFunc(slices.Clone(overlay.ClosedBy(o)), func(id catalog.ID) bool { return r.catalog.Heir(id) != id })
		for _, part := range parts {
			id := overlay.Shown(part)
			// An event that is merged with a live one is not judged. Nor is a false part that only
			// comes along with a resolved one: it has not been outnumbered, and is out again if they part.
			standing := overlay.Standing(id, r.lapsed)
			stands := slices.ContainsFunc(standing, func(other catalog.Order) bool { return other.Seq == o.Seq })
			if comesAlong := ranked[id] && stands && o.Action == rules.MarkFalse && !markedFalse(standing); comesAlong || standing == nil {
				continue
			}
			var outcome ranking.Outcome
			c.Course, outcome = c.Next(part, parts, closing.Sight{
				Epoch: r.Epoch, Ranked: ranked[id], Complete: len(r.Absent) == 0, Past: !r.current(),
				Repeats: !r.live() && r.From.ranks(id) && r.From.Epoch == r.Epoch,
			})
			isSaid := func(said ranking.Change) bool { return said.Ruling == o.Seq && said.From[0] == id.String() }
			if outcome != ranking.NoOutcome && !slices.ContainsFunc(changes, isSaid) {
				changes = append(changes, ranking.Change{
					Type: ranking.Ruling, Ruling: o.Seq, Action: string(o.Action), By: r.ruling(o.Seq).By, From: []string{id.String()}, Note: outcome.Note(),
				})
			}
		}
		closings[o.Seq] = c
	}
	return changes
}

// ruling returns the one with a Seq, which is empty if the rules lack it.
func (r *run) ruling(seq uint64) rules.Ruling {
	if i, found := slices.BinarySearchFunc(r.Rules.Rulings, seq, func(ruling rules.Ruling, seq uint64) int { return cmp.Compare(ruling.Seq, seq) }); found {
		return r.Rules.Rulings[i]
	}
	return rules.Ruling{}
}
