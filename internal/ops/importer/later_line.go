package importer

import "crest/internal/step/feature"

// laterLines are the rows of a round that are looked up again once the rest is saved. Each adds a note to a call
// that an earlier line of the round is about to make, or must not overtake such a row.
type laterLines struct {
	items []*item
	// senders has those of the items. It is true for one whose every further row must wait.
	senders map[string]bool
}

func (l *laterLines) take(it *item, holdsSender bool) {
	if l.senders == nil {
		l.senders = map[string]bool{}
	}
	l.items, l.senders[it.Reporter] = append(l.items, it), holdsSender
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
