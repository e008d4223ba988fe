package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

const (
	// shards divides the retry keys by their first byte.
	shards = 256
	// shardTurn is how many reports are saved between one shard's turn and the next's.
	shardTurn = 256
	// unindexedTail is how many of the newest reports may be missing from retryTable.
	unindexedTail = shards * shardTurn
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
	var w wire.Writer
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

func keysOfAll(after uint64, records []record) [][]retryKey {
	keys := make([][]retryKey, len(records))
	for i, r := range records {
		keys[i] = r.keys(after + uint64(i) + 1)
	}
	return keys
}

// retryIndex finds a saved report by its retry key.
//
// Keys are random, so writing each with its report would cost a page of the
// table a report. Instead they wait in memory, and the shards take turns to be
// written, many neighbouring keys at once. The turns follow from seq alone, so
// after a crash the log's tail tells what was waiting.
type retryIndex struct {
	mu      sync.RWMutex
	waiting [shards]map[retryKey]uint64
	// through is the last report that it has learnt of.
	through uint64
}

func (x *retryIndex) clear() {
	x.mu.Lock()
	defer x.mu.Unlock()
	clear(x.waiting[:])
	x.through = 0
}

// knows reports whether a key that is not found is absent from the reports up to head.
func (x *retryIndex) knows(head uint64) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.through >= head
}

// find returns the seq of the report with a key, or 0.
func (x *retryIndex) find(d *disk, key retryKey) (uint64, error) {
	if key == (retryKey{}) {
		return 0, nil
	}
	x.mu.RLock()
	seq := x.waiting[key[0]][key]
	x.mu.RUnlock()
	if seq != 0 {
		return seq, nil
	}
	payload, err := d.get(retryTable, key[:])
	if payload == nil {
		return 0, err
	}
	return wire.NewReader(payload).Fixed64(), nil
}

// dueShards returns the shards whose turn comes as the log grows from after to through.
func dueShards(after, through uint64) map[byte]bool {
	due := map[byte]bool{}
	for turn := after/shardTurn + 1; turn <= through/shardTurn; turn++ {
		due[byte(turn%shards)] = true
	}
	return due
}

// entries returns what to write along with the reports that follow seq after
// and have the given keys.
func (x *retryIndex) entries(after uint64, keys [][]retryKey) (entries []entry) {
	add := func(key retryKey, seq uint64) { entries = append(entries, entry{retryTable, key[:], seqKey(seq)}) }
	due := dueShards(after, after+uint64(len(keys)))
	for shard := range due {
		for key, seq := range x.waiting[shard] {
			add(key, seq)
		}
	}
	for i := range keys {
		for _, key := range keys[i] {
			if due[key[0]] {
				add(key, after+uint64(i)+1)
			}
		}
	}
	// bbolt takes rising keys in linear time, and others in quadratic.
	slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	return entries
}

// committed notes that those reports and entries are durable.
func (x *retryIndex) committed(after uint64, keys [][]retryKey) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := range keys {
		for _, key := range keys[i] {
			if x.waiting[key[0]] == nil {
				x.waiting[key[0]] = map[retryKey]uint64{}
			}
			x.waiting[key[0]][key] = after + uint64(i) + 1
		}
	}
	for shard := range dueShards(after, after+uint64(len(keys))) {
		clear(x.waiting[shard])
	}
	x.through = after + uint64(len(keys))
}

// recover learns the keys of the reports up to head, which are durable. A damaged
// report is left out, so that the cloudlet still starts, and gives ErrCorrupt.
func (x *retryIndex) recover(d *disk, head uint64) (damage error) {
	if x.through > head {
		x.clear()
	}
	for after := max(x.through, head-min(head, unindexedTail)); after < head; {
		records, err := d.records(after, head, scanChunk)
		keys := keysOfAll(after, records)
		if errors.Is(err, ErrCorrupt) {
			damage, keys = err, append(keys, nil)
		} else if err != nil {
			return err
		}
		// One at a time, since a shard's turn says nothing of the keys that follow it.
		for i := range keys {
			x.committed(after, keys[i:i+1])
			after++
		}
	}
	return damage
}
