package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"crest/internal/base/durable"
	"crest/internal/cloudlet/store/index"
	"crest/internal/cloudlet/store/tape"
)

// disk is the log's file, which is the record, with the index that is made from it.
type disk struct {
	dir, path string
	// hasRoom is as in index.Options, and so is nil for a reader.
	hasRoom func(bytes int) bool
	// fault, which only tests set, can fail any operation.
	fault func() error
	reads atomic.Uint64

	mu          sync.RWMutex // held for writing only to replace these
	file, spare *os.File
	tape        *tape.Tape
	index       *index.Index
	closed      bool

	// found and gaps are what opening the file showed, until the store has dealt with that.
	found tape.Found
	gaps  bool
}

func newDisk(dir string, hasRoom func(int) bool) *disk {
	return &disk{dir: dir, path: filepath.Join(dir, logFile), hasRoom: hasRoom}
}

func (d *disk) readOnly() bool { return d.hasRoom == nil }

// settle opens the file and makes what it finds there durable, or else undoes a failed commit.
// If that fails, an open file can still be read.
func (d *disk) settle() error {
	if err := d.injected(); err != nil {
		return err
	}
	if d.tape == nil {
		return d.open()
	}
	if d.index.Damaged() {
		d.mu.Lock()
		d.index.Close()
		d.openIndex()
		d.mu.Unlock()
	}
	return d.tape.Undo()
}

func (d *disk) open() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err = d.openTape(); err != nil {
		d.release()
		return corrupt(err)
	}
	d.openIndex()
	return nil
}

func (d *disk) openTape() (err error) {
	flags, spareFlags := os.O_RDWR, os.O_RDWR|os.O_CREATE
	if d.readOnly() {
		flags, spareFlags = os.O_RDONLY, os.O_RDONLY
	}
	if d.file, err = os.OpenFile(d.path, flags, 0); err != nil {
		return err
	}
	if d.spare, err = os.OpenFile(filepath.Join(d.dir, witnessFile), spareFlags, 0o600); err != nil && !d.readOnly() {
		return err
	}
	if d.tape, d.found, err = tape.Open(durable.Data{File: d.file}, durable.Data{File: d.spare}); err != nil {
		return fmt.Errorf("no state of the log is intact; move %s away to start a new one: %w", d.path, err)
	}
	if _, err = decodeState(d.tape.State()); err != nil || d.readOnly() {
		return err
	}
	// A repair may just have replaced the name.
	return errors.Join(durable.Sync(d.dir), d.tape.Settle(d.found))
}

// openIndex adds the entries that the index's files lack.
func (d *disk) openIndex() {
	var next int64
	d.index, next = index.Open(index.Options{Dir: filepath.Join(d.dir, indexDir), Seal: d.tape.Seal, HasRoom: d.hasRoom})
	for place, data := range d.tape.Scan(next) {
		d.gaps, next = d.gaps || place != next, tape.After(place, data)
		if d.enter(decodeEntry(data), place); d.index.Due() {
			d.index.Wait()
			d.index.Checkpoint(next)
		}
	}
	d.gaps = d.gaps || next != d.tape.End()
}

// release needs mu. Every write has been synced, or has failed.
func (d *disk) release() {
	if d.index != nil {
		d.index.Close()
	}
	_, _ = d.file.Close(), d.spare.Close()
	d.file, d.spare, d.tape, d.index = nil, nil, nil, nil
}

// close lets go of the files, for good or until the next settle.
func (d *disk) close(forGood bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.release()
	d.closed = forGood
}

// write stores all entries or none. The last is the state. If it fails, settle must follow.
func (d *disk) write(entries []entry) error {
	return d.use(func() error {
		entries, state := entries[:len(entries)-1], entries[len(entries)-1]
		places, err := d.tape.Commit(state.payload, encodeEntries(entries))
		for i, place := range places {
			d.enter(entries[i], place)
		}
		if d.index.Due() {
			d.index.Checkpoint(d.tape.End())
		}
		return err
	})
}

// walk visits a table's entries from a number on, until visit returns false or one is damaged.
// It fails unless the first is there. It reads ahead so many bytes.
func (d *disk) walk(t table, first uint64, ahead int64, visit func(entry) bool) error {
	return d.use(func() error {
		places, err := d.index.Find(t.key(first))
		if err != nil {
			return err
		}
		next := first
		if len(places) > 0 {
			err = d.tape.Read(int64(places[len(places)-1]), ahead, func(data []byte) bool {
				e := decodeEntry(data)
				if e.table != t || e.number != next {
					return e.table != t
				}
				next++
				return visit(e)
			})
		}
		if next > first {
			return nil
		}
		return errors.Join(t.missing(first), err)
	})
}

// usualEntryBytes is more than most entries have.
const usualEntryBytes = 400

func (d *disk) get(t table, number uint64) (payload []byte, err error) {
	err = d.walk(t, number, usualEntryBytes, func(e entry) bool { payload = e.payload; return false })
	return payload, err
}

func (d *disk) use(fn func() error) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	d.reads.Add(1)
	switch err := d.injected(); {
	case err != nil:
		return err
	case d.closed:
		return ErrClosed
	case d.tape == nil:
		return fmt.Errorf("%s could not be opened again after its repair; check the disk", d.path)
	}
	return corrupt(fn())
}

func (d *disk) injected() error {
	if d.fault == nil {
		return nil
	}
	return d.fault()
}

// corrupt gives damage the name that callers know.
func corrupt(err error) error {
	if damaged := errors.Is(err, tape.ErrDamaged) || errors.Is(err, index.ErrDamaged); damaged && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return err
}
