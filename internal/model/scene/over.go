package scene

import (
	"slices"

	"crest/internal/model/call"
)

// A household is over some hours after its row was closed. This file says which of a sender's a message may still be about, and what becomes of a word that has none.

// households returns those that a message may be about, the newest first. A word has its sender's last call as a last resort.
func (s *sorter) households(v *version) []*household {
	found := s.currentHouseholds(v)
	if s.sender == 0 || len(s.called) == 0 || v.Says == call.Danger {
		return found
	}
	if last := s.called[0]; !last.isOnlyPossible() && (last.wasOver || last.longOver(v)) {
		found = slices.Insert(found, 0, last.household())
	}
	if v.Says == call.AllClear { // Its cloudlet has judged only the calls.
		found = slices.DeleteFunc(found, func(h *household) bool { return !h.hasCalled() })
	}
	return found
}

// currentHouseholds returns those that a message's sender has pleaded for, the newest first, but for any that were over long before.
func (s *sorter) currentHouseholds(v *version) (found []*household) {
	if s.sender == 0 {
		return nil
	}
	drafts := s.called
	if d := s.byHouse[v.House]; d != nil && !slices.Contains(drafts, d) {
		drafts = append(slices.Clip(drafts), d)
	}
	for _, d := range drafts {
		if !d.wasOver && !d.longOver(v) {
			found = append(found, d.household())
		}
	}
	return found
}

func (d *draft) longOver(v *version) bool {
	last := d.first
	if len(d.messages) > 0 {
		last = d.messages[len(d.messages)-1]
	}
	if v.Received.Sub(last.Received) <= call.FollowFor {
		return false
	}
	repliesToADecision := slices.ContainsFunc(last.Marks, func(m Mark) bool {
		return m.Order < v.moment.Milli && v.moment.Milli-m.Order <= uint64(call.FollowFor.Milliseconds())
	})
	isUnattended := d.isOnlyPossible() && d.takenUp >= v.moment.Milli
	return (isUnattended || d.closedBefore(v)) && !repliesToADecision
}

// closedBefore reports whether a row was closed when a message was written. A decision that is made later moves no message.
func (d *draft) closedBefore(v *version) bool {
	for i := range slices.Backward(d.Items) {
		if d.markOn(i, v.moment.Milli).State != call.Closed {
			return false
		}
	}
	return true
}

// mayLeadIn reports whether a word must wait for its sender's next call, since they have no household now. A new emergency is no part of an old row.
func (s *sorter) mayLeadIn(v *version, following []*version) bool {
	switch {
	case s.sender == 0 || v.Fixed:
		return false
	case len(s.called) == 0:
		return true
	case v.Unfollowed || v.correctsShown() || len(s.currentHouseholds(v)) > 0:
		return false
	}
	return s.lastCall == nil || v.leadsUpToPlea(following)
}

func (v *version) correctsShown() bool { return v.previous != nil && v.previous.home != nil }

func (v *version) leadsUpToPlea(following []*version) bool {
	for _, next := range following {
		if next.Received.Sub(v.Received) >= call.LeadIn {
			break
		} else if next.Says == call.Danger || next.mayPlead() {
			return true
		}
	}
	return false
}

// isIdle reports whether a word comes long after all of its sender's rows were closed, and leads up to no call among those that follow it.
func (s *sorter) isIdle(v *version, following []*version) bool {
	if !s.isLate(v) || v.correctsShown() || len(v.Marks) > 0 || len(s.called) == 0 || v.leadsUpToPlea(following) {
		return false
	}
	return !slices.ContainsFunc(s.drafts, func(d *draft) bool { return !d.longOver(v) })
}
