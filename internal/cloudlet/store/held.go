package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
)

// heldEntry keeps a report that has no seq, under a key that its retries share.
// One without an id gets one from unique, so that it enters the log once even if
// a merge is repeated. Corrections sort last, to follow what they correct.
func heldEntry(content []byte, unique uint64) entry {
	p := pendingOf(content)
	if p.key == (retryKey{}) {
		content = withIDSuffix(content, unique)
	}
	sum := sha256.Sum256(content)
	if p.corrects != (retryKey{}) {
		sum[0], sum[1] = 0xFF, 0xFF
	}
	return newEntry(waitingTable, sum[:16], bytes.Clone(content))
}

// heldEntries keeps the reports of records that must give up their seqs.
func heldEntries(records []record) (entries []entry) {
	for _, r := range records {
		if !r.void() {
			entries = append(entries, heldEntry(r.content, r.hash))
		}
	}
	return entries
}

// hold saves reports while the store is Holding.
func (s *Store) hold(reports []pending) {
	entries := make([]entry, len(reports))
	for i, p := range reports {
		entries[i], *p.result = heldEntry(p.content, rand.Uint64()), Result{Held: true}
	}
	if s.space.after(sizeOf(reports)) == cutsOnly {
		fail(reports, ErrDiskFull)
	} else if err := s.commit(s.current.Load().state, entries...); err != nil {
		fail(reports, err)
	}
}

// held returns some of the held reports with keys above after, by rising key.
func (d *disk) held(after []byte) (entries []entry, err error) {
	var damage error
	err = d.walk(waitingTable, append(bytes.Clone(after), 0), func(key, value []byte) bool {
		if _, whole := verify(key, value); whole {
			entries = append(entries, entry{waitingTable, bytes.Clone(key), bytes.Clone(value)})
		} else {
			damage = fmt.Errorf("a held report fails its checksum: %w", ErrCorrupt)
		}
		return len(entries) < maxGroup
	})
	return entries, errors.Join(err, damage)
}

// HoldsReports reports whether any wait outside the log, where Scan does not see them.
func (s *Store) HoldsReports() bool {
	entries, err := s.disk.held(nil)
	return len(entries) > 0 || err != nil
}

// admitHeld moves all held reports to the end of the log. It may use the space
// that is kept for cuts, since none is made while it is unfinished.
func (s *Store) admitHeld() error {
	for s.unadmitted.Load() {
		entries, err := s.disk.held(nil)
		if len(entries) == 0 {
			s.unadmitted.Store(err != nil)
			return s.notice(err)
		}
		if err := s.admit(entries); err != nil {
			return err
		}
	}
	return nil
}

// admit numbers some held reports. One that the log has already is a retry. One
// whose id belongs to another was acknowledged too, so it is held again under an alias.
func (s *Store) admit(held []entry) error {
	reports, changes := make([]pending, len(held)), make([]entry, len(held))
	for i, e := range held {
		content, _ := verify(e.key, e.value)
		reports[i], changes[i] = pendingOf(content), entry{e.table, e.key, nil}
	}
	fresh, _ := s.number(originalsFirst(reports))
	for _, p := range reports {
		if errors.Is(p.result.Err, ErrConflict) {
			changes = append(changes, heldEntry(p.alias().content, 0))
		} else if p.result.Err != nil {
			return p.result.Err
		}
	}
	if err := s.append(fresh, changes...); err != nil {
		return err
	}
	slog.Info("held reports are in the log now", "reports", len(fresh), "saved", s.Head())
	return nil
}

// originalsFirst puts each correction after the report that it corrects.
func originalsFirst(reports []pending) (ordered []pending) {
	unplaced := map[retryKey][]pending{}
	for _, p := range reports {
		unplaced[p.key] = append(unplaced[p.key], p)
	}
	var place func(retryKey)
	place = func(key retryKey) {
		alike := unplaced[key]
		delete(unplaced, key)
		for _, p := range alike {
			place(p.corrects)
			ordered = append(ordered, p)
		}
	}
	for _, p := range reports {
		place(p.key)
	}
	return ordered
}
