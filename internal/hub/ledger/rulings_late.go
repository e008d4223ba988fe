package ledger

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// Late is an event that was announced as late, and that no commander has dismissed
// or closed since. Nor is it one whose late reports a ruling had already closed.
type Late struct {
	// Event is the ID that it goes by now.
	Event string
	// Changes are those announcements, oldest first. Each names in To only the ID that the event had then.
	Changes []ranking.Change
}

// OpenLate returns the late events, in the order of their first announcements.
// It does not read the disk.
func (l *Ledger) OpenLate() []Late {
	m := l.view()
	// closedFrom gives the first epoch that can count a report of an event which its newest closing left open.
	cleared, closedFrom := map[catalog.ID]uint64{}, map[catalog.ID]int64{}
	for _, r := range m.newest().rules.InForce() {
		for _, event := range r.Events {
			id := m.currentID(event)
			cleared[id] = max(cleared[id], r.LastChange)
			if r.Action.Closes() {
				closedFrom[id] = m.newest().rules.Settings.EpochOf(r.At)
			}
		}
	}
	var open []Late
	places := map[catalog.ID]int{}
	for _, change := range m.changes {
		if change.Type != ranking.Belated {
			continue
		}
		for _, event := range change.To {
			id := m.currentID(event)
			if change.Seq <= cleared[id] || change.Epoch < closedFrom[id] {
				continue
			}
			if _, known := places[id]; !known {
				places[id], open = len(open), append(open, Late{Event: id.String()})
			}
			own, late := change, &open[places[id]]
			own.To = []string{event}
			late.Changes = append(late.Changes, own)
		}
	}
	return open
}

// announcedLate reports whether an announcement with a Seq above after calls the event late.
func (m *memory) announcedLate(id catalog.ID, after uint64) bool {
	return slices.ContainsFunc(m.changes, func(c ranking.Change) bool {
		return c.Type == ranking.Belated && c.Seq > after && slices.ContainsFunc(c.To, func(event string) bool { return m.currentID(event) == id })
	})
}

// currentID follows the merges of an ID from a ruling or an announcement.
func (m *memory) currentID(event string) catalog.ID {
	id, _ := catalog.ParseID(event) // the ledger records only what parses
	if current, ok := m.catalog().Resolve(id); ok {
		return current
	}
	return id
}
