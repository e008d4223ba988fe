// Package calls keeps the life-safety calls at a hub.
//
// The ledger holds a journal of what cloudlets delivered and what commanders decided.
// The Register follows it, and sorts the calls into scenes, a row of the board each. Its
// file is only an index of the journal: every hub derives the same one, and derives it
// again if it is lost. Nothing that grows with the calls is kept in memory.
package calls

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"
	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/base/mapping"
	"crest/internal/model/call"
)

const (
	fileName = "calls.index"
	// format changes with the file's layout and with the rules for sorting calls. Any other is derived again.
	format = 1
	// One transaction takes entries until it has so many calls.
	callsAtOnce   = 2000
	cachedEntries = 256
	// trimEvery is how many calls may be written before the mapped part of the file is let go. A reading counts as readWork.
	trimEvery = 500
	readWork  = 20
)

// ErrBehind means that the index is still being derived.
var ErrBehind = errors.New("this hub is still sorting its calls; try again in a moment, or at another hub")

// Journal is the part of the ledger that holds calls.
type Journal interface {
	AddCalls(*call.Entry) (uint64, error)
	CallEntries() uint64
	CallEntry(n uint64) (*call.Entry, error)
	Changed() <-chan struct{}
}

// Counts sums up the calls. It is never changed.
type Counts struct {
	// Open, Acknowledged and Closed count scenes. Flood counts those open ones that only a flooding or muted device has called about.
	Open         int `json:"open"`
	Flood        int `json:"flood"`
	Acknowledged int `json:"acknowledged"`
	Closed       int `json:"closed"`
	// Calls counts the reports behind all of them.
	Calls int `json:"calls"`
	// Version rises whenever any scene changes.
	Version uint64 `json:"version"`
	// Partial means that the hub shows only recent calls, while it sorts the earlier ones.
	Partial bool `json:"partial,omitempty"`
}

// head is where the index stands.
type head struct {
	Format int
	// Entries is how many it has taken in, and Digest sums up the last.
	Entries, Digest uint64
	Scenes, Turns   uint64
	Counts          Counts
	Waiting         map[string]int
}

// Register is a hub's index of the calls. It is safe for concurrent use.
type Register struct {
	journal Journal
	path    string
	db      boltfile.DB
	entries *lru.Cache[uint64, *call.Entry]
	touched atomic.Int64
	// recent, if set, stands in for this one. A reader holds swapping, so that its file stays open.
	recent   atomic.Pointer[Register]
	swapping sync.RWMutex

	mu      sync.Mutex
	head    head
	changed chan struct{}
}

// Open opens the index in dir. It starts afresh if the file is damaged, or is of another journal.
func Open(dir string, journal Journal) (*Register, error) {
	r := newRegister(filepath.Join(dir, fileName), journal)
	_ = os.Remove(r.path + recentSuffix) // only a crash leaves one
	err := r.open()
	if errors.Is(err, boltfile.ErrDamaged) {
		slog.Info("deriving the index of calls from the ledger again", "cause", err)
		if err = os.Remove(r.path); err == nil {
			err = r.open()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the index of calls %s: %w", r.path, err)
	}
	return r, nil
}

func newRegister(path string, journal Journal) *Register {
	r := &Register{journal: journal, path: path, changed: make(chan struct{})}
	r.entries, _ = lru.New[uint64, *call.Entry](cachedEntries) // fails only for a size below one
	return r
}

func (r *Register) open() (err error) {
	if r.db, err = boltfile.Create(r.path); err != nil {
		return err
	}
	err = r.db.Update(func(tx *bolt.Tx) error {
		for _, name := range buckets {
			if _, err := tx.CreateBucketIfNotExists(name); err != nil {
				return err
			}
		}
		r.head = head{Format: format}
		index{tx}.load(metaBucket, metaBucket, &r.head)
		if r.head.Entries == 0 {
			return nil
		}
		if last, err := r.journal.CallEntry(r.head.Entries); err != nil || r.head.Format != format || digestOf(last) != r.head.Digest {
			return fmt.Errorf("%w: it is of another ledger or release", boltfile.ErrDamaged)
		}
		return nil
	})
	if err != nil {
		return errors.Join(err, r.db.Close())
	}
	return nil
}

func digestOf(e *call.Entry) uint64 {
	data, _ := json.Marshal(e) // it was read from JSON
	return xxhash.Sum64(data)
}

// Close closes the file.
func (r *Register) Close() error { return r.db.Close() }

// Follow keeps up with the journal until ctx ends.
func (r *Register) Follow(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := r.journal.Changed()
		at, _ := r.position()
		first, err := r.recentStart(at.Entries)
		if err == nil && first != 0 {
			err = r.deriveBehind(ctx, first)
		} else if err == nil {
			err = r.derive(ctx)
		}
		if err != nil {
			return fmt.Errorf("writing the index of calls %s: %w", r.path, err)
		}
		await(ctx, changed)
	}
	return nil
}

