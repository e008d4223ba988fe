package store

import (
	"encoding/binary"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"crest/internal/base/boltfile"
	"crest/internal/base/wire"
)

// note is a small file that is written over in place, and synced by that write.
type note struct {
	file    *os.File
	failing atomic.Bool
}

func openNote(path string) (*note, []byte, error) {
	return openNoteWith(path, os.O_RDWR|os.O_CREATE|unix.O_DSYNC)
}

func openNoteWith(path string, flags int) (*note, []byte, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, nil, err
	}
	content, _ := io.ReadAll(file) // One that is short or damaged knows nothing.
	return &note{file: file}, content, nil
}

func (n *note) write(content []byte) error {
	_, err := n.file.WriteAt(content, 0)
	if failed := n.failing.Swap(err != nil); err != nil && !failed {
		slog.Error("cannot write a witness, so a later loss may go unnoticed; check the disk", "error", err)
	}
	return err
}

// witness is written after each commit, and before its receipts. bbolt takes a
// damaged root for a torn commit and falls back to the one before, which would
// drop acknowledged reports. The witness has a spare root and a spare state, and
// knows how far the log reached. It is never ahead of what was durable, so it
// raises no false alarm.
//
// The file holds reach (8 bytes), the newest root and a CRC-32C, and then the
// state with its length and a CRC-32C of its own.
type witness struct {
	*note
	logPath string
	// outer is nil if the log has none.
	outer *outerWitness

	reach uint64
	spare boltfile.Root
	state []byte
}

func openWitness(dir string) (*witness, error) {
	const firstPart = 8 + len(boltfile.Root{}) + 4
	n, content, err := openNote(filepath.Join(dir, witnessFile))
	if err != nil {
		return nil, err
	}
	w := &witness{note: n, logPath: filepath.Join(dir, logFile)}
	if len(content) < firstPart {
		return w, nil
	}
	if payload, ok := verify(nil, content[:firstPart]); ok {
		w.reach, w.spare = binary.BigEndian.Uint64(payload), boltfile.Root(payload[8:])
	}
	w.state, _ = verify(nil, wire.NewReader(content[firstPart:]).Bytes())
	return w, nil
}

func (w *witness) save() error {
	content := wire.Writer(newEntry("", nil, slices.Concat(seqKey(w.reach), w.spare[:])).value)
	content.Bytes(newEntry("", nil, slices.Clone(w.state)).value)
	return w.write(content)
}

// correct adds to a state from the disk what the witnesses know, and reports
// whether that found reports to be missing.
func (w *witness) correct(saved *state) (missing bool) {
	saved.Reach = max(saved.Reach, w.reach)
	return w.outer.correct(saved)
}

// record notes a commit. A witness that cannot be written only falls behind.
func (w *witness) record(now state) {
	var outer sync.WaitGroup
	defer outer.Wait()
	outer.Go(func() { w.outer.record(now) })
	w.reach, w.state = now.Reach, now.encode()
	if log, err := os.Open(w.logPath); err == nil {
		w.spare, _, _ = boltfile.NewestRoot(log)
		_ = log.Close()
	}
	_ = w.save()
}

// mendRoot puts back the newest root if it is damaged. The pages that it points
// to are intact, since bbolt reuses them only after the next commit, which would
// have replaced the surviving root.
func (w *witness) mendRoot() error {
	if w == nil || !w.spare.Whole() {
		return nil
	}
	log, err := os.OpenFile(w.logPath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	survivor, whole, err := boltfile.NewestRoot(log)
	if whole != 1 || survivor.Transaction()+1 != w.spare.Transaction() {
		return err
	}
	slog.Warn("the report log's newest root was damaged, and is restored from its spare; check the disk", "file", w.logPath)
	_, err = log.WriteAt(w.spare[:], int64(w.spare.Transaction()%2)*w.spare.PageSize())
	return err
}

// forget must come before the log's file is replaced by one that holds next, and may reach less far.
func (w *witness) forget(next state) error {
	w.reach, w.spare = min(w.reach, next.Reach), boltfile.Root{}
	if err := w.save(); err != nil {
		return err
	}
	return w.outer.lower(next)
}

func (w *witness) unvouched() bool { return w != nil && w.outer.unvouched() }

func (w *witness) close() error {
	if w == nil {
		return nil
	}
	if w.outer != nil {
		_ = w.outer.file.Close() // Each write was synced.
	}
	return w.file.Close()
}
