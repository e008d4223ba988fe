package calls

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// A decision names the messages of the version that its maker saw, since any other is refused. So the decisions on a row
// tell what commanders have been shown. Scenes, news, histories and crews' reports all go by the two predicates here.

// readers has the keys of some decisions.
type readers []uint64

// wereShown reports whether the maker of any of them has been shown a message.
func (keys readers) wereShown(m *scene.Message) bool {
	return slices.ContainsFunc(m.Marks, func(mark scene.Mark) bool { return slices.Contains(keys, mark.Key) })
}

// isAReading reports whether a commander has read a row to make a decision. A crew is no commander, an undo
// names no version, and neither need a program that only adds a note or a ticket.
func (d storedDecision) isAReading() bool { return d.Report == "" && d.Undoes == 0 && !d.Unlooked }

// isUnlooked reports whether a decision names no version, and leaves a row's state, its team and its caller alone.
func isUnlooked(d *call.Decision) bool {
	return d.Blind && d.State == "" && d.Owner == nil && d.Answer == nil
}

func commandersOf(made []storedDecision) (keys readers) {
	for _, d := range made {
		if d.isAReading() {
			keys = append(keys, d.key)
		}
	}
	return keys
}

// wasShownTo reports whether some readers have been shown each of a row's messages.
func (x index) wasShownTo(r *row, keys readers) bool {
	for it := range x.items(r, true) {
		if !keys.wereShown(&x.storedMessage(it.Key).Message) {
			return false
		}
	}
	return true
}

// needsCommander reports whether a row has something that no commander has seen: a conflict, a message, or a crew's word that nobody was found.
func (x index) needsCommander(r *row) bool {
	if len(r.Decisions) == 0 {
		return r.State() == call.Open
	}
	if _, isDisputed := x.dispute(r); isDisputed || r.State() != call.Open {
		return isDisputed
	}
	made := x.decisionsOn(r)
	for _, d := range slices.Backward(made) {
		if d.isAReading() || d.Undoes != 0 {
			break
		} else if d.Report == call.NobodyFound {
			return true
		}
	}
	return !x.wasShownTo(r, commandersOf(made))
}

// unshownDepth returns how much of a household's history, from the newest on, has each of its last fewItems messages that no commander has been shown.
func (q *quoter) unshownDepth(r *row, made []storedDecision) (depth int) {
	if r.State() != call.Open || r.Shared() || r.Flood() {
		return 0
	}
	commanders, messages, decisions := commandersOf(made), 0, map[uint64]bool{}
	for it := range q.items(r, true) {
		m := &q.storedMessage(it.Key).Message
		for _, mark := range m.Marks {
			if r.has(mark.Key) {
				decisions[mark.Key] = true
			}
		}
		if messages++; !commanders.wereShown(m) {
			depth = messages + len(decisions)
		}
		if messages == fewItems {
			break
		}
	}
	return depth
}
