package calls

import (
	"slices"
	"strings"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// The index sorts every message by today's rules. This file keeps those from undoing what was decided under the rules of formats 6 to 8.

const format8 = 8

// longestCommit is far more than the time from a decision's check to its entry.
const longestCommit = 30 * time.Second

// readersOf returns what takes an entry's messages and its decision.
func (s *sorter) readersOf(e *call.Entry) (add func(*scene.Message), decide func(*call.Entry)) {
	u, addConverted := upgrade{s, e.Format}, s.add
	if s.head.Upgraded = s.head.Upgraded || e.Format < format6; s.head.Upgraded {
		addConverted = u.add
	}
	if at := key(upgradeTable, oldTimes, milliOf(e.At)); e.Format < format8 && len(e.Deliveries) > 0 && s.get(at) == nil {
		u.setNumber(oldTimes, milliOf(e.At), s.head.Arrivals)
	}
	return func(m *scene.Message) {
		m.Unfollowed = e.Format <= format8
		if m.Upgrade(); e.Format <= format6 {
			u.pinHousehold(m)
		} else if old := s.message(m.Key); old.Lone && old.Says == call.FollowUp && old.Place == m.Place {
			m.Name = old.Name // Format 6 made a row of the name that it guessed in a foreign text, and that may have decisions.
		}
		addConverted(m)
	}, func(e *call.Entry) { u.decide(withOldLeniency(e)) }
}

// withOldLeniency returns an entry whose decision is checked as its own format did.
func withOldLeniency(e *call.Entry) *call.Entry {
	if e.Format > format8 {
		return e
	}
	old := *e
	old.Decision = new(*e.Decision)
	old.Decision.OpensUnseen = true
	return &old
}

// pinHousehold keeps a message of format 6 or before in the row that it had. Those formats showed no message in the rows of its kin,
// let a sender's pin into the row of a relative who has an address, and took a text's own number for a contact that its sender had given.
func (u upgrade) pinHousehold(m *scene.Message) {
	m.Lone, m.PinPlacesAnyone = true, true
	isTextedCall := m.Says == call.Danger && strings.HasPrefix(m.Reporter, call.TextPrefix)
	if !isTextedCall || m.Corrects != 0 || m.Crowd || u.format == format4 || u.message(m.Key).hasCome() {
		return
	}
	now := append(u.sendersMessages(m), m)
	var then []*scene.Message
	for _, other := range now {
		untexted := *other
		untexted.Reporter = "untexted " + other.Reporter
		then = append(then, &untexted)
	}
	if row := rowOfLast(then); row != rowOfLast(now) {
		m.Row, m.Fixed = row, true
	}
}

// rowOfLast returns the row in which the last of a sender's messages is filed.
func rowOfLast(messages []*scene.Message) uint64 {
	m := messages[len(messages)-1]
	for _, p := range scene.Sort(call.SenderKey(m.Reporter), messages) {
		if slices.ContainsFunc(p.Items, func(it scene.Item) bool { return it.Ref == call.Ref{Key: m.Key} }) {
			return p.Row
		}
	}
	return 0
}

// decideByEffect takes a decision of format 6 or later. Before format 8, today's rules may give its row other versions than its maker saw,
// so such a one is refused only if something did overtake it on its way to the journal.
func (u upgrade) decideByEffect(e *call.Entry) {
	if d := e.Decision; u.format >= format8 || e.Again || d.Notice != nil {
		u.sorter.decide(e)
	} else {
		fails := u.checkState(d) != nil || u.format > format6 && !u.admits(d, nil)
		u.apply(d, fails && u.wasOvertaken(d))
	}
}

// wasOvertaken reports whether a decision's messages have a decision that its maker did not see, or its row has just got a message that it lacks.
func (u upgrade) wasOvertaken(d *call.Decision) bool {
	arrivedBefore := u.head.Arrivals
	for first := range u.scan(key(upgradeTable, oldTimes), key(upgradeTable, oldTimes, milliOf(d.At.Add(-longestCommit))), false) {
		arrivedBefore = u.number(oldTimes, lastNumber(first.Key()))
		break
	}
	covered := map[uint64]bool{}
	for messageKey, own := range scene.Marks(&d.Effect) {
		isUnseen := func(other scene.Mark) bool { return other.As == own.As && !own.Knows(&other) }
		if covered[messageKey] = true; slices.ContainsFunc(u.storedMessage(messageKey).Marks, isUnseen) {
			return true
		}
	}
	if named := u.rowByID(hashOf(d.ID)); named != nil {
		for it := range u.items(named, false) {
			if !covered[it.Key] && u.storedMessage(it.Key).Arrival > arrivedBefore && (it.As < call.Mentioned || u.format > format6) {
				return true
			}
		}
	}
	return false
}
