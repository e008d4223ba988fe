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

// Return says how far a closed event, or a part of it, has come back.
type Return struct {
	// ShownIn is the epoch since which partial rankings have had it, or 0. Each judges its return anew.
	ShownIn int64 `json:"shown_in,omitempty"`
	// ReturnedIn is the epoch from which it is back for good, or 0.
	ReturnedIn int64 `json:"returned_in,omitempty"`
}

// by reports whether it had returned by an epoch. Revisions of earlier ones still obey the ruling.
func (r Return) by(epoch int64) bool { return r.ReturnedIn != 0 && r.ReturnedIn <= epoch }

func (c Closing) of(part catalog.ID) Return {
	if own, apart := c.Parts[part]; apart {
		return own
	}
	return c.Return
}

// with returns c with another Return for one of its parts. The ruling lapses as a whole once all of them are back.
func (c Closing) with(part catalog.ID, r Return, parts []catalog.ID) Closing {
	each := map[catalog.ID]Return{}
	for _, id := range parts {
		each[id] = c.of(id)
	}
	each[part] = r
	var whole Return
	switch all := slices.Collect(maps.Values(each)); {
	case len(slices.Compact(slices.Clone(all))) == 1:
		whole = r
	case !slices.ContainsFunc(all, func(r Return) bool { return r.ReturnedIn == 0 }):
		whole = slices.MaxFunc(all, func(a, b Return) int { return cmp.Compare(a.ReturnedIn, b.ReturnedIn) })
	}
	maps.DeleteFunc(each, func(_ catalog.ID, r Return) bool { return r == whole })
	c.Return, c.Parts = whole, each
	return c
}

// HoldsInPart reports whether the ruling still keeps out a part of its event, although another is back.
func (c Closing) HoldsInPart() bool { return c.Return == Return{} && len(c.Parts) > 0 }

// withNewParts has the parts that this step has split off from one that is back be back too.
func (r *run) withNewParts(c Closing) Closing {
	for _, o := range r.catalog.Orders {
		if back, apart := c.Parts[o.Events[0]]; apart && o.Action == rules.Split && o.Epoch == r.Epoch {
			c.Parts = maps.Clone(c.Parts)
			c.Parts[o.Events[1]] = back
		}
	}
	return c
}

func (r *run) lapsed(o catalog.Order, part catalog.ID) bool {
	return r.State.Closings[o.Seq].of(part).by(r.Epoch)
}

// withReturns returns a catalog whose closings know which of their parts had returned by an epoch.
func withReturns(c *catalog.Catalog, closings map[uint64]Closing, epoch int64) *catalog.Catalog {
	if len(closings) == 0 {
		return c
	}
	return c.WithClosings(func(o *catalog.Order) {
		closing := closings[o.Seq]
		o.Lapsed = closing.by(epoch)
		o.Returned = slices.DeleteFunc(slices.Sorted(maps.Keys(closing.Parts)), func(part catalog.ID) bool { return !closing.of(part).by(epoch) })
	})
}

// returning is the judging of returns in one ranking.
type returning struct {
	*run
	overlay  catalog.Overlay
	closings map[uint64]Closing
	changes  []ranking.Change
}

// announceReturns announces the closed events that this ranking brings back, and those that were
// not back for good and that it lacks. It notes them in closings.
func (r *run) announceReturns(closings map[uint64]Closing) []ranking.Change {
	j, ranked := &returning{run: r, overlay: r.catalog.Overlay(), closings: closings}, map[catalog.ID]bool{}
	for _, scored := range r.shown {
		id := r.scheme.Events[scored.Index].ID
		standing := j.overlay.Standing(id, r.lapsed)
		if ranked[id] = true; standing == nil {
			continue
		}
		for _, o := range j.overlay.Closings(id) {
			// A false part that only comes along with a resolved one has not been outnumbered. It is out again if they part.
			stands := slices.ContainsFunc(standing, func(other catalog.Order) bool { return other.Seq == o.Seq })
			if comesAlong := stands && o.Action == rules.MarkFalse && !markedFalse(standing); !comesAlong {
				j.bringBack(o, id)
			}
		}
	}
	// Later rankings have judged a past epoch's trials since, and the rulings may have been undone.
	if r.current() {
		for _, o := range r.catalog.Orders {
			j.endTrials(o, ranked)
		}
	}
	return j.changes
}

// partsOf returns the entries that a closing bears on and that are not merged away. It has none for another order.
func (j *returning) partsOf(o catalog.Order) []catalog.ID {
	if _, known := j.closings[o.Seq]; !known {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(j.overlay.ClosedBy(o)), func(id catalog.ID) bool { return j.catalog.Heir(id) != id })
}

// bringBack notes the return of those parts of a closing that the ranking shows as id.
func (j *returning) bringBack(o catalog.Order, id catalog.ID) {
	// A partial revision that shows what its epoch had shown reopens no trial that a later epoch has ended.
	repeats := !j.live() && len(j.Absent) > 0 && j.From.ranks(id) && j.From.Epoch == j.Epoch
	parts := j.partsOf(o)
	for _, part := range parts {
		back := j.closings[o.Seq].of(part)
		if j.overlay.Shown(part) != id || back.ReturnedIn != 0 || back.ShownIn == 0 && repeats {
			continue
		}
		if back.ShownIn == 0 {
			j.announce(o, id, returnedNote)
		}
		back.ShownIn = min(cmp.Or(back.ShownIn, j.Epoch), j.Epoch)
		if len(j.Absent) == 0 || j.Epoch >= back.ShownIn+provingEpochs {
			back = Return{ReturnedIn: back.ShownIn}
		}
		j.closings[o.Seq] = j.closings[o.Seq].with(part, back, parts)
	}
}

// endTrials closes again those parts of a closing that only partial rankings had brought back, and that this one lacks.
func (j *returning) endTrials(o catalog.Order, ranked map[catalog.ID]bool) {
	parts := j.partsOf(o)
	for _, part := range parts {
		since, id := j.closings[o.Seq].of(part).ShownIn, j.overlay.Shown(part)
		if onTrial := since != 0 && since <= j.Epoch; onTrial && !ranked[id] && j.overlay.Standing(id, j.lapsed) != nil {
			j.announce(o, id, ranking.HoldsAgain)
			j.closings[o.Seq] = j.closings[o.Seq].with(part, Return{}, parts)
		}
	}
}

// announce says each thing once, however many parts the event has.
func (j *returning) announce(o catalog.Order, id catalog.ID, note string) {
	said := func(c ranking.Change) bool { return c.Ruling == o.Seq && c.From[0] == id.String() }
	if !slices.ContainsFunc(j.changes, said) {
		j.changes = append(j.changes, ranking.Change{
			Type: ranking.Ruling, Ruling: o.Seq, Action: string(o.Action), By: j.ruling(o.Seq).By, From: []string{id.String()}, Note: note,
		})
	}
}

// ruling returns the one with a Seq, which is empty if the rules lack it.
func (r *run) ruling(seq uint64) rules.Ruling {
	if i := slices.IndexFunc(r.Rules.Rulings, func(ruling rules.Ruling) bool { return ruling.Seq == seq }); i >= 0 {
		return r.Rules.Rulings[i]
	}
	return rules.Ruling{}
}
