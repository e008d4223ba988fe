package scene

import (
	"math"
	"slices"

	"crest/internal/model/call"
)

// A possible plea, or a text that the reader cannot read, is sorted as a call is: it stands for a household, which later words and
// calls join only by the rules for calls. It differs in three ways. It has the role Apart, it counts as no call, and a no ends it.
// So a yes adds a call to its row, and moves no message.

// isPossiblePlea reports whether a word is to be sorted as a call. While its sender has a call, it is one of that call's later words.
func (s *sorter) isPossiblePlea(v *version) bool {
	if !v.mayPlead() || v.previous != nil && v.previous.ofCall && !v.previous.inDoubt {
		return false
	}
	current := s.currentHouseholds(v)
	switch {
	case len(current) == 0:
		return true
	case slices.ContainsFunc(current, (*household).hasCalled):
		return v.wasTakenUpAlone()
	case v.Language == call.Foreign: // Nothing tells whom it is about, so it goes on from another such text.
		return fromForm(v) || !v.OnlyPlaceOrContact && current[0].Language != call.Foreign
	}
	return v.Kind != call.UnreadKind
}

func (v *version) mayPlead() bool {
	tellsOfTrouble := v.PleaChance > 0 && !v.OnlyPlaceOrContact || v.Language == call.Foreign
	return tellsOfTrouble && v.Says == call.FollowUp && !v.DeniesDanger && !v.Stray && !v.Fixed && !v.Unfollowed
}

// wasTakenUpAlone reports whether a commander has taken a possible plea up before its sender's earlier call had come. That call must not get its team.
func (v *version) wasTakenUpAlone() bool {
	isFiled := func(m Mark) bool { return m.As == call.Filed }
	return call.IsDoubt(v.Kind) && v.takenUp() != never && !slices.ContainsFunc(v.Marks, isFiled)
}

// takenUp returns the Unix millisecond of the first decision that has done more with a possible plea than to close it, or never.
func (v *version) takenUp() uint64 {
	if i := slices.IndexFunc(v.Marks, func(m Mark) bool { return m.As == call.Apart && m.State != call.Closed }); i >= 0 {
		return v.Marks[i].Order
	}
	return never
}

const never = math.MaxUint64

// becomePossiblePlea has it say Danger from here on, and gives it the one fact that cloudlets read only in a call.
func (v *version) becomePossiblePlea() {
	ofOthers := v.Persons.Male || v.Persons.Female || len(v.Persons.Nouns) > 0 || v.LeadsFromOther || v.PlacesNobody
	v.Says, v.possiblePlea, v.AboutSenderOnly = call.Danger, true, !ofOthers && v.Language != call.Foreign
}

// isOnlyPossible reports whether a row has possible pleas, and no call.
func (d *draft) isOnlyPossible() bool { return d.hasPossiblePlea && d.Calls == 0 }

func (h *household) hasCalled() bool { return !h.draft.isOnlyPossible() }

func (d *draft) addPossiblePlea(v *version) {
	d.hasPossiblePlea, d.takenUp = true, min(d.takenUp, v.takenUp())
}

// isAttended reports whether a row has a call, or a commander has taken it for one.
func (d *draft) isAttended() bool { return !d.isOnlyPossible() || d.takenUp != never }

// showToEarlier takes a message that is filed among possible pleas, whose list may go unread for hours. It is also shown in a row of its
// sender's that commanders have in hand, or else in the last one, if it may move that household. After a call, it would be filed there.
func (v *version) showToEarlier(known []*household) {
	isInHand := func(h *household) bool { return h.hasCalled() || h.draft.takenUp < v.moment.Milli }
	if v.early || v.previous != nil || !v.possiblePlea && isInHand(v.home.household()) {
		return
	}
	others := slices.DeleteFunc(known, func(h *household) bool { return h.draft == v.home })
	if i := slices.IndexFunc(others, isInHand); i >= 0 {
		v.alsoIn = append(v.alsoIn, others[i].draft)
	} else if v == v.home.first && len(others) > 0 && others[0].elsewhere(v) && v.Persons.AreAmong(&others[0].Persons) {
		v.alsoIn = append(v.alsoIn, others[0].draft)
	}
}

// showBeforeCall has a call's row show what its sender has lately written in rows without a call. It may be the start of that call.
func (s *sorter) showBeforeCall(v *version, d *draft) {
	for _, earlier := range s.beforeCall {
		if isRecent(earlier.Received, v) {
			earlier.alsoIn = append(earlier.alsoIn, d)
		}
	}
	s.beforeCall = nil
}

// followedRow returns the row whose household a row without a call may lead to, or nil.
func (d *draft) followedRow() *draft {
	if d.followed != nil || !d.isOnlyPossible() || !d.household().saysWhere() {
		return d.followed
	}
	for _, kin := range slices.Backward(d.kin) {
		if kin.isAttended() && !kin.household().canBeFound() {
			return kin
		}
	}
	return nil
}

// isVouchedFor reports whether a row without a call may be needed to find those of an attended row.
func (d *draft) isVouchedFor() bool {
	followed := d.followedRow()
	return followed != nil && (followed.isAttended() || d.first.Unfollowed)
}

// keepApart stops a possible plea from joining another row of its own sender's by their address and contact. The rules for calls have parted the two.
func (s *sorter) keepApart(parts []Part) {
	signs, isNew := map[uint64]int{}, map[uint64]bool{}
	for i, d := range s.drafts {
		sign := parts[i].Sign
		signs[sign], isNew[sign] = signs[sign]+1, isNew[sign] || !d.first.Unfollowed
	}
	for i, d := range s.drafts {
		if sign := parts[i].Sign; d.hasPossiblePlea && signs[sign] > 1 && isNew[sign] {
			parts[i].Joins = false
		}
	}
}
