// Package tape is a file of entries that only grows, with a small state that each commit replaces.
//
// No commit writes to a page that an earlier one needs, so a power cut may garble
// every page that is being written. The file has four parts:
//
//	preface   its owner's, and never touched here
//	roots     two slots, which commits take in turn
//	body      whole pages of entries, each written once
//
// A root has the state, and the entries that do not fill a page yet. So a small commit writes
// only its root. A larger one first appends to the body, and syncs that.
//
// A damaged root looks like a torn commit, and the root before it then stands. Spare prevents
// that, by copying the newest root to a second file.
package tape

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"crest/internal/base/durable"
)

// The file's layout. Most of the first three parts is a hole, which takes no space.
const (
	PageBytes    = 4 << 10
	PrefaceBytes = 64 << 10
	SlotBytes    = 480 << 10
	BodyAt       = PrefaceBytes + 2*SlotBytes
)

// ErrDamaged means that the file is not as it was written.
var ErrDamaged = errors.New("the file is damaged")

// File is the part of an *os.File that a Tape uses.
type File interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
}

// Tape is an open file. One goroutine may write, while any read.
type Tape struct {
	file, spare File
	newest      atomic.Pointer[root]
	// spared is what the spare is known to hold of this file, or nil.
	spared *root
}

// Create begins an empty tape, which has no spare.
func Create(file File) *Tape {
	t := &Tape{file: file}
	t.newest.Store(&root{id: rand.Uint64()})
	return t
}

// Finish gives a tape from Create its first state, in both roots.
func (t *Tape) Finish(state []byte) error {
	_, first := t.Commit(state, nil)
	_, second := t.Commit(state, nil)
	return cmp.Or(first, second)
}

// Found is what Open learnt of the roots.
type Found struct {
	// BadRoot means that a commit was torn, or a root damaged. Unless that had been spared, it is lost.
	BadRoot bool
	// SpareFits means that the spare is this file's. SpareState is its state, whichever file's it is.
	SpareFits  bool
	SpareState []byte
}

// Is reports whether a file has a tape's root.
func Is(file io.ReaderAt) bool {
	return readRoot(file, slotAt(0)) != nil || readRoot(file, slotAt(1)) != nil
}

// Open finds the last commit, and writes nothing. Settle must come before the next.
func Open(file, spare File) (*Tape, Found, error) {
	patient := durable.Patient(file)
	older, newer, copied := readRoot(patient, slotAt(0)), readRoot(patient, slotAt(1)), readRoot(spare, 0)
	if older.rank() > newer.rank() {
		older, newer = newer, older
	}
	found := Found{BadRoot: !older.isWhole()}
	if copied != nil && (!newer.isWhole() || copied.follows(newer) && (copied.whole || found.BadRoot)) {
		newer = copied
	}
	if newer == nil {
		return nil, found, fmt.Errorf("%w: it has no root", ErrDamaged)
	}
	t := &Tape{file: file, spare: spare}
	if t.newest.Store(newer); copied != nil {
		if found.SpareFits, found.SpareState = copied.id == newer.id, copied.state; found.SpareFits {
			t.spared = copied
		}
	}
	return t, found, nil
}

// Settle makes durable what Open found. After a kill or a failed sync, the newest root may exist only in
// the kernel's cache, and even count as clean there. So it is written again, while the spare guards it.
func (t *Tape) Settle(found Found) error {
	r := t.newest.Load()
	switch {
	case t.spared == r:
	case found.SpareFits && t.spared.number > r.number, !found.SpareFits && (found.BadRoot || found.SpareState != nil):
		return t.file.Sync() // The spare is a sign of loss, and must stay until that has been committed.
	default:
		_ = t.Spare() // A full disk must not stop a start.
	}
	return writeSynced(t.file, r.encoded, slotAt(r.number))
}

// Undo must follow a commit that failed. Once it has succeeded, that commit has not happened.
func (t *Tape) Undo() error {
	_, err := t.Commit(t.State(), nil)
	return err
}

// State returns that of the last commit.
func (t *Tape) State() []byte { return t.newest.Load().state }

// End returns the place after the last entry.
func (t *Tape) End() int64 { return t.newest.Load().end }

// Commit makes a state and some entries durable, all or none, and returns the entries' places.
func (t *Tape) Commit(state []byte, entries [][]byte) ([]int64, error) {
	last, places := t.newest.Load(), make([]int64, len(entries))
	size := len(last.tail)
	for _, e := range entries {
		if size += len(e) + frameBytes; len(e) > maxEntryBytes {
			return nil, fmt.Errorf("an entry of %d bytes is too large", len(e))
		}
	}
	data := append(make([]byte, 0, size), last.tail...)
	for i, e := range entries {
		places[i] = last.bodyEnd() + int64(len(data))
		data = last.appendFrame(data, places[i], e)
	}
	pages := len(data) - len(data)%PageBytes
	next := &root{id: last.id, number: last.number + 1, previous: last.sum, end: last.bodyEnd() + int64(size), state: state, tail: slices.Clone(data[pages:])}
	if next.encode(); len(next.encoded) > SlotBytes-PageBytes {
		return nil, fmt.Errorf("a state of %d bytes is too large", len(state))
	}
	if pages > 0 {
		if err := writeSynced(t.file, data[:pages], BodyAt+last.bodyEnd()); err != nil {
			return nil, err
		}
	}
	if err := writeSynced(t.file, next.encoded, slotAt(next.number)); err != nil {
		return nil, err
	}
	t.newest.Store(next)
	return places, nil
}

// Spare copies the newest root to the spare.
func (t *Tape) Spare() error {
	r := t.newest.Load()
	err := writeSynced(t.spare, r.encoded, 0)
	if t.spared = r; err != nil {
		t.spared = nil
	}
	return err
}

// SpareLeadsToBody reports whether the spare lacks only entries that the roots alone hold.
func (t *Tape) SpareLeadsToBody() bool {
	return t.spared != nil && t.spared.bodyEnd() == t.newest.Load().bodyEnd()
}

// ClearSpare must come before the file is replaced by another.
func (t *Tape) ClearSpare() error {
	t.spared = nil
	return writeSynced(t.spare, make([]byte, PageBytes), 0)
}

// WipeSpare is Spare that leaves nothing of earlier roots in that file.
func (t *Tape) WipeSpare() error {
	end := int64(len(t.newest.Load().encoded))
	if err := t.Spare(); err != nil {
		return err
	}
	rest := make([]byte, SlotBytes)
	n, _ := t.spare.ReadAt(rest, end) // The file ends sooner.
	clear(rest)
	return writeSynced(t.spare, rest[:n], end)
}

func writeSynced(file File, data []byte, at int64) error {
	if _, err := file.WriteAt(data, at); err != nil {
		return err
	}
	return file.Sync()
}
