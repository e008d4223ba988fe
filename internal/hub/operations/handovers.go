package operations

import (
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
	missing, epoch := map[string]ranking.Missing{}, s.Ledger.FirstRules().Settings.Epoch()
	callsFrom := now.Add(-2 * epoch)
	for _, m := range latest.Missing {
		if missing[m.ID] = m; m.Since.Add(-epoch).Before(callsFrom) && ledger.MayComeBack(m.Reason) {
			callsFrom = m.Since.Add(-epoch)
		}
	}
	custody, _ := s.Ledger.Custody(now)
	for _, member := range s.Ledger.Fleet() {
		cursor := left.Cursors[member.ID]
		h := operation.Handover{Sent: cursor.Marks[0].Seq, Done: cursor.Done, Earlier: calls.MayReadAgain(cursor)}
		h.Marks = slices.Compact(slices.DeleteFunc(slices.Clone(cursor.Marks[:]), func(m call.Mark) bool { return m.Seq == 0 }))
		h.Closed, h.CallsFrom = left.Unsent[member.ID], callsFrom.Add(-call.LeadIn).UTC()
		if slices.ContainsFunc(latest.Producers, func(p ranking.Producer) bool { return p.ID == member.ID }) {
			h.CountedUntil, h.Drift = latest.EndsAt, s.stepSince(latest.EndsAt)
		} else if m, isMissing := missing[member.ID]; isMissing {
			h.Drift = min(max(now.Sub(m.Since), 0)/driftShare, mostDrift) + s.stepSince(m.Since.Add(-2*epoch))
		} else {
			h.Drift = s.stepSince(time.Time{})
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
			all[m.Producer] = h
		}
	}
	return all
}

// stepSince returns how far an operator has put the fleet's clock forward, if a cloudlet that was last heard at some time may not know.
func (s *Service) stepSince(heard time.Time) time.Duration {
	if c := s.Ledger.ClockCorrection(); c != nil && !c.To.Before(heard) {
		return max(c.To.Sub(c.At), 0)
	}
	return 0
}
