package calls

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/syndtr/goleveldb/leveldb"
	dberrors "github.com/syndtr/goleveldb/leveldb/errors"
	"github.com/syndtr/goleveldb/leveldb/filter"
	"github.com/syndtr/goleveldb/leveldb/iterator"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/util"

	"crest/internal/base/wire"
)

// The index is a LevelDB, since each call adds several keys at random, and a B-tree would rewrite a page for each.
// A key is its table's letter and then numbers, each 8 bytes, big-endian. A scene goes by its number.
const (
	headTable    = 'm' // the head
	entriesTable = 'e' // entry: nothing; a gap shows that a write was lost
	cursorsTable = 'c' // a producer's ID: its call.Cursor
	scenesTable  = 's' // scene: the scene
	historyTable = 'h' // scene, n: its nth message or decision
	linesTable   = 'l' // line, turn: a scene and its position, in the order of the board
	namesTable   = 'n' // hash of a name: the scene of an ID, an event, a house, a sender or a call's key
	voicesTable  = 'v' // hash of sender, scene: that sender's last word there
	spotsTable   = 'p' // map cell: the spots of scenes that are not closed
)

var errDamaged = errors.New("it is damaged, or is of another ledger or release")

// openStore never syncs its log: what a power cut takes is derived again. It holds about 16 MB in memory.
func openStore(path string) (*leveldb.DB, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	return leveldb.OpenFile(path, &opt.Options{
		Filter: filter.NewBloomFilter(10), OpenFilesCacheCapacity: 200, DisableSeeksCompaction: true,
	})
}

func damaged(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, wire.ErrMalformed) || errors.Is(err, fs.ErrNotExist) || dberrors.IsCorrupted(err)
}

// index is the store at one moment, with the changes that are yet to be written. Its methods fail by must.
type index struct {
	stored leveldb.Reader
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
func update(db *leveldb.DB, change func(index)) error {
	x := index{db, map[string][]byte{}}
	if err := guard(func() error { change(x); return nil }); err != nil {
		return err
	}
	var batch leveldb.Batch
	for _, k := range slices.Sorted(maps.Keys(x.changes)) { // neighbours are quicker to insert
		if value := x.changes[k]; value == nil {
			batch.Delete([]byte(k))
		} else {
			batch.Put([]byte(k), value)
		}
	}
	return db.Write(&batch, nil)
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
	value, err := x.stored.Get(k, nil)
	if errors.Is(err, leveldb.ErrNotFound) {
		return nil
	}
	must(err)
	return value
}

// put deletes the key if the value is nil.
func (x index) put(k, value []byte) { x.changes[string(k)] = value }

// scan goes through the stored keys that have a prefix, rising or falling, from start on if that is set. It sees no changes.
func (x index) scan(prefix, start []byte, falling bool) iter.Seq[iterator.Iterator] {
	return func(yield func(iterator.Iterator) bool) {
		span := util.BytesPrefix(prefix)
		if start != nil && falling {
			span.Limit = append(slices.Clone(start), 0)
		} else if start != nil {
			span.Start = start
		}
		keys := x.stored.NewIterator(span, nil)
		defer keys.Release()
		first, next := keys.First, keys.Next
		if falling {
			first, next = keys.Last, keys.Prev
		}
		for more := first(); more && yield(keys); more = next() {
		}
		must(keys.Error())
	}
}
