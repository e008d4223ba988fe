package ledger

import (
	"crest/internal/hub/access"
	"crest/internal/model/call"
)

// AddCalls appends an entry to the journal of life-safety calls, and returns its number. The ledger only keeps
// the entries, on disk. Package calls works out what they mean, and takes one that is repeated as it took the first.
func (l *Ledger) AddCalls(entry *call.Entry) (uint64, error) { return l.addCalls(entry, false) }

// AddGraveCalls is AddCalls for a small entry that goes ahead of other calls and photos, and waits for no ranking.
func (l *Ledger) AddGraveCalls(entry *call.Entry) (uint64, error) { return l.addCalls(entry, true) }

func (l *Ledger) addCalls(entry *call.Entry, isGrave bool) (uint64, error) {
	stamped := *entry
	stamped.Format, stamped.Restored = call.Format, l.view().rebornAt
	e, err := l.As(access.Warrant(entry.Warrant)).submit(command{Calls: &stamped, isGrave: isGrave})
	return e.fact.Calls, err
}

// CallEntries counts the entries of that journal.
func (l *Ledger) CallEntries() uint64 {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.mem.callEntries
}

// CallEntry returns its nth entry, from 1.
func (l *Ledger) CallEntry(n uint64) (*call.Entry, error) {
	return fetch[call.Entry](l.disk, callsBucket, number(n))
}

func (m *memory) decideCalls(entry *call.Entry) (effect, error) {
	if d := entry.Decision; d != nil {
		if err := checkAuthor(d.By); err != nil {
			return effect{}, err
		}
	}
	const firstToSay = 6 // Another hub may have stored an earlier entry's fact before its upgrade.
	return effect{fact: fact{Calls: m.callEntries + 1, Continues: entry.Cursors == nil && entry.Format >= firstToSay}, calls: entry}, nil
}
