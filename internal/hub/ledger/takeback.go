package ledger

import (
	"bytes"
	"errors"
	"fmt"

	bolt "go.etcd.io/bbolt"
)

// A fact is on the disk before memory absorbs it. If that panics, memory is half changed, and the next start would panic too.
// So the write is undone, and memory is read from the disk again. Every hub does the same, so all have refused the command.

// replace stores records, and returns what was in their places. A value is nil if nothing was.
func (d *disk) replace(records []record) (replaced []record, _ error) {
	err := d.update(func(tx *bolt.Tx) error {
		for _, r := range records {
			was := record{bucket: r.bucket, key: r.key}
			if b := tx.Bucket([]byte(r.bucket)); b != nil && r.key == nowKey { // no other is ever overwritten
				was.value = bytes.Clone(b.Get([]byte(r.key)))
			}
			replaced = append(replaced, was)
		}
		return put(tx, records)
	})
	return replaced, err
}

// putBack is the reverse of replace.
func putBack(tx *bolt.Tx, was record) error {
	b := tx.Bucket([]byte(was.bucket))
	switch {
	case was.value != nil:
		return b.Put([]byte(was.key), was.value)
	case was.key == nowKey:
		return tx.DeleteBucket([]byte(was.bucket))
	}
	return b.Delete([]byte(was.key))
}

// takeBack returns the panic, once an empty fact stands for the write, which the witness has counted.
// If that fails, so does the ledger. The caller holds l.applying and l.mu.
func (l *Ledger) takeBack(w write, replaced []record, cause error) error {
	// Its nonce differs, so that a hub which did absorb the fact is seen to have parted.
	empty, err := recordsOf(w.n, w.index, effect{fact: fact{Nonce: ^w.fact.Nonce, Decided: w.fact.Decided}}, nil)
	if err == nil {
		err = l.disk.update(func(tx *bolt.Tx) (err error) {
			for _, was := range replaced {
				err = errors.Join(err, putBack(tx, was))
			}
			return errors.Join(err, put(tx, empty))
		})
	}
	if err == nil && l.mem.branchedFrom != nil {
		err = errors.New("a branch cannot be read again")
	}
	var before memory
	if err == nil {
		err = l.disk.restore(&before)
	}
	if err != nil {
		l.writeErr = fmt.Errorf("%w, after %w", err, cause)
		close(l.failed)
		return l.writeErr
	}
	l.mem = before
	l.announce()
	return cause
}
