package calls

import (
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// A crew's report is a decision like any other, but it never counts as a commander's having seen the row.

// isUnread reports whether a row is open with something that no commander has seen: a message, or a crew's word that nobody was found.
func (x index) isUnread(r *row) bool {
	if r.State() != call.Open || len(r.Decisions) == 0 {
		return r.State() == call.Open
	}
	made := x.decisionsOn(r)
	for _, d := range slices.Backward(made) {
		if d.Report == "" {
			break
		} else if d.Report == call.NobodyFound {
			return true
		}
	}
	return !x.isSeenBy(r, commandersOf(made)...)
}

// commandersOf returns the keys of the decisions that are no crew's.
func commandersOf(made []storedDecision) (keys []uint64) {
	for _, d := range made {
		if d.Report == "" {
			keys = append(keys, d.key)
		}
	}
	return keys
}

func isNamedBy(m *scene.Message, decisionKeys []uint64) bool {
	return slices.ContainsFunc(m.Marks, func(mark scene.Mark) bool { return slices.Contains(decisionKeys, mark.Key) })
}

// isSeenBy reports whether each of a row's messages is named by one of some decisions.
func (x index) isSeenBy(r *row, decisionKeys ...uint64) bool {
	for it := range x.items(r, true) {
		if !isNamedBy(&x.storedMessage(it.Key).Message, decisionKeys) {
			return false
		}
	}
	return true
}

// standingReport returns the index of a crew's last report among a row's decisions, or -1.
// Its undoing or a new owner ends a report. A rescue also ends when a caller writes again, or a commander leaves the row open.
func (x index) standingReport(r *row, made []storedDecision) int {
	var undone []uint64
	for i, d := range slices.Backward(made) {
		switch {
		case slices.Contains(undone, d.key):
		case d.Report == call.Rescued && (i < len(made)-1 || !x.isSeenBy(r, d.key)), d.Report == "" && d.Owner != nil:
			return -1
		case d.Report != "":
			return i
		default:
			undone = append(undone, d.Undoes)
		}
	}
	return -1
}
