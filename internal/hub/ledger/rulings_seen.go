package ledger

import (
	"fmt"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// lastChangeSeen returns the newest announcement that a ruling's author knew of, for a step looks past the later ones.
// It refuses a closing whose event was merged or split after the announcement that its author names.
func (l *Ledger) lastChangeSeen(r rules.Ruling, key string, c Conditions) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	m := &l.mem
	claimed := m.lastChange()
	if r.LastChange > 0 || c.GivesLastChange {
		claimed = min(claimed, r.LastChange)
	}
	if !r.Action.Closes() || len(r.Events) != 1 || m.keys[key] != nil {
		return claimed, nil
	}
	event, seen := r.Events[0], claimed
	keptFrom := step.ReshapedKeptFrom(m.openEpoch(r.At), m.newest().rules.Settings.Epoch())
	for _, change := range m.changes.Mentioning(event) {
		if change.Type != ranking.Merge && change.Type != ranking.Split || !slices.Contains(change.From, event) {
			continue
		}
		// Seen covers what a ruling has brought.
		if isNews := change.Seq > claimed && (change.Ruling == 0 || c.Seen == nil); isNews {
			return 0, &Conflict{fmt.Sprintf("%s has changed since you looked (announcement %d, a %s), so your ruling was not recorded; look again, and repeat it if it is still right",
				event, change.Seq, change.Type)}
		}
		// Whoever had seen the merge would have named the event that it left.
		tookTheID := change.Type == ranking.Merge && !slices.Contains(change.To, event)
		if canBeTakenBack := change.Ruling == 0 && change.Epoch >= keptFrom; tookTheID && canBeTakenBack {
			seen = min(seen, change.Seq-1)
		}
	}
	return seen, nil
}
