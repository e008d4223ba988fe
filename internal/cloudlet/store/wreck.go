package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"log/slog"
	"maps"
	"os"
	"slices"

	"crest/internal/base/boltfile"
)

// maxEntryBytes is above the largest report, and any state.
const maxEntryBytes = 1 << 20

// wreck is what a log's file still holds, found without the tree that should lead to it.
// That includes old copies from free pages, and what a failed commit left there.
type wreck struct {
	file *os.File
	// records and held are by rising seq or place.
	records, held []fragment
	// newest is the state of the highest commit, or zero.
	newest state
}

// fragment locates an entry's payload.
type fragment struct {
	number   uint64
	at, size int64
}

func openWreck(path string) (*wreck, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	w := &wreck{file: file}
	if err := boltfile.Carve(file, info.Size(), maxEntryBytes, w.take); err != nil {
		slog.Error("cannot read part of the report log; check the disk", "error", err)
	}
	byNumber := func(a, b fragment) int { return cmp.Compare(a.number, b.number) }
	slices.SortFunc(w.records, byNumber)
	slices.SortFunc(w.held, byNumber)
	return w, nil
}

func (w *wreck) close() {
	if w != nil {
		_ = w.file.Close() // It was only read.
	}
}

// take tells the tables apart by the lengths of their keys.
func (w *wreck) take(e boltfile.Entry) {
	if len(e.Key) > heldKeySize {
		return
	}
	payload, whole := verify(e.Key, e.Value)
	f := fragment{at: e.At + int64(len(e.Key)), size: int64(len(payload))}
	switch {
	case !whole:
	case len(e.Key) == seqSize:
		f.number = binary.BigEndian.Uint64(e.Key)
		w.records = append(w.records, f)
	case len(e.Key) == heldKeySize:
		f.number = binary.BigEndian.Uint64(e.Key[1:])
		w.held = append(w.held, f)
	case bytes.Equal(e.Key, stateKey):
		if s, err := decodeState(payload); err == nil && s.Commit > w.newest.Commit {
			w.newest = s
		}
	}
}

func (w *wreck) read(f fragment) ([]byte, error) {
	payload := make([]byte, f.size)
	_, err := w.file.ReadAt(payload, f.at)
	return payload, err
}

func (w *wreck) record(f fragment) (record, error) {
	payload, err := w.read(f)
	if err != nil {
		return record{}, err
	}
	return decodeRecord(f.number, payload)
}

func numbered(fragments []fragment, number uint64) []fragment {
	search := func(n uint64) int {
		i, _ := slices.BinarySearchFunc(fragments, n, func(f fragment, n uint64) int { return cmp.Compare(f.number, n) })
		return i
	}
	return fragments[search(number):search(number+1)]
}

// sift leaves at most one record for each seq of a log: the one that leads, by the
// chain of hashes, to the record after it or to the state. Where that cannot be
// told, it keeps a record that has no rival. For a state without a Hash, the newest stands in.
func (w *wreck) sift(of state) error {
	known := of
	if of.Hash == 0 {
		known = w.newest
	}
	var kept []fragment
	var after record // the last that was kept
	for len(w.records) > 0 {
		seq := w.records[len(w.records)-1].number
		rivals := numbered(w.records, seq)
		w.records = w.records[:len(w.records)-max(len(rivals), 1)]
		hasAfter := len(kept) > 0 && kept[len(kept)-1].number == seq+1 && !after.void() && !asMigrated(new(heldAs(after.content).Report))
		fitting, chosen := map[uint64]record{}, fragment{}
		for _, f := range rivals {
			r, err := w.record(f)
			if err != nil {
				return err
			}
			leadsOn := !hasAfter || r.void() || chain(r.hash, after.reading, after.content).hash == after.hash
			if seq == known.Head {
				leadsOn = r.hash == known.Hash
			}
			if seq <= of.Head && leadsOn {
				fitting[r.hash], chosen = r, f
			}
		}
		if len(fitting) == 1 {
			kept = append(kept, chosen)
			for _, r := range fitting {
				after = r
			}
		}
	}
	slices.Reverse(kept)
	w.records = kept
	return nil
}

// follow moves the newest state over the records that continue it beyond doubt.
func (w *wreck) follow() error {
	for {
		next := map[uint64]bool{}
		for _, f := range numbered(w.records, w.newest.Head+1) {
			r, err := w.record(f)
			if err != nil {
				return err
			}
			if chain(w.newest.Hash, r.reading, r.content).hash == r.hash {
				next[r.hash] = true
			}
		}
		if len(next) != 1 {
			return nil
		}
		w.newest.Head, w.newest.Hash = w.newest.Head+1, slices.Collect(maps.Keys(next))[0]
	}
}

// lastSeq returns the highest seq that follows another in the file, or 0.
func (w *wreck) lastSeq() uint64 {
	for _, f := range slices.Backward(w.records) {
		if f.number == 1 || len(numbered(w.records, f.number-1)) > 0 {
			return f.number
		}
	}
	return 0
}
