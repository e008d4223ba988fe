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
	known := m.catalog()
	overlay, cleared, closings := known.Overlay(), map[catalog.ID]uint64{}, map[uint64]rules.Ruling{}
	closedBy := map[catalog.ID][]uint64{}
	for _, r := range m.newest().rules.InForce() {
		for _, event := range r.Events {
			id := overlay.Shown(numberOf(event))
			cleared[id] = max(cleared[id], r.LastChange)
		}
		if r.Action.Closes() {
			named := known.Heir(numberOf(r.Events[0]))
			closings[r.Seq], closedBy[named] = r, append(closedBy[named], r.Seq)
		}
	}
	var open []Late
	places := map[catalog.ID]int{}
	for _, change := range m.notices {
		if change.Type != ranking.Belated {
			continue
		}
		for _, event := range change.To {
			// A closing is of the event, or of one that it was a part of.
			id, entry := overlay.Shown(numberOf(event)), known.Heir(numberOf(event))
			cameAfter := func(seq uint64) bool {
				closing, inForce := closings[seq]
				return inForce && m.cameAfter(closing, change.Epoch)
			}
			if change.Seq <= cleared[id] || slices.ContainsFunc(closedBy[entry], cameAfter) ||
				slices.ContainsFunc(overlay.OrdersOn(entry), func(o catalog.Order) bool { return cameAfter(o.Seq) }) {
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

// cameAfter is false for an epoch that had been learnt by the time of a closing: its ranking still counts all that was closed.
func (m *memory) cameAfter(closing rules.Ruling, epoch int64) bool {
	return epoch < max(m.newest().rules.Settings.EpochOf(closing.At), closing.FromEpoch)
}

// announcedLate reports whether an announcement with a Seq above after calls the event late.
func (m *memory) announcedLate(id catalog.ID, after uint64) bool {
	overlay := m.catalog().Overlay()
	return slices.ContainsFunc(m.notices, func(c ranking.Change) bool {
		return c.Type == ranking.Belated && c.Seq > after && slices.ContainsFunc(c.To, func(event string) bool { return overlay.Shown(numberOf(event)) == id })
	})
}
