package ledger

import (
	"encoding/json"

	"crest/internal/base/sealed"
	"crest/internal/model/incident"
)

// ApplyJSON applies a command as a replicated log would deliver it.
func (l *Ledger) ApplyJSON(data []byte) error {
	var c command
	if err := json.Unmarshal(data, &c); err != nil {
		return err
	}
	_, err := l.submit(c)
	return err
}

// SealInto keeps the volumes in another folder.
func (l *Ledger) SealInto(folder sealed.Folder) { l.disk.shelf.folder = folder }

// Memory returns all of memory but what is held in more than one way, and whether a summary is behind it.
func (l *Ledger) Memory() (all any, summarized bool) {
	m := l.view()
	lists := []any{m.changes.From(0), m.incidents.handlings.From(0), m.summary.rare, m.register.Len()}
	summarized = m.summary.volumes > 0
	m.changes, m.incidents, m.summary, m.register, m.state = memory{}.changes, incidentMemory{}, summaryMemory{}, nil, nil
	return append(lists, m), summarized
}

// PhotoMemory returns all that the facts of photos have left in memory.
func (l *Ledger) PhotoMemory() any { return []any{l.mem.photos, l.mem.hiddenShots} }

// LastHeights returns those of the last fact, which is a step's.
func LastHeights(l *Ledger) map[string]incident.Height {
	f, _ := fetch[fact](l.disk, factsBucket, number(l.view().facts))
	return f.Published.Heights
}

// HasSortedAhead reports whether a step's items were sorted before it was stored.
func (s *Membership) HasSortedAhead(index uint64) bool { return s.adopt(index) != nil }

// BreakMemory makes a new epoch's ranking panic in absorb, once it has changed a part of memory.
func (l *Ledger) BreakMemory() { l.mem.revisions = nil }
