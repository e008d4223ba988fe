package calls

import (
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"crest/internal/step/parallel"
)

// pending spares an update most uses of its indexed batch, which costs a search for each key that is written or read.
type pending struct {
	db *pebble.DB
	// written has a hash of each key in the indexed batch. Any other is read from db.
	written map[uint64]struct{}
	// unread are plain batches, for keys that the update will not read again. They follow the indexed one.
	unread []*pebble.Batch
}

// update writes all of a change, or none.
func update(db store, change func(index)) error {
	if err := context.Cause(db.health); err != nil {
		return err
	}
	batch, p := db.NewIndexedBatch(), &pending{db: db.DB, written: map[uint64]struct{}{}, unread: []*pebble.Batch{db.NewBatch()}}
	defer func() {
		for _, used := range append(p.unread, batch) {
			_ = used.Close() // That only frees it.
		}
	}()
	if err := guard(func() error { change(index{batch, batch, p}); return nil }); err != nil {
		return err
	}
	size := batch.Len()
	for _, part := range p.unread {
		size += part.Len()
	}
	whole := db.NewBatchWithSize(size)
	defer whole.Close()
	for _, part := range slices.Concat([]*pebble.Batch{batch}, p.unread) {
		if err := whole.Apply(part, nil); err != nil {
			return err
		}
	}
	defer db.keepPace(size)
	return whole.Commit(pebble.NoSync)
}

// readerOf returns what has the newest value of a key.
func (x index) readerOf(k []byte) pebble.Reader {
	if x.pending != nil {
		if _, written := x.pending.written[xxhash.Sum64(k)]; !written {
			return x.pending.db
		}
	}
	return x.stored
}

// unread returns an index for writing the keys of tables that no update reads.
func (x index) unread() index {
	if x.pending == nil {
		return x
	}
	return index{changes: x.pending.unread[0]}
}

// chunk is how many threads or messages are worth handing to another core.
const chunk = 48

// inParallel calls do for each of some values, on all cores. No call may write what another reads.
func inParallel[T any](values []T, do func(part int, value T)) {
	failures := make([]error, (len(values)+chunk-1)/chunk)
	parallel.Each(len(failures), func(part int) {
		failures[part] = guard(func() error {
			for _, value := range values[part*chunk : min((part+1)*chunk, len(values))] {
				do(part, value)
			}
			return nil
		})
	})
	must(errors.Join(failures...))
}

// writeAll calls write for each of some values. It does so on all cores if it isLast, and the update reads none of their keys afterwards.
func writeAll[T any](x index, isLast bool, values []T, write func(index, T)) {
	if x.pending == nil || !isLast {
		for _, value := range values {
			write(x, value)
		}
		return
	}
	first := len(x.pending.unread)
	for range (len(values) + chunk - 1) / chunk {
		x.pending.unread = append(x.pending.unread, x.pending.db.NewBatch())
	}
	inParallel(values, func(part int, value T) { write(index{changes: x.pending.unread[first+part]}, value) })
}
