package ledger

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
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
	cleared := map[catalog.ID]uint64{}
	var closings []rules.Ruling
	for _, r := range m.newest().rules.InForce() {
		for _, event := range r.Events {
			id := m.currentID(event)
			cleared[id] = max(cleared[id], r.LastChange)
		}
		if r.Action.Closes() {
			closings = append(closings, r)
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
			closed := func(r rules.Ruling) bool { return m.closedAllOf(r, event, change.Epoch) }
			if change.Seq <= cleared[id] || slices.ContainsFunc(closings, closed) {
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

// closedAllOf reports whether a closing came after an epoch, and was of the event or of one that it was a part of.
func (m *memory) closedAllOf(closing rules.Ruling, event string, epoch int64) bool {
	// The ranking of an epoch that had been learnt by then still counts all that was closed. The next one shows any new reporters.
	if epoch >= max(m.newest().rules.Settings.EpochOf(closing.At), closing.FromEpoch) {
		return false
	}
	known := m.catalog()
	id, _ := catalog.ParseID(event) // the ledger records only what parses
	named, _ := catalog.ParseID(closing.Events[0])
	return known.Heir(id) == known.Heir(named) || slices.ContainsFunc(known.Orders, func(o catalog.Order) bool {
		return o.Seq == closing.Seq && known.Binds(o, known.Heir(id))
	})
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