// derive takes in entries until it has them all, or ctx ends.
func (r *Register) derive(ctx context.Context) (err error) {
	for at, _ := r.position(); err == nil && ctx.Err() == nil && at.Entries < r.journal.CallEntries(); at, _ = r.position() {
		err = r.takeIn(at)
	}
	return err
}

func (r *Register) takeIn(at head) error {
	at.Waiting = maps.Clone(at.Waiting)
	err := r.db.Update(func(tx *bolt.Tx) (err error) {
		var last *call.Entry
		taken := 0
		for s := newSorter(index{tx}, &at); taken < callsAtOnce && at.Entries < r.journal.CallEntries(); taken++ {
			if last, err = r.entry(at.Entries + 1); err != nil {
				return err
			}
			at.Entries++
			taken += s.take(last)
		}
		at.Digest = digestOf(last)
		index{tx}.store(metaBucket, metaBucket, at)
		r.trim(tx, taken)
		return nil
	})
	if err != nil {
		return r.dropIfDamaged(err)
	}
	r.announce(at)
	return nil
}

func (r *Register) announce(at head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.head, r.changed = at, make(chan struct{})
}

// dropIfDamaged has the next start derive the index again.
func (r *Register) dropIfDamaged(err error) error {
	if errors.Is(err, boltfile.ErrDamaged) {
		_ = os.Remove(r.path) // it may be gone already
		return fmt.Errorf("%w; restart the hub, which derives it from the ledger again", err)
	}
	return err
}

func (r *Register) trim(tx *bolt.Tx, work int) {
	if r.touched.Add(int64(work)) >= trimEvery {
		r.touched.Store(0)
		mapping.Trim(tx)
	}
}

func (r *Register) view(read func(index) error) error {
	r.swapping.RLock()
	defer r.swapping.RUnlock()
	r = r.shown()
	return r.dropIfDamaged(r.db.View(func(tx *bolt.Tx) error {
		defer r.trim(tx, readWork)
		return read(index{tx})
	}))
}

func (r *Register) entry(n uint64) (*call.Entry, error) {
	if e, ok := r.entries.Get(n); ok {
		return e, nil
	}
	e, err := r.journal.CallEntry(n)
	if err == nil {
		r.entries.Add(n, e)
	}
	return e, err
}

func (r *Register) position() (head, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.head, r.changed
}

// CatchUp waits until the index that is shown has all that the ledger has now, or returns ErrBehind after so long.
func (r *Register) CatchUp(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for goal := r.journal.CallEntries(); ; {
		_, swapped := r.position()
		at, changed := r.shown().position()
		if at.Entries >= goal {
			return nil
		}
		select {
		case <-changed:
		case <-swapped:
		case <-ctx.Done():
			return ErrBehind
		}
	}
}

// Counts returns the sums, and how many calls wait at each cloudlet that has any. The map must not be changed.
func (r *Register) Counts() (Counts, map[string]int) {
	at, _ := r.shown().position()
	return at.Counts, at.Waiting
}
