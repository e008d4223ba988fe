package step

import (
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// A resolve or mark-false closes the reports that its event had, and the count
// leaves those out. So the event is ranked again as soon as new reporters alone
// would rank it. After mark-false they must also outnumber the earlier ones, for as
// long as those are in the window.

// Closing is what is known of a resolve or mark-false.
type Closing struct {
	// Earlier is how many reporters an event that is marked false had when last ranked. It
	// stands in for those of them whose cloudlets are missing, or whose reports have faded.
	Earlier uint64 `json:"earlier,omitempty"`
	// ReturnedIn is the epoch whose ranking announced the event as ranked again, or 0.
	ReturnedIn int64 `json:"returned_in,omitempty"`
}

// lapsedBy reports whether the event had returned by an epoch. Revisions of earlier ones still obey the ruling.
func (c Closing) lapsedBy(epoch int64) bool { return c.ReturnedIn != 0 && c.ReturnedIn <= epoch }

// closings adds the closing rulings that Learn has just carried out to the state's.
func (r *run) closings() map[uint64]Closing {
	closings := map[uint64]Closing{}
	for _, o := range r.catalog.Orders {
		closing, known := r.State.Closings[o.Seq]
		if !known && o.Action == rules.MarkFalse {
			for id, reporters := range r.State.Reporters {
				if now, _ := r.catalog.Closing(id); now.Seq == o.Seq {
					closing.Earlier += reporters
				}
			}
		}
		if o.Closes() {
			closings[o.Seq] = closing
		}
	}
	return closings
}

// count finds the ranked events.
func (r *run) count(f Forecast) (err error) {
	barred, recent := map[int]bool{}, r.Rules.ClosedAt(r.Epoch)
	for i, e := range r.scheme.Events {
		if _, inWindow := recent[e.ClosedBy]; inWindow && !r.State.Closings[e.ClosedBy].lapsedBy(r.Epoch) && r.ruling(e.ClosedBy).Action == rules.MarkFalse {
			barred[i] = true
		}
	}
	r.top, err = r.source.Top(r.scheme, r.k+len(barred), f)
	ranked := slices.DeleteFunc(slices.Clone(r.top.Events), func(e Scored) bool {
		return barred[e.Index] && e.Reporters <= max(e.Closed, r.State.Closings[r.scheme.Events[e.Index].ClosedBy].Earlier)
	})
	r.top.Events = ranked[:min(r.k, len(ranked))]
	return err
}

// ruling returns the one with a Seq, which is empty if the rules lack it.
func (r *run) ruling(seq uint64) rules.Ruling {
	if i := slices.IndexFunc(r.Rules.Rulings, func(ruling rules.Ruling) bool { return ruling.Seq == seq }); i >= 0 {
		return r.Rules.Rulings[i]
	}
	return rules.Ruling{}
}

// announceReturns announces the closed events that are ranked again for the first time.
func (r *run) announceReturns(next *State) (changes []ranking.Change) {
	for _, scored := range r.top.Events {
		e := r.scheme.Events[scored.Index]
		closing, inForce := next.Closings[e.ClosedBy]
		if !inForce || closing.ReturnedIn != 0 {
			continue
		}
		closing.ReturnedIn = r.Epoch
		next.Closings = maps.Clone(next.Closings)
		next.Closings[e.ClosedBy] = closing
		ruling := r.ruling(e.ClosedBy)
		changes = append(changes, ranking.Change{
			Type: ranking.Ruling, Ruling: e.ClosedBy, Action: string(ruling.Action), By: ruling.By, From: []string{e.ID.String()},
			Note: "no longer holds: the event is reported again by new people, so it is ranked again",
		})
	}
	return changes
}

// reporters returns the next State.Reporters. A partial ranking lowers none.
func (r *run) reporters() map[catalog.ID]uint64 {
	reporters := map[catalog.ID]uint64{}
	for _, e := range r.scheme.Events {
		if before := r.State.Reporters[e.ID]; before > 0 {
			reporters[e.ID] = before
		}
	}
	for _, scored := range r.top.Events {
		if id := r.scheme.Events[scored.Index].ID; len(r.Absent) == 0 || scored.Reporters > reporters[id] {
			reporters[id] = scored.Reporters
		}
	}
	return reporters
}
