package operations

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
)

// A clock that has not heard the hubs falls behind by at most one part in driftShare. mostDrift bounds what one long-lost cloudlet leaves in doubt.
const driftShare, mostDrift = 10_000, time.Minute

// handovers returns what each cloudlet must know of the operation that ends, but for what the ledger adds as it does.
func (s *Service) handovers(left calls.Unfinished, now time.Time) map[string]operation.Handover {
	all, latest := map[string]operation.Handover{}, s.Ledger.Latest()
	if latest == nil {
		latest = &ranking.Ranking{}
	}
	missing := map[string]ranking.Missing{}
	for _, m := range latest.Missing {
		missing[m.ID] = m
	}
	callsFrom := slices.MinFunc(slices.AppendSeq([]time.Time{now}, maps.Values(s.unheardSince(now))), time.Time.Compare)
	custody, _ := s.Ledger.Custody(now)
	for _, member := range s.Ledger.Fleet() {
		cursor := left.Cursors[member.ID]
		h := operation.Handover{Sent: cursor.Marks[0].Seq, Done: cursor.Done, Earlier: calls.MayReadAgain(cursor)}
		h.Marks = slices.Compact(slices.DeleteFunc(slices.Clone(cursor.Marks[:]), func(m call.Mark) bool { return m.Seq == 0 }))
		h.Closed, h.Answered, h.CallsFrom = left.Unsent[member.ID], left.Answered(member.ID), callsFrom.Add(-call.LeadIn).UTC()
		if slices.ContainsFunc(latest.Producers, func(p ranking.Producer) bool { return p.ID == member.ID }) {
			h.CountedUntil, h.Drift = latest.EndsAt, s.Ledger.ForwardStepsSince(latest.EndsAt)
		} else {
			h.Drift = s.driftOfUncounted(member.ID, missing[member.ID].Since, now)
		}
		for _, stub := range left.Stubs[member.ID] {
			h.Unfetched = append(h.Unfetched, call.Stub{Origin: stub.Origin})
		}
		for _, c := range custody {
			if !c.Counted && c.Home != ledger.HomeHasThem && (c.Carrier == member.ID || c.Carrier == "") {
				h.Uncounted.AddRun(c.Run)
			}
		}
		all[member.ID] = h
	}
	for m := range left.Messages {
		if h, known := all[m.Producer]; known && m.Seq != 0 {
			h.Carried = append(h.Carried, m.Seq)
			for _, witness := range m.Witnesses() {
				h.Unfetched = append(h.Unfetched, call.Stub{Origin: witness})
			}
			all[m.Producer] = h
		}
	}
	return all
}

// noneAway reports whether no call can be waiting at a cloudlet. The last ranking may be an epoch old, so each must also answer now.
func (s *Service) noneAway(ctx context.Context) bool {
	latest, ids := cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}), s.inService()
	if len(latest.Producers) == 0 || slices.ContainsFunc(latest.Missing, func(m ranking.Missing) bool { return ledger.MayComeBack(m.Reason) }) {
		return false
	}
	answered, err := s.Held(ctx, ids)
	_, waiting := s.Calls.Counts()
	return err == nil && len(answered) == len(ids) && len(waiting) == 0
}

// unheardSince gives each cloudlet the time from which its link may have been down.
func (s *Service) unheardSince(now time.Time) map[string]time.Time {
	all, epoch := map[string]time.Time{}, s.Ledger.FirstRules().Settings.Epoch()
	for _, member := range s.Ledger.Fleet() {
		all[member.ID] = now.Add(-2 * epoch)
	}
	for _, m := range cmp.Or(s.Ledger.Latest(), &ranking.Ranking{}).Missing {
		if since := m.Since.Add(-epoch); since.Before(all[m.ID]) && ledger.MayComeBack(m.Reason) {
			all[m.ID] = since
		}
	}
	return all
}

// driftOfUncounted returns how far a cloudlet's clock may be behind. missingSince is zero unless the latest ranking lacks it.
// Each operation's rankings begin that time anew, so one that has not followed from one drill into the next keeps the doubt that that began with.
func (s *Service) driftOfUncounted(cloudlet string, missingSince, now time.Time) (drift time.Duration) {
	running, heard := s.Ledger.Operation(), missingSince.Add(-2*s.Ledger.FirstRules().Settings.Epoch())
	if !missingSince.IsZero() {
		drift = min(max(now.Sub(missingSince), 0)/driftShare, mostDrift)
	}
	hasFollowed := s.Ledger.Progress()[operation.CloudletNode(cloudlet)].Running >= running.ID
	if all := s.Ledger.Operations(); !hasFollowed && len(all) > 1 && all[len(all)-2].Drill && running.Drill {
		drift += running.Drift
	}
	if !hasFollowed || heard.Before(running.ID.Time()) {
		heard = running.ID.Time()
	}
	return drift + s.Ledger.ForwardStepsSince(heard)
}
