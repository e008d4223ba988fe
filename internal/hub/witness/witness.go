// Package witness remembers, apart from a hub's state folder, how far that
// folder has come. No folder can tell by itself that it has been emptied or put
// back from an older copy; compared with its witness, it can.
//
// Whatever a hub promises goes first to its state folder, then to the witness,
// and only then to a peer or a reader.
package witness

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"crest/internal/base/boltfile"
	"crest/internal/hub/ledger"
)

// format is the version of the file. One that names none has format 1.
const format = "1"

var (
	key       = []byte("record") // of the one bucket, and of the Record in it
	formatKey = []byte("format")
)

// Position is the place of an entry in the replicated log.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Before orders positions as Raft's elections do.
func (p Position) Before(other Position) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

// Record is all that a witness holds. Its zero value knows nothing.
type Record struct {
	// Seeded means that Term and Last cover every promise ever made to other hubs.
	Seeded bool `json:"sworn"`
	// Term is the highest term in which the hub may have voted, and Last the
	// furthest entry that it may have acknowledged.
	Term  uint64       `json:"term"`
	Last  Position     `json:"last"`
	Reach ledger.Reach `json:"reach"`
}

// Join returns the least Record that covers both.
func (r Record) Join(other Record) Record {
	r.Seeded, r.Term, r.Reach = r.Seeded || other.Seeded, max(r.Term, other.Term), r.Reach.Join(other.Reach)
	if r.Last.Before(other.Last) {
		r.Last = other.Last
	}
	return r
}

// Witness is an open witness. It is safe for concurrent use.
type Witness struct {
	db boltfile.DB

	mu     sync.Mutex
	record Record
}

// Open opens the witness in dir, or starts one there. Only one process can
// have it open.
func Open(dir string) (*Witness, error) {
	db, err := boltfile.Create(filepath.Join(dir, "witness.db"))
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another process has the witness in %s open; stop that hub or cluster first", dir)
	}
	if err != nil {
		return nil, fmt.Errorf(`opening the witness in %s: %w; delete it if it is damaged, or set "witness" in the hub's settings to a writable folder`, dir, err)
	}
	w := &Witness{db: db}
	err = db.View(func(tx *bolt.Tx) error {
		b := tx.Bucket(key)
		if b == nil {
			return nil
		}
		if found := b.Get(formatKey); found != nil && string(found) != format {
			return fmt.Errorf("it has format %q, and this crest reads %q; upgrade crest", found, format)
		}
		return json.Unmarshal(b.Get(key), &w.record)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reading the witness in %s: %w", dir, err), w.db.Close())
	}
	return w, nil
}

// Close closes the witness.
func (w *Witness) Close() error { return w.db.Close() }

// Record returns what the witness holds.
func (w *Witness) Record() Record {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.record
}

// Raise makes the witness cover r, durably.
func (w *Witness) Raise(r Record) error {
	return w.change(func(was Record) Record { return was.Join(r) })
}

// NoteReach is Raise for a ledger.
func (w *Witness) NoteReach(r ledger.Reach) error { return w.Raise(Record{Reach: r}) }

// ForgetPromises forgets the promises made to other hubs, and keeps the ledger's reach.
func (w *Witness) ForgetPromises() error {
	return w.change(func(was Record) Record { return Record{Reach: was.Reach} })
}

func (w *Witness) change(to func(Record) Record) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := to(w.record)
	value, err := json.Marshal(next)
	if err != nil {
		return err
	}
	err = w.db.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(key)
		if err != nil {
			return err
		}
		return errors.Join(b.Put(formatKey, []byte(format)), b.Put(key, value))
	})
	if err != nil {
		return fmt.Errorf("writing the witness %s: %w; check that disk and its free space", w.db.Path(), err)
	}
	w.record = next
	return nil
}
