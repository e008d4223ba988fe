package store

import (
	"bytes"
	"fmt"
	"slices"

	bolt "go.etcd.io/bbolt"
)

// A damaged key looks absent, and so do those that a damaged page hides. Only whole
// neighbours on each side of a key's place prove that it is absent, and in retryTable
// only if they belong together: each of its entries ends in the start of the next key.
// An entry from before format 4 has no such link, until a key is put after it.
const seqSize, linkSize = 8, 8

// firstKey is below every retry key, and links to the lowest. The table's
// sequence number is 1 once it has that entry.
var firstKey = []byte{0}

func linkTo(key []byte) []byte { return slices.Concat(key, make([]byte, linkSize))[:linkSize] }

// item is an entry that has passed its checksum, or zero.
type item struct{ key, payload []byte }

func (i item) link() []byte { return i.payload[min(seqSize, len(i.payload)):] }

// locate returns the entry with a key, or else the two between which it belongs.
// They are valid only during the transaction.
func locate(b *bolt.Bucket, t table, key []byte) (found, before, after item, err error) {
	c := b.Cursor()
	k, v := c.Seek(key)
	payload, whole := verify(k, v)
	after = item{k, payload}
	if whole && bytes.Equal(k, key) {
		return after, item{}, item{}, nil
	}
	afterFits := k == nil || whole && bytes.Compare(k, key) > 0
	if k == nil {
		k, v = c.Last()
	} else {
		k, v = c.Prev()
	}
	payload, whole = verify(k, v)
	before = item{k, payload}
	beforeFits := k == nil && b.Sequence() == 0 || whole && bytes.Compare(k, key) < 0
	linked := t != retryTable || len(before.link()) == 0 || bytes.Equal(before.link(), linkTo(after.key))
	if !afterFits || !beforeFits || !linked {
		err = fmt.Errorf("an entry of the %s table is missing or fails its checksum: %w", t, ErrCorrupt)
	}
	return item{}, before, after, err
}

// putLinked sets a retry key to a seq.
func putLinked(b *bolt.Bucket, key, seq []byte) error {
	set := func(key, seq, link []byte) error {
		return b.Put(key, newEntry(retryTable, key, slices.Concat(seq, link)).value)
	}
	found, before, after, err := locate(b, retryTable, key)
	switch {
	case err != nil:
		return err
	case found.key != nil:
		return set(key, seq, found.link())
	case before.key == nil:
		before = item{firstKey, seqKey(0)}
		if err := b.SetSequence(1); err != nil {
			return err
		}
	}
	if err := set(key, seq, linkTo(after.key)); err != nil {
		return err
	}
	return set(before.key, before.payload[:seqSize], linkTo(key))
}
