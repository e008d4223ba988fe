package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/zstd"
	fastjson "github.com/segmentio/encoding/json"
	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"crest/internal/base/boltfile"
	"crest/internal/base/contain"
	"crest/internal/base/mapping"
	"crest/internal/base/sealed"
	"crest/internal/model/rules"
)

// The ledger is one bbolt file, and the volumes that hold its earlier facts, steps and calls:
//
//	meta      "format"  the format's number, as text
//	          "rules"   the first rules
//	facts     n         the nth fact, from 1
//	steps     index     the step
//	rankings  index     its ranking, unless it is a Learn
//	snapshots index     what that ranking was counted under
//	catalogs  index     that snapshot's catalog, or a Learn's
//	checkpoints  index  the state after that step, for a few
//	calls     n         the nth entry of the journal of calls, from 1
//	kept      n         the facts of the nth volume that memory needs
//	volumes   "now"     the list of volumes
//	photos    "now"     what stands for the sealed facts of photos and texts
//	applied   "now"     the last fact's index in the replicated log, or 0
//	state     "now"     the state after the last step
//	head-...  "now"     the head of each other part of a step
//	draft     "now"     the draft of the next ranking (draft.go)
//	marks     "now"     every cloudlet's mark
//
// Numbers in keys are 8 bytes, big-endian. Every value but the format and the draft is JSON, or for a part of a step a delta (parts.go),
// in a zstd frame, whose checksum reveals damage. Only those named "now" are ever
// overwritten; each has its own bucket because bbolt rewrites a value's
// neighbours with it.
const (
	fileName = "ledger.db"
	// Each format adds facts and fields to the one before, so the earlier ones are read as they are.
	format = "8"

	metaBucket     = "meta"
	factsBucket    = "facts"
	stepsBucket    = "steps"
	rankingsBucket = "rankings"
	stateBucket    = "state"
	draftBucket    = "draft"
	marksBucket    = "marks"
	appliedBucket  = "applied"

	checkpointsBucket = "checkpoints"
	snapshotsBucket   = "snapshots"
	catalogsBucket    = "catalogs"
	callsBucket       = "calls"
	keptBucket        = "kept"
	volumesBucket     = "volumes"
	photosBucket      = "photos"

	formatKey = "format"
	rulesKey  = "rules"
	nowKey    = "now"
)

// Neither constructor can fail with these options. Each of the four encoders
// keeps twice its window for good, and a step's largest part is far below 1 MB.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil)
)

func readable(stored string) bool {
	return slices.Contains([]string{"1", "2", "3", "4", "5", "6", "7", format}, stored)
}

// trimEvery bounds how much of the file a backup or a snapshot leaves mapped into memory.
const trimEvery = 8 << 20

type disk struct {
	path  string
	shelf *shelf
	// swapping is held while db is in use, since a successor may take its place.
	swapping sync.RWMutex
	db       boltfile.DB
	// read counts the bytes read since the mapping was last trimmed.
	read atomic.Int64
	// others, if set, gives a value from another hub's ledger.
	others func(Place) []byte
	damage atomic.Pointer[error]
	// texts has the last that were made from deltas. The next that is read is often a delta from one of them.
	texts *lru.Cache[textKey, []byte]
}

func newTexts() *lru.Cache[textKey, []byte] {
	texts, _ := lru.New[textKey, []byte](12) // It fails only for a size below 1.
	return texts
}

func openDisk(dir string, open func(path string) (boltfile.DB, error)) (*disk, error) {
	path := filepath.Join(dir, fileName)
	db, err := open(path)
	switch {
	case errors.Is(err, bolterrors.ErrTimeout):
		return nil, fmt.Errorf("another process has the ledger in %s open; stop that hub or cluster first", dir)
	case errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("there is no ledger in %s; check that a hub has run there: %w", dir, fs.ErrNotExist)
	case err != nil:
		return nil, fmt.Errorf("opening the ledger %s: %w", path, withRemedy(err))
	}
	return &disk{path: path, shelf: newShelf(sealed.At(filepath.Join(dir, SealedDir))), db: db, texts: newTexts()}, nil
}

func (d *disk) view(read func(*bolt.Tx) error) error {
	d.swapping.RLock()
	defer d.swapping.RUnlock()
	return d.db.View(read)
}

func (d *disk) close() error {
	d.swapping.RLock()
	defer d.swapping.RUnlock()
	return d.db.Close()
}

// createDisk opens the file for writing, and lays it out if it is new.
func createDisk(dir string, first *rules.Rules) (*disk, error) {
	d, err := openDisk(dir, boltfile.CreateChecked)
	if err != nil {
		return nil, err
	}
	err = d.db.Update(func(tx *bolt.Tx) error {
		if meta := tx.Bucket([]byte(metaBucket)); meta != nil {
			if !readable(string(meta.Get([]byte(formatKey)))) {
				return nil // restore refuses it
			}
			// An older crest would pass over the new facts, and must refuse the file.
			return meta.Put([]byte(formatKey), []byte(format))
		}
		if name, _ := tx.Cursor().First(); name != nil {
			return fmt.Errorf("%w: it lacks its format", boltfile.ErrDamaged)
		}
		packed, err := pack(first)
		if err != nil {
			return err
		}
		return put(tx, []record{{metaBucket, formatKey, []byte(format)}, {metaBucket, rulesKey, packed}})
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("starting the ledger in %s: %w", dir, withRemedy(err)), d.db.Close())
	}
	return d, nil
}

