package ledger

import (
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// RebornAt returns when the ledger last went on from an earlier state, or zero.
func (l *Ledger) RebornAt() time.Time { return l.view().rebornAt }

// MapChanges counts the changes that can put a call in another place or district: those of the gazetteer, the borders and FixedSites.
func (l *Ledger) MapChanges() uint64 {
	m := l.view()
	changes, kept := l.mapChanges.Get(m.newest())
	if !kept {
		changes = m.countPlaceChanges() + m.countSiteChanges()
		l.mapChanges.Add(m.newest(), changes)
	}
	return changes
}

func (m *memory) countPlaceChanges() (changes uint64) {
	newest := m.newest().rules
	for _, ruling := range newest.Rulings {
		if r := newest.Original(ruling); r.Action == rules.AddPlace || r.Action == rules.AddAlias && r.Name != "" {
			changes++
		}
	}
	for _, e := range m.editions {
		if e.loadsMap {
			changes++
		}
	}
	return changes
}

// countSiteChanges leaves out a cloudlet's later moves: its site is fixed only from when it gets one until it first moves.
func (m *memory) countSiteChanges() (changes uint64) {
	sites, hasMoved := map[string]*geo.Point{}, map[string]bool{}
	for _, founder := range m.founders {
		sites[founder.ID] = m.editions[0].rules.Site(founder.ID)
	}
	for _, member := range m.members {
		if was, known := sites[member.ID]; known && !hasMoved[member.ID] && !samePoint(was, member.Site) {
			hasMoved[member.ID] = was != nil
			changes++
		}
		sites[member.ID] = member.Site
	}
	return changes
}
