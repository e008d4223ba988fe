package ranker

import (
	"cmp"
	"slices"

	"crest/internal/hub/homecoming"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// mostSought bounds the time that one ranking spends on provisional events.
const mostSought = 256

// announceProvisional adds to a ranking the provisional IDs that lead to its events.
func (r *Ranker) announceProvisional(p *rounds.Proposal) {
	r.findProvisional(p)
	result := step.Result{State: p.State, Snapshot: p.Snapshot, Changes: p.Ranking.Changes, Districts: p.Ranking.Districts}
	result.Join(p.Rules, p.Step.Joined)
	p.State, p.Snapshot, p.Ranking.Changes, p.Ranking.Districts = result.State, result.Snapshot, result.Changes, result.Districts
}

// findProvisional fills in the step's Joined. It tries an ID only once the step has learnt from a cloudlet that holds the event's reports.
func (r *Ranker) findProvisional(p *rounds.Proposal) {
	waiting := slices.DeleteFunc(r.ledger.Unplaced(p.Step.Epoch), func(e homeward.Event) bool { return !hasTaught(p, e.Cloudlet) || p.State.Joins(e.ID) })
	if len(waiting) == 0 {
		return
	}
	// An event may have come home only after the revisions that found it, and have faded again.
	var faded []catalog.ID
	for _, e := range p.State.Catalog.Faded {
		faded = append(faded, e.ID)
	}
	live, err := p.Snapshot.Scheme(p.Rules)
	all, failure := tally.NewScheme(p.Rules, p.State.Catalog.WithLive(faded), nil)
	if err != nil || failure != nil {
		return
	}
	finder := homecoming.NewFinder(p.Rules, live, all)
	for _, e := range sought(waiting, p.Step, p.Rules.Settings.Window) {
		// A revision finds an event as it was in its epoch, and a merge may have been announced since.
		if to, found := p.State.Catalog.Resolve(finder.Find(e)); found && p.State.Catalog.Find(to) != nil {
			p.Step.Joined = append(p.Step.Joined, homecoming.Announcement(e.ID, to))
		}
	}
}

// sought returns the events that a step looks for. Those of its own window go first, since one
// that has faded is only in the revisions of its time. The others take turns.
func sought(waiting []homeward.Event, s ranking.Step, window int) []homeward.Event {
	first := int(s.Index) * mostSought % len(waiting)
	windowsAway := func(e homeward.Event) int64 { return min(max(e.Epoch-s.Epoch, s.Epoch-e.Epoch)/int64(window+1), 1) }
	waiting = slices.Concat(waiting[first:], waiting[:first])
	slices.SortStableFunc(waiting, func(a, b homeward.Event) int { return cmp.Compare(windowsAway(a), windowsAway(b)) })
	return waiting[:min(len(waiting), mostSought)]
}

func hasTaught(p *rounds.Proposal, cloudlet string) bool {
	for _, carried := range p.Rules.Carried {
		if carried.First.Producer == cloudlet && carried.IsAway() {
			cloudlet = carried.CountedBy
			break
		}
	}
	counted := slices.ContainsFunc(p.Step.Producers, func(s ranking.StepProducer) bool { return s.ID == cloudlet })
	isPast := p.Step.Epoch < p.State.Epoch // It has no Learn, and finds its events itself.
	return counted && (isPast || !slices.Contains(p.State.Absent, cloudlet))
}
