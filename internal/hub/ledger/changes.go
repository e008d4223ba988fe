package ledger

import (
	"slices"
	"sort"

	"crest/internal/model/ranking"
)

func (m *memory) absorbChanges(changes []ranking.Change) {
	m.changes = m.changes.Append(changes...)
	for _, c := range changes {
		ofProvisional := slices.ContainsFunc(c.From, func(event string) bool { return numberOf(event).Provisional() })
		if c.Type != ranking.Merge && c.Type != ranking.Split || ofProvisional {
			m.notices = append(m.notices, c)
		}
	}
}

// lastKeptChange returns the Seq of the last announcement that no restore has lost, or 0.
func (m *memory) lastKeptChange() uint64 {
	if m.changes.Len() == 0 {
		return 0
	}
	return m.changes.At(m.changes.Len() - 1).Seq
}

func (m *memory) lastChange() uint64 {
	return max(m.lastKeptChange(), m.past.LastChange, m.operations.used.LastChange)
}

// Changes returns every announcement whose Seq is above after, in order.
func (l *Ledger) Changes(after uint64) []ranking.Change {
	changes := l.view().changes
	return changes.From(sort.Search(changes.Len(), func(i int) bool { return changes.At(i).Seq > after }))
}

// LastChange returns the Seq of the last of the Changes, or 0.
func (l *Ledger) LastChange() uint64 { return new(l.view()).lastKeptChange() }

// LastChanges returns up to so many of them.
func (l *Ledger) LastChanges(count int) []ranking.Change {
	changes := l.view().changes
	return changes.From(max(changes.Len()-count, 0))
}

// ChangesOf returns those that name an event.
func (l *Ledger) ChangesOf(event string) []ranking.Change {
	return orEmpty(slices.DeleteFunc(l.view().changes.Mentioning(event), func(c ranking.Change) bool {
		return !slices.Contains(c.From, event) && !slices.Contains(c.To, event)
	}))
}
