package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// retryKey finds a report by a reporter and an id. It is zero for an empty id.
type retryKey [16]byte

// relation is what the id in a key is to the report that the key finds.
type relation byte

const (
	own relation = 0
	// aliased is the id that a report was acknowledged with, and that belongs to another.
	aliased relation = 2
	// originating is no id, but the boot and the counter of its origin.
	originating relation = 5
)

func keyOf(is relation, reporter, id string) retryKey {
	if id == "" {
		return retryKey{}
	}
	w := make(wire.Writer, 0, 128)
	w.Text(reporter)
	w.Text(id)
	if is != own {
		w.Byte(byte(is))
	}
	sum := sha256.Sum256(w)
	return retryKey(sum[:])
}

func retryKeyOf(r *report.Report) retryKey { return keyOf(own, r.Reporter, r.ID) }

func originKey(id report.OriginID) retryKey {
	return keyOf(originating, string(seqKey(id.Boot)), string(seqKey(id.Counter)))
}

func keysOf(seq uint64, r *report.Report) []retryKey {
	if r.Again { // A retry still gets its first receipt.
		return nil
	}
	keys := []retryKey{retryKeyOf(r), keyOf(aliased, r.Reporter, unsuffixed(r.ID))}
	// Most reports have their counter as their seq, and are found by that.
	if !r.Origin.IsZero() && r.Origin.ID.Counter != seq {
		keys = append(keys, originKey(r.Origin.ID))
	}
	return slices.DeleteFunc(keys, func(key retryKey) bool { return key == retryKey{} })
}

// The top two bits of a key in the index give its sort. Those of a table, with an entry's number, find its place
// in the file. The other two are for hashes, which find seqs, and may by chance find another report's too.
const sortShift, retrySort, correctionSort = 62, 0, 3

func (t table) key(number uint64) uint64 { return uint64(t)<<sortShift | number }

func (k retryKey) short(sort uint64) uint64 {
	return sort<<sortShift | binary.BigEndian.Uint64(k[:])>>(64-sortShift)
}

func correctionsKey(reporter string) uint64 { return keyOf(own, "", reporter).short(correctionSort) }

// enter adds an entry to the index.
func (d *disk) enter(e entry, place int64) {
	if d.index.Add(e.table.key(e.number), uint64(place)); e.table != logTable {
		return
	}
	stored, _ := decodeRecord(e.number, e.payload) // It has passed its checksum.
	r, _, _ := decodeContent(stored.content)       // A void has none.
	for _, key := range keysOf(e.number, &r) {
		d.index.Add(key.short(retrySort), e.number)
	}
	if r.IsCorrection() && r.Reporter != "" { // A report without a reporter can replace no other.
		d.index.Add(correctionsKey(r.Reporter), e.number)
	}
}

func (d *disk) seqs(key uint64) (seqs []uint64, err error) {
	err = d.use(func() (err error) { seqs, err = d.index.Find(key); return err })
	return seqs, err
}

// find returns the seq of the last report with a key, or 0.
func (d *disk) find(key retryKey) (uint64, error) {
	if key == (retryKey{}) {
		return 0, nil
	}
	seqs, err := d.seqs(key.short(retrySort))
	for _, seq := range slices.Backward(seqs) {
		if r, err := d.record(seq); err != nil {
			return 0, err
		} else if slices.Contains(r.keys(seq), key) {
			return seq, nil
		}
	}
	return 0, err
}
