package step

import (
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Result is the outcome of Rank.
type Result struct {
	State    *State
	Snapshot *Snapshot

	Events     []ranking.Event
	LastKnown  []ranking.LastKnown
	Changes    []ranking.Change
	Moved      Moved
	Totals     map[string]ranking.Total
	Unresolved []ranking.Unresolved
	// Scheme is the one that Events were scored under, and Top places them in it.
	Scheme *tally.Scheme
	Top    []Scored
	// Districts follow those of the rules. Shown is Top, and then the events that only districts rank.
	Districts []ranking.District
	Shown     []Scored
}

// counted returns the part of the result that the count gives. Its Events are as yet all that are shown.
func (r *run) counted() *Result {
	result := &Result{
		Events: []ranking.Event{}, Changes: []ranking.Change{},
		Totals: r.top.Published(r.Rules), Unresolved: r.unresolved, Scheme: r.scheme, Top: r.top.Events, Shown: r.shown,
	}
	portraits := r.portraitsOf(r.shown)
	result.Events = slices.Grow(result.Events, len(r.shown))
	for i, scored := range r.shown {
		id, description := r.scheme.Events[scored.Index].ID, portraits[i].Description
		result.Events = append(result.Events, ranking.Event{
			Rank: i + 1, ID: id.String(), Score: scored.Score, Reporters: scored.Reporters, Disputed: scored.Disputed, Cloudlets: len(scored.Holders),
			Trend: ranking.Unknown, Description: description, Photos: []ranking.Photo{},
		})
	}
	return result
}

// result ends a Rank that began with a catalog.
func (r *run) result(began *catalog.Catalog) (*Result, error) {
	if err := r.countMoves(); err != nil {
		return nil, err
	}
	var changes []ranking.Change
	if r.Regular() {
		changes = r.State.Pending
	}
	changes = slices.Concat(changes, r.announceMoves(changes))
	var (
		result     *Result
		counted    Counted
		unresolved [][]ranking.Unresolved
	)
	r.settleCaches()
	parallel.Do(
		func() { unresolved = r.unresolvedByDistrict() },
		func() { result = r.rows(changes) },
		func() {
			r.followTrail(changes, began)
			counted = r.packCounted()
		},
	)
	snapshot := result.Snapshot

	next, ranked := *r.State, result.Snapshot.Plan.Scores
	if r.current() {
		next.Epoch, next.Catalog, next.Divided = r.Epoch, r.catalog.Publish(result.Snapshot.ranks), r.crowdedIn
		next.Plan, next.Ranked = result.Snapshot.Plan, ranked
		next.Reporters, next.ReportersAsOf = r.reporters()
		next.Mass, next.Stride = r.top.All.Mass, r.nextStride()
	} else {
		next.Catalog = next.Catalog.Adopt(r.catalog, result.Snapshot.ranks, next.Epoch)
	}
	if r.Regular() {
		next.Pending, next.Scopes = nil, nil
	}
	next.Counted, next.Closings, next.Leads = r.withCuts(counted), r.countedClosings(), r.leadsAfter(changes)
	result.Changes = slices.Concat(changes, r.announceReturns(next.Closings), r.announceLate(ranked))
	for i := range result.Changes {
		next.LastChange++
		result.Changes[i].Seq, result.Changes[i].Epoch = next.LastChange, r.Epoch
	}
	if r.live() {
		next.Reshaped = r.reshaped(result.Changes, r.shownBefore())
	}
	for d := range result.Districts {
		result.Districts[d].Unresolved = unresolved[d]
	}
	r.tellDistricts(result.Districts, result.Changes)
	result.State, snapshot.Closings = &next, next.Closings
	return result, nil
}

// settleCaches makes what the parts of a result would otherwise make when they first need it. They then only read that, side by side.
func (r *run) settleCaches() {
	r.matchEvidence()
	r.overlay()
	r.describer()
	r.foreknown()
	if r.districts != nil {
		r.quota()
	}
}

// rows returns a result with its snapshot, and with the rows of all its rankings.
func (r *run) rows(changes []ranking.Change) *Result {
	snapshot, result := r.snapshot(changes), r.counted()
	setTrends(result.Events, r.trends(snapshot.of("", r.k), r.Before.of("", r.k), overlapOf(snapshot, r.Before), r.k))
	snapshot.Silenced, snapshot.Shelved = r.silenced(snapshot), r.shelved()
	result.Snapshot, result.Moved, result.LastKnown = snapshot, r.moved, r.lastKnown(snapshot.Silenced, "")
	result.Districts, result.Events = r.districtRows(result.Events, snapshot), slices.Clip(result.Events[:len(r.top.Events)])
	return result
}

// announceLate names the events that the step brings into a past ranking. For an
// epoch that was missed, they are those that neither of its neighbours has.
func (r *run) announceLate(ranked map[catalog.ID]uint64) []ranking.Change {
	if r.Epoch >= r.State.Epoch {
		return nil
	}
	missed := r.From == nil || r.From.Epoch != r.Epoch
	late := ranking.Change{Type: ranking.Belated}
	for _, id := range slices.Sorted(maps.Keys(ranked)) {
		before, from := r.Before, r.From
		// That its district showed it tells nothing to a reader of the region's ranking.
		if r.districts != nil && slices.ContainsFunc(r.top.Events, func(e Scored) bool { return r.scheme.Events[e.Index].ID == id }) {
			before, from = before.of("", r.k), from.of("", r.k)
		}
		// What was ranked before a closing says nothing of the reports that came after it.
		closing, _ := r.overlay().Closing(id)
		shownBefore := before.ranks(id) && r.sharesReportsWith(before.Epoch) && closing.Seq <= uint64(r.Before.Rulings) ||
			r.lostNeighbourRanks(id) && r.sharesReportsWith(r.State.LastLost) && closing.Epoch <= r.State.LastLost
		known := from.ranks(id) || missed && shownBefore || r.From == nil && r.State.Ranked[id] > 0
		if shownBeforeARestore := r.Epoch <= r.State.RankedUntil[id]; !known && !shownBeforeARestore {
			late.To = append(late.To, id.String())
		}
	}
	if late.To == nil {
		return nil
	}
	return []ranking.Change{late}
}

// sharesReportsWith reports whether an earlier epoch's ranking can have counted any report of the step's window.
func (r *run) sharesReportsWith(earlier int64) bool {
	window := int64(r.Rules.Settings.Window)
	return window == rules.WindowAll || r.Epoch-earlier < window
}

// lostNeighbourRanks reports whether the ranking before the step's epoch is the last that the hubs lost, and showed an event.
func (r *run) lostNeighbourRanks(id catalog.ID) bool {
	lost := r.State.LastLost
	return lost != 0 && r.State.RankedUntil[id] == lost && (r.Before == nil || r.Before.Epoch <= lost)
}

// Publish returns the ranking of a step, but for the time of its publication.
func (r *Result) Publish(record *ranking.Step, in Input) ranking.Ranking {
	published := ranking.Ranking{
		Epoch: record.Epoch, Revision: record.Revision, EndsAt: in.Rules.Settings.End(record.Epoch),
		Producers: []ranking.Producer{}, Missing: append([]ranking.Missing{}, record.Missing...),
		Events: r.Events, LastKnown: r.LastKnown, Changes: append([]ranking.Change{}, r.Changes...), Totals: r.Totals, Unresolved: r.Unresolved,
		Moved: movesInto(r.Events, r.Moved.listed()), MovedWithout: r.Moved.Without, InTransit: in.Rules.Moving.Count(),
	}
	published.Complete = published.LacksNothing()
	for _, p := range record.Producers {
		published.Producers = append(published.Producers, ranking.Producer{ID: p.ID, Cut: p.Cut})
	}
	return published
}
