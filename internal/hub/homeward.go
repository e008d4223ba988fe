package hub

import (
	"context"
	"slices"

	"crest/internal/hub/homecoming"
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/step"
)

// mostSought bounds the time that one ranking spends on provisional events.
const mostSought = 64

func (h *hub) hall() homecoming.Hall {
	return homecoming.Hall{Ledger: h.ledger, Calls: h.calls, Now: h.clock.now}
}

// sendOwnDecisionsHome commits what the hub has decided and shown while it was in a minority.
func (h *hub) sendOwnDecisionsHome(ctx context.Context) error {
	items := h.outbox.Waiting()
	if len(items) == 0 {
		return nil
	}
	taken, err := h.hall().Take(ctx, h.cfg.ID, items)
	if err != nil {
		return err
	}
	return h.outbox.Hear(homeward.Question{Taken: taken})
}

// announceProvisional adds to a ranking the provisional IDs that lead to its events. It tries
// an ID only once the step has learnt from a cloudlet that holds the event's reports.
func (r *ranker) announceProvisional(p *rounds.Proposal) {
	waiting := slices.DeleteFunc(r.ledger.Unplaced(p.Step.Epoch), func(e homeward.Event) bool { return !hasTaught(p, e.Cloudlet) })
	if len(waiting) == 0 {
		return
	}
	scheme, err := p.Snapshot.Scheme(p.Rules)
	if err != nil {
		return
	}
	finder := homecoming.NewFinder(p.Rules, scheme)
	for n := range min(len(waiting), mostSought) {
		e := waiting[(int(p.Step.Index)*mostSought+n)%len(waiting)]
		if to := finder.Find(e); to != 0 && p.State.Catalog.Find(to) != nil {
			p.Step.Joined = append(p.Step.Joined, homecoming.Announcement(e.ID, to))
		}
	}
	p.State, p.Snapshot, p.Ranking.Changes = step.Join(p.State, p.Snapshot, p.Ranking.Changes, p.Step.Joined)
}

func hasTaught(p *rounds.Proposal, cloudlet string) bool {
	for _, carried := range p.Rules.Carried {
		if carried.First.Producer == cloudlet {
			cloudlet = carried.CountedBy
			break
		}
	}
	counted := slices.ContainsFunc(p.Step.Producers, func(s ranking.StepProducer) bool { return s.ID == cloudlet })
	return counted && !slices.Contains(p.State.Absent, cloudlet)
}
