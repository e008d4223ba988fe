package step

import (
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// A resolve or mark-false closes the reports that its event had, and the count leaves those out. The event
// is ranked again as soon as new reporters alone would rank it. After mark-false they must also outnumber
// the earlier ones, for as long as the window has a report of those, closed or repeated.

// Closing is what is known of a resolve or mark-false.
type Closing struct {
	// Earlier is how many reporters an event that is marked false had when last ranked. It
	// stands in for those of them whose cloudlets are missing, or whose reports have faded.
	Earlier uint64 `json:"earlier,omitempty"`
	// People are those whose reports it closed, since a count knows them only while those are in
	// the window. Revisions need them after a return too. Heard is true once every cloudlet has told its own, as of the first epoch under the ruling.
	People people `json:"people,omitzero"`
	Heard  bool   `json:"heard,omitempty"`
	// ShownIn is the epoch since which partial rankings have had the event, or 0. Each judges its return anew.
	ShownIn int64 `json:"shown_in,omitempty"`
	// ReturnedIn is the epoch from which the event is back for good, or 0.
	ReturnedIn int64 `json:"returned_in,omitempty"`
}

// lapsedBy reports whether the event had returned by an epoch. Revisions of earlier ones still obey the ruling.
func (c Closing) lapsedBy(epoch int64) bool { return c.ReturnedIn != 0 && c.ReturnedIn <= epoch }

func (r *run) lapsed(seq uint64) bool { return r.State.Closings[seq].lapsedBy(r.Epoch) }

// returned lists the closings whose events have been ranked again.
func (r *run) returned() []uint64 {
	return slices.Sorted(func(yield func(uint64) bool) {
		for seq := range r.State.Closings {
			if r.lapsed(seq) && !yield(seq) {
				return
			}
		}
	})
}

// closings adds the closing rulings that Learn has just carried out to the state's.
func (r *run) closings() (map[uint64]Closing, error) {
	closings, overlay := map[uint64]Closing{}, r.catalog.Overlay()
	maps.Copy(closings, r.State.Closings)
	for _, o := range r.catalog.Orders {
		if _, known := closings[o.Seq]; known || !o.Closes() {
			continue
		}
		var closing Closing
		for id, reporters := range r.State.Reporters {
			if now, _ := overlay.Closing(id); now.Seq == o.Seq && o.Action == rules.MarkFalse {
				closing.Earlier += reporters
			}
		}
		closings[o.Seq] = closing
	}
	return closings, r.rememberPeople(closings, tally.Early, func(uint64) bool { return true })
}

// count finds the ranked events.
func (r *run) count(f Forecast) (err error) {
	closed, overlay, falseOnes := map[int][]catalog.Order{}, r.catalog.Overlay(), 0
	for i, e := range r.scheme.Events {
		if orders := overlay.Standing(e.ID, r.lapsed); orders != nil {
			if closed[i] = orders; markedFalse(orders) {
				falseOnes++
			}
		}
	}
	// A resolved event that is reported again seldom stays out, so it gets a spare place only once one has.
	for _, spare := range []int{falseOnes, len(closed)} {
		if r.top, err = r.source.Top(r.scheme, r.k+spare, f); err != nil {
			return err
		}
		all := len(r.top.Events) < r.k+spare
		if r.top.Events, err = r.withoutClosed(r.top.Events, all, closed); err != nil || all || len(r.top.Events) >= r.k {
			break
		}
	}
	r.top.Events = r.top.Events[:min(r.k, len(r.top.Events))]
	return err
}

func markedFalse(standing []catalog.Order) bool {
	return !slices.ContainsFunc(standing, func(o catalog.Order) bool { return o.Action != rules.MarkFalse })
}

// withoutClosed drops the closed events that new reporters do not bring back. all says that no other event has a score.
func (r *run) withoutClosed(top []Scored, all bool, closed map[int][]catalog.Order) (kept []Scored, _ error) {
	r.mayBeBack = nil
	for i, e := range top {
		standing := closed[e.Index]
		if standing == nil {
			kept = append(kept, e)
			continue
		}
		var outnumber uint64
		if markedFalse(standing) {
			if outnumber = max(e.Closed, r.earlier(standing)); e.Reporters <= outnumber {
				continue
			}
		}
		people, err := r.turnoutOf(e)
		if err != nil {
			return nil, err
		}
		if markedFalse(standing) {
			outnumber = max(outnumber, people.repeaters)
		}
		fresh, ahead := people.fresh, len(kept)
		for _, other := range top[i+1:] {
			if other.Score > fresh.Score && closed[other.Index] == nil {
				ahead++
			}
		}
		unseenMayLead := !all && fresh.Score < top[len(top)-1].Score
		if fresh.Reporters > outnumber && ahead < r.k && !unseenMayLead {
			kept = append(kept, e)
		} else if people.most != fresh && people.most.Reporters > outnumber {
			r.mayBeBack = append(r.mayBeBack, Scored{Index: e.Index, Sum: people.most})
		}
	}
	return kept, nil
}

// closedInDoubt lists the closed events that stay out by a sample of their people, although the new ones that it missed might rank them.
func (r *run) closedInDoubt() (list []ranking.Unresolved) {
	for _, e := range r.mayBeBack {
		if e.Score >= r.threshold() {
			description, _ := r.catalog.Describer(r.Rules).Describe(r.scheme.Events[e.Index].ID)
			list = append(list, ranking.Unresolved{Guard: "closed", Score: e.Score, Name: description.Title, Location: description.Location})
		}
	}
	return list
}

// earlier returns how many reporters some closings had, of those that were ruled within the window.
func (r *run) earlier(orders []catalog.Order) (reporters uint64) {
	recent := r.Rules.ClosedAt(r.Epoch)
	for _, o := range slices.CompactFunc(slices.SortedFunc(slices.Values(orders), catalog.BySeq), func(a, b catalog.Order) bool { return a.Seq == b.Seq }) {
		if _, inWindow := recent[o.Seq]; inWindow {
			closing := r.State.Closings[o.Seq]
			reporters += max(closing.Earlier, closing.People.size())
		}
	}
	return reporters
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
