package importer

import (
	"slices"

	"crest/internal/step/feature"
)

// laterLines are the rows of a round that are looked up again once the rest is saved. Each is about a call
// that an earlier line of the round is about to make or change, or must not overtake such a row.
type laterLines struct {
	items []*item
	// senders has those of the items. It is true for one whose every further row must wait.
	senders map[string]bool
	// waiting has the calls that have a line among the items, and sent the notes that the round gives each saved call.
	waiting map[claim]bool
	sent    map[claim][]string
}

func newLaterLines() *laterLines {
	return &laterLines{senders: map[string]bool{}, waiting: map[claim]bool{}, sent: map[claim][]string{}}
}

func (l *laterLines) take(it *item, holdsSender bool) {
	l.items, l.senders[it.Reporter] = append(l.items, it), holdsSender
}

// takesLineOf takes a call's line if its answers will be out of date, and each line after that one.
func (l *laterLines) takesLineOf(call claim, it *item, isOutdated bool) bool {
	if isOutdated || l.waiting[call] {
		l.waiting[call] = true
		l.take(it, false)
	}
	return l.waiting[call]
}

// takesReturning takes a saved call's line that goes back to a note which this round replaces.
func (l *laterLines) takesReturning(in *inquiry) bool {
	if in.noted == nil {
		return false
	}
	sent := l.sent[in.savedCall]
	returns := len(sent) > 0 && sent[len(sent)-1] != in.notes() && (!in.hasNewNotes() || slices.Contains(sent, in.notes()))
	return l.takesLineOf(in.savedCall, in.item, returns)
}

func (l *laterLines) noteSent(in *inquiry) {
	if in.hasNewNotes() {
		l.sent[in.savedCall] = append(l.sent[in.savedCall], in.notes())
	}
}

// takesInTurn takes an all-clear or a correction that a waiting note would undo, and all that its sender says after that.
func (l *laterLines) takesInTurn(it *item) bool {
	isHeld, hasNote := l.senders[it.Reporter]
	waits := it.Reporter != "" && hasNote && (isHeld || it.IsCorrection() || it.stance() == feature.Disputing)
	if waits {
		l.take(it, true)
	}
	return waits
}
