package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
)

// heldEntry keeps a report that has no seq. Its retries share its key. One
// without an id has no retries, and is told from its equals by unique.
func heldEntry(key retryKey, content []byte, unique uint64) entry {
	if key != (retryKey{}) {
		unique = 0
	}
	sum := sha256.Sum256(content)
	return newEntry(waitingTable, append(sum[:16], seqKey(unique)...), bytes.Clone(content))
}

// heldEntries keeps the reports of records that must give up their seqs.
func heldEntries(records []record) (entries []entry) {
	for _, r := range records {
		if key, err := r.key(); err == nil && !r.void() {
			entries = append(entries, heldEntry(key, r.content, r.hash))
		}
	}
	return entries
}

// hold saves reports while the store is Holding.
func (s *Store) hold(reports []pending) {
	entries := make([]entry, len(reports))
	for i, p := range reports {
		entries[i], *p.result = heldEntry(p.key, p.content, rand.Uint64()), Result{Held: true}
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

// admitHeld moves the held reports to the end of the log. One that the log has
// already is a retry. One whose id the log has for another report is kept too,
// since its sender was told that it is safe.
func (s *Store) admitHeld() error {
	for {
		entries, err := s.disk.held(nil)
		if len(entries) == 0 {
			return s.notice(err)
		}
		var fresh []pending
		for i, e := range entries {
			content, _ := verify(e.key, e.value)
			key, _ := record{content: content}.key()
			p := pending{key: key, content: content}
			if original := s.findOriginal(p); original.Err != nil && !errors.Is(original.Err, ErrConflict) {
				return original.Err
			} else if !original.Repeated {
				fresh = append(fresh, p)
			}
			entries[i].value = nil
		}
		if err := s.append(fresh, entries...); err != nil {
			return err
		}
		slog.Info("held reports are in the log now", "reports", len(fresh), "saved", s.Head())
	}
}
