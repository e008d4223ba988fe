package store

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
)

// witnessLag is how long the witness may stay unsynced. A sync before each
// receipt would be a third one on every report's path.
const witnessLag = time.Second

// root is the start of one of bbolt's two meta pages, which its commits write in
// turn: a page header of 16 bytes, then fields that end in the transaction's
// number and their FNV-1a sum.
type root [80]byte

func (r *root) transaction() uint64 { return binary.NativeEndian.Uint64(r[64:]) }
func (r *root) pageSize() int64     { return int64(binary.NativeEndian.Uint32(r[24:])) }

func (r *root) whole() bool {
	sum := fnv.New64a()
	sum.Write(r[16:72])
	return sum.Sum64() == binary.NativeEndian.Uint64(r[72:])
}

// witness is a small file that is written after each commit. bbolt takes a
// damaged root for a torn commit and falls back to the one before, which would
// drop acknowledged reports. The witness has a spare root, and knows how far the
// log reached. It is never ahead of what was durable, so it raises no false alarm.
//
// The file holds reach (8 bytes), the newest root, and a CRC-32C.
type witness struct {
	file    *os.File
	logPath string
	syncing atomic.Bool

	reach uint64
	spare root
}

func openWitness(dir string) (*witness, error) {
	w := &witness{logPath: filepath.Join(dir, logFile)}
	var err error
	if w.file, err = os.OpenFile(filepath.Join(dir, witnessFile), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	saved := w.encode()
	n, _ := w.file.ReadAt(saved, 0) // One that is short or damaged knows nothing.
	if payload, ok := verify(nil, saved[:n]); ok && n == len(saved) {
		w.reach, w.spare = binary.BigEndian.Uint64(payload), root(payload[8:])
	}
	return w, nil
}

func (w *witness) encode() []byte {
	return newEntry("", nil, slices.Concat(seqKey(w.reach), w.spare[:])).value
}

// note records a commit. A witness that cannot be written only falls behind.
func (w *witness) note(reach uint64) {
	w.reach = reach
	if log, err := os.Open(w.logPath); err == nil {
		w.spare, _ = w.newestRoot(log)
		_ = log.Close()
	}
	_, _ = w.file.WriteAt(w.encode(), 0)
	if w.syncing.CompareAndSwap(false, true) {
		time.AfterFunc(witnessLag, func() {
			w.syncing.Store(false)
			_ = w.file.Sync()
		})
	}
}

// newestRoot returns the later of the log's whole roots, and how many are whole.
func (w *witness) newestRoot(log *os.File) (newest root, whole int) {
	pageSize := int64(os.Getpagesize())
	if w.spare.whole() {
		pageSize = w.spare.pageSize()
	}
	for page := range int64(2) {
		var r root
		if _, err := log.ReadAt(r[:], page*pageSize); err == nil && r.whole() {
			if whole++; r.transaction() >= newest.transaction() {
				newest = r
			}
		}
	}
	return newest, whole
}

// mendRoot puts back the newest root if it is damaged. The pages that it points
// to are intact, since bbolt reuses them only after the next commit, which would
// have replaced the surviving root.
func (w *witness) mendRoot() error {
	if w == nil || !w.spare.whole() {
		return nil
	}
	log, err := os.OpenFile(w.logPath, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	if survivor, whole := w.newestRoot(log); whole != 1 || survivor.transaction()+1 != w.spare.transaction() {
		return nil
	}
	slog.Warn("the report log's newest root was damaged, and is restored from its spare; check the disk", "file", w.logPath)
	_, err = log.WriteAt(w.spare[:], int64(w.spare.transaction()%2)*w.spare.pageSize())
	return err
}

// forget must come before the log is replaced by one that reaches less far.
func (w *witness) forget() error {
	w.reach, w.spare = 0, root{}
	if _, err := w.file.WriteAt(w.encode(), 0); err != nil {
		return err
	}
	return w.file.Sync()
}

func (w *witness) close() error {
	if w == nil {
		return nil
	}
	return errors.Join(w.file.Sync(), w.file.Close())
}
