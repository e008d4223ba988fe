package calls

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
)

// A key is its table's letter and then numbers, each 8 bytes, big-endian. A scene goes by its number.
const (
	headTable       = 'm' // the head
	cursorsTable    = 'c' // a producer's ID: its call.Cursor
	scenesTable     = 's' // scene: the scene
	historyTable    = 'h' // scene, n: its nth message or decision
	linesTable      = 'l' // line, turn: a scene and its position, in the order of the board
	movesTable      = 'o' // n: the key that the nth scene to move had in its line, and the scene
	namesTable      = 'n' // hash of a name: a scene, and how long its history was when it got that name
	successorsTable = 'x' // a message's key: that of the one which replaced it
	voicesTable     = 'v' // sender, scene: that sender's last word there
	sendersTable    = 'd' // sender: their newest scenes
	followersTable  = 'f' // scene: the newest scenes that follow it
	parkedTable     = 'w' // sender, n: a later word that has come before any call; sender: how many
	carriedTable    = 'i' // hash of producer and reporter: the seq there of the imported copy of their first call
	callersTable    = 'r' // hash of list, mark: a sender who has called
	outcomesTable   = 'e' // entry: what its decision did
	changesTable    = 'u' // entry, scene: the state that its decision replaced
	foldsTable      = 'k' // hash of producer, seq: a call of format 4 that stood for others
	spotsTable      = 'p' // map cell: the spots of format 4's scenes that are not closed
)

// pastAnyKey sorts after whatever follows a prefix in a key.
var pastAnyKey = bytes.Repeat([]byte{0xff}, 17)

// index is the store at one moment, with the changes that are yet to be written. Its methods fail by must.
type index struct {
	stored pebble.Reader
	// changes holds nil for a key that is deleted.
	changes map[string][]byte
}

type failure struct{ error }

// must ends the function that guard runs, if there is an error.
func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func guard(run func() error) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = cause.error
		default:
			panic(cause)
		}
	}()
	return run()
}

// update writes all of a change, or none.
func update(db store, change func(index)) error {
	if err := context.Cause(db.health); err != nil {
		return err
	}
	x := index{db, map[string][]byte{}}
	if err := guard(func() error { change(x); return nil }); err != nil {
		return err
	}
	batch := db.NewBatch()
	defer batch.Close()
	for _, k := range slices.Sorted(maps.Keys(x.changes)) { // neighbours are quicker to insert
		if value := x.changes[k]; value == nil {
			_ = batch.Delete([]byte(k), nil) // only an indexed batch can fail
		} else {
			_ = batch.Set([]byte(k), value, nil)
		}
	}
	return batch.Commit(pebble.NoSync)
}

func key(table byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), table)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func lastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

func cursorKey(producer string) []byte { return append(key(cursorsTable), producer...) }

func hashOf(parts ...string) uint64 {
	var sum xxhash.Digest
	sum.Reset()
	for _, part := range parts {
		_, _ = sum.Write(binary.AppendUvarint(make([]byte, 0, 4), uint64(len(part)))) // neither can fail
		_, _ = sum.WriteString(part)
	}
	return sum.Sum64()
}

// get returns nil for a key that is absent. The value must not be changed.
func (x index) get(k []byte) []byte {
	if value, changed := x.changes[string(k)]; changed {
		return value
	}
	value, held, err := x.stored.Get(k)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	must(err)
	defer held.Close()
	return bytes.Clone(value)
}

// put deletes the key if the value is nil.
func (x index) put(k, value []byte) { x.changes[string(k)] = value }

// scan goes through the stored keys that have a prefix, rising or falling, from start on if that is set. It sees no changes.
func (x index) scan(prefix, start []byte, falling bool) iter.Seq[*pebble.Iterator] {
	return func(yield func(*pebble.Iterator) bool) {
		span := pebble.IterOptions{LowerBound: prefix, UpperBound: slices.Concat(prefix, pastAnyKey)}
		if start != nil && falling {
			span.UpperBound = append(slices.Clone(start), 0)
		} else if start != nil {
			span.LowerBound = start
		}
		keys, err := x.stored.NewIter(&span)
		must(err)
		defer keys.Close()
		first, next := keys.First, keys.Next
		if falling {
			first, next = keys.Last, keys.Prev
		}
		for more := first(); more && yield(keys); more = next() {
		}
		must(keys.Error())
	}
}