type record struct {
	bucket, key string
	value       []byte
}

func number(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func put(tx *bolt.Tx, records []record) error {
	for _, r := range records {
		b, err := tx.CreateBucketIfNotExists([]byte(r.bucket))
		if err != nil {
			return err
		}
		b.FillPercent = 1 // keys only rise, so a page needs no room for later ones
		if err := b.Put([]byte(r.key), r.value); err != nil {
			return err
		}
	}
	return nil
}

func pack(v any) ([]byte, error) {
	data, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	return compressor.EncodeAll(data, nil), nil
}

// unpack is on a ranking's path at every hub of several. The standard decoder takes five times as long.
func unpack(packed []byte, v any) error {
	data, err := decompressor.DecodeAll(packed, nil)
	if err != nil {
		return err
	}
	return fastjson.Unmarshal(data, v)
}

// recordsOf returns what stores an effect as the nth fact. A ranking waits for this, so its
// parts are packed side by side.
func recordsOf(n, applied uint64, e effect, heads *[parts]head) ([]record, error) {
	var (
		packing contain.Group
		adding  sync.Mutex
		records []record
	)
	// add takes a value, its JSON, or a function that returns that packed.
	add := func(v any, places ...textKey) {
		if len(places) == 0 {
			return
		}
		packing.Go(func() (err error) {
			var packed []byte
			switch v := v.(type) {
			case func() []byte:
				packed = v()
			case []byte:
				packed = compressor.EncodeAll(v, nil)
			default:
				packed, err = pack(v)
			}
			adding.Lock()
			defer adding.Unlock()
			for _, at := range places {
				records = append(records, record{at.bucket, at.key, packed})
			}
			return err
		})
	}
	add(e.fact, textKey{factsBucket, number(n)})
	if applied > 0 {
		add(applied, textKey{appliedBucket, nowKey})
	}
	if e.fact.Reborn != nil {
		add(e.state, textKey{stateBucket, nowKey})
	}
	if e.checkpoint > 0 && e.step == nil {
		add(e.state, textKey{checkpointsBucket, number(e.checkpoint)})
	}
	if e.calls != nil {
		add(e.calls, textKey{callsBucket, number(e.fact.Calls)})
	}
	if e.draft != nil {
		add(e.draft.encode(), textKey{draftBucket, nowKey})
	}
	if e.marks != nil {
		add(e.marks, textKey{marksBucket, nowKey})
	}
	for p, text := range e.texts {
		if e.packed[p] != nil {
			add(e.packed[p], e.placesOf(part(p), heads[p])...)
		} else if text != nil {
			add(text, e.placesOf(part(p), heads[p])...)
		}
	}
	if err := packing.Wait(); err != nil {
		return nil, fmt.Errorf("encoding a ledger entry: %w", err)
	}
	for p, delta := range e.deltas[:statePart] {
		if delta != nil && !e.storesWhole(part(p)) {
			records = append(records, record{historyBuckets[p], number(e.step.Index), delta})
		}
	}
	return records, nil
}

func (e *effect) storesWhole(p part) bool {
	return e.texts[p] != nil && (e.whole || len(e.texts[p]) < e.small)
}

// placesOf returns where a step's new text of a part is stored.
func (e *effect) placesOf(p part, was head) (places []textKey) {
	if isHead := e.fact.Published.Heads.has(p) || p == statePart; isHead && !bytes.Equal(e.texts[p], was.text) {
		places = append(places, textKey{headBuckets[p], nowKey})
	}
	if p == statePart && e.checkpoint > 0 {
		return append(places, textKey{checkpointsBucket, number(e.checkpoint)})
	} else if p != statePart && e.storesWhole(p) {
		return append(places, textKey{historyBuckets[p], number(e.step.Index)})
	}
	return places
}

func (d *disk) store(records []record) error {
	return d.update(func(tx *bolt.Tx) error { return put(tx, records) })
}

func (d *disk) update(change func(*bolt.Tx) error) error {
	d.swapping.RLock()
	defer d.swapping.RUnlock()
	if err := d.db.Update(change); err != nil {
		return fmt.Errorf("writing the ledger: %w; check the hub's disk and its free space", err)
	}
	return nil
}

// get returns a copy of a value, or nil. Transactions stay this short because
// a writer that must grow the file waits for all readers.
func (d *disk) get(bucket, key string) (value []byte, err error) {
	err = d.view(func(tx *bolt.Tx) error {
		if b := tx.Bucket([]byte(bucket)); b != nil {
			value = bytes.Clone(b.Get([]byte(key)))
		}
		if d.read.Add(int64(len(value))) > trimEvery {
			d.read.Store(0)
			mapping.Trim(tx)
		}
		return nil
	})
	if err != nil {
		err = fmt.Errorf("reading the ledger %s: %w", d.path, withRemedy(err))
		if errors.Is(err, boltfile.ErrDamaged) {
			d.damage.Store(&err)
		}
		return nil, err
	}
	if value == nil {
		return d.shelf.get(bucket, numberIn(key))
	}
	return value, nil
}
