// Package witness remembers, apart from a hub's state folder, how far that
// folder has come. No folder can tell by itself that it has been emptied or put
// back from an older copy; compared with its witness, it can.
//
// Whatever a hub promises goes first to its state folder, then to the witness,
// and only then to a peer or a reader.
package witness

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"crest/internal/base/boltfile"
	"crest/internal/base/durable"
	"crest/internal/hub/ledger"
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
	// RestoredIn is the last term before the latest restore. A log that ends in it, or before, is of what was replaced.
	RestoredIn uint64 `json:"restored_in,omitempty"`
	// Heard is the furthest that other hubs have said was committed, while this one lacked it.
	Heard Commit `json:"heard,omitzero"`
}

// Commit says that a majority has acknowledged an entry, and that the ledger has had so many facts.
type Commit struct {
	Position
	Facts uint64 `json:"facts"`
}

// Join returns the further of the two.
func (c Commit) Join(other Commit) Commit {
	if c.Facts = max(c.Facts, other.Facts); c.Before(other.Position) {
		c.Position = other.Position
	}
	return c
}

// since returns zero for a Commit of a log that a restore has replaced.
func (c Commit) since(restoredIn uint64) Commit {
	if c.Term <= restoredIn {
		return Commit{}
	}
	return c
}

// Join returns the least Record that covers both.
func (r Record) Join(other Record) Record {
	r.Seeded, r.Term, r.Reach = r.Seeded || other.Seeded, max(r.Term, other.Term), r.Reach.Join(other.Reach)
	r.RestoredIn = max(r.RestoredIn, other.RestoredIn)
	r.Heard = r.Heard.since(r.RestoredIn).Join(other.Heard.since(r.RestoredIn))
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
	// seal stays as the file held it, for as long as the file is taken for a copy.
	seal     durable.Seal
	odometer *durable.Odometer
}

const fileName = "witness.db"

// Open opens the witness in dir, or starts one there. Only one process can
// have it open. A damaged one is set aside, and so is as good as lost.
func Open(dir string) (*Witness, error) {
	path := filepath.Join(dir, fileName)
	w, err := open(path)
	if errors.Is(err, boltfile.ErrDamaged) {
		slog.Error("the witness is damaged, so a new one takes its place; check its disk", "path", path, "error", err)
		if err = os.Rename(path, path+".damaged"); err == nil {
			w, err = open(path)
		}
	}
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, fmt.Errorf("another process has the witness in %s open; stop that hub or cluster first", dir)
	case errors.Is(err, errLaterFormat):
		return nil, fmt.Errorf("reading the witness in %s: %w", dir, err)
	case err != nil:
		return nil, fmt.Errorf(`opening the witness in %s: %w; set "witness" in the hub's settings to a writable folder`, dir, err)
	}
	return w, nil
}

func open(path string) (*Witness, error) {
	db, err := boltfile.CreateChecked(path)
	if err != nil {
		return nil, err
	}
	odometer, err := durable.OpenOdometer(path)
	w := &Witness{db: db, odometer: odometer}
	if err := errors.Join(err, db.View(w.read)); err != nil {
		return nil, errors.Join(err, db.Close())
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

// Hear keeps another hub's word of a commit, if that goes beyond all that this hub has acknowledged or heard.
func (w *Witness) Hear(c Commit) error {
	if r := w.Record(); !r.Last.Before(c.Position) || r.Join(Record{Heard: c}).Heard == r.Heard {
		return nil
	}
	return w.Raise(Record{Heard: c})
}

// Copied reports whether the file is a copy, or has had one written over it. It may then lack promises.
func (w *Witness) Copied() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.copied()
}

func (w *Witness) copied() bool { return w.seal != durable.Seal{} && !w.odometer.Vouches(w.seal) }

// Adopt raises the witness by r, and takes the file for the original from then on.
func (w *Witness) Adopt(r Record) error {
	return w.change(func(was Record) Record {
		w.seal = w.odometer.Next(w.seal, 0)
		return was.Join(r)
	})
}

// AdoptCopy has the copy of a stopped hub's witness take the place of its original, which
// must not run again. It does not if the original is still there, and differs or cannot be read.
func AdoptCopy(dir, original string) error {
	copied, err := os.ReadFile(filepath.Join(dir, fileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	was, err := os.ReadFile(filepath.Join(original, fileName))
	if level := err == nil && bytes.Equal(was, copied); !level && !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	w, err := Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(w.Adopt(Record{}), w.Close())
}

// Seed makes the witness cover the Join of every other hub's, and with that every promise that this hub made.
func (w *Witness) Seed(others Record) error {
	others.Seeded = true
	return w.Adopt(others)
}

// Restore gives up the entries that the hub has acknowledged. It keeps the ledger's reach, and the
// term, or least if that is higher, so that no log from before passes as newer than one from after.
func (w *Witness) Restore(reach ledger.Reach, least uint64) error {
	return w.change(func(was Record) Record {
		term := max(was.Term, least)
		return Record{Term: term, RestoredIn: term, Reach: was.Reach.Join(reach)}
	})
}

// Rejoin is Seed for a hub that was restored while the others were not. It gives up the term that the restore took, and a reach that it guessed.
func (w *Witness) Rejoin(others Record) error {
	return w.change(func(was Record) Record {
		w.seal, others.Seeded = w.odometer.Next(w.seal, 0), true
		if was.Reach.Guessed <= others.Reach.Guessed {
			others.Reach = others.Reach.Join(was.Reach)
		}
		return others
	})
}

func (w *Witness) change(to func(Record) Record) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := to(w.record)
	original := !w.copied()
	if original {
		w.seal = w.odometer.Next(w.seal, 1)
	}
	if err := w.db.Update(func(tx *bolt.Tx) error { return w.write(tx, next) }); err != nil {
		return fmt.Errorf("writing the witness %s: %w; check that disk and its free space", w.db.Path(), err)
	}
	if w.record = next; original {
		w.odometer.Show(w.seal)
	}
	return nil
}

// GoOnAlone gives up what the hub has acknowledged to hubs that are gone, and makes the witness cover more than any ledger does.
func (w *Witness) GoOnAlone(reach ledger.Reach) error {
	return w.change(func(was Record) Record {
		w.seal = w.odometer.Next(w.seal, 0)
		return Record{Seeded: true, Term: was.Term, RestoredIn: was.RestoredIn, Reach: was.Reach.Join(reach)}
	})
}
