package hub

import (
	"cmp"
	"context"
	"slices"

	"crest/internal/hub/homecoming"
	"crest/internal/hub/peers"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// mostSought bounds the time that one ranking spends on provisional events.
const mostSought = 256

func (h *hub) hall() homecoming.Hall {
	return homecoming.Hall{Ledger: h.ledger, Calls: h.calls, Now: h.clock.now}
}

// sendOwnDecisionsHome commits what the hub has decided and shown while it was in a minority.
func (h *hub) sendOwnDecisionsHome(ctx context.Context) error {
	if err := h.outbox.Hear(homeward.Question{Restored: h.calls.Restored()}); err != nil {
		return err
	}
	items := h.outbox.Owed()
	if len(items) == 0 {
		return nil
	}
	taken, err := h.hall().Take(ctx, h.cfg.ID, items)
	if err != nil {
		return err
	}
	return h.outbox.Hear(homeward.Question{Taken: taken})
}

// bequeath is how a hub that was removed while it was cut off hands over what it took and decided by itself.
var bequeath = peers.Method[[]homeward.Item, []uint64]("/bequeath")

// takeBequest takes such decisions as lapsed: they show in their rows and can open them, but a removed hub's key closes no call and answers no caller.
func (h *hub) takeBequest(ctx context.Context, items []homeward.Item) (taken []uint64, _ error) {
	if err := h.withheld(); err != nil {
		return nil, err
	}
	var kept []homeward.Item
	for _, it := range items {
		if taken = append(taken, it.Key()); it.Decision != nil {
			it.Decision.Resent, it.Decision.Notice = true, nil
			cmp.Or(it.Decision.Answer, &call.Answer{}).To = nil
		}
		if it.Decision != nil || it.Call != nil {
			kept = append(kept, homeward.Item{Decision: it.Decision, Call: it.Call})
		}
	}
	_, err := h.hall().Take(ctx, "a removed hub", kept)
	return taken, err
}

// leaveBequest offers some of what waits to each hub in turn.
func (h *hub) leaveBequest(ctx context.Context) (err error) {
	const someBytes = 16 << 10
	items := homeward.Fitting(h.outbox.Waiting(), someBytes)
	for _, heir := range h.roster().Hubs {
		var taken []uint64
		if taken, err = bequeath.Call(ctx, h.network, heir.ID, items); err == nil {
			return h.outbox.Hear(homeward.Question{Taken: taken})
		}
	}
	return err
}

// announceProvisional adds to a ranking the provisional IDs that lead to its events.
func (r *ranker) announceProvisional(p *rounds.Proposal) {
	r.findProvisional(p)
	result := step.Result{State: p.State, Snapshot: p.Snapshot, Changes: p.Ranking.Changes, Districts: p.Ranking.Districts}
	result.Join(p.Rules, p.Step.Joined)
	p.State, p.Snapshot, p.Ranking.Changes, p.Ranking.Districts = result.State, result.Snapshot, result.Changes, result.Districts
}

// findProvisional fills in the step's Joined. It tries an ID only once the step has learnt from a cloudlet that holds the event's reports.
func (r *ranker) findProvisional(p *rounds.Proposal) {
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
		if carried.First.Producer == cloudlet && carried.CountedBy != "" {
			cloudlet = carried.CountedBy
			break
		}
	}
	counted := slices.ContainsFunc(p.Step.Producers, func(s ranking.StepProducer) bool { return s.ID == cloudlet })
	isPast := p.Step.Epoch < p.State.Epoch // It has no Learn, and finds its events itself.
	return counted && (isPast || !slices.Contains(p.State.Absent, cloudlet))
}
