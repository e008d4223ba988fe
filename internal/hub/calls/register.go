// Package calls keeps the life-safety calls at a hub.
//
// The ledger holds a journal of what cloudlets delivered and what commanders decided. The Register
// follows it, keeps both as sets, and keeps the rows that package scene makes of them. Its store is
// only an index of the journal: every hub derives the same one, and derives it again if it is lost.
// Only the scenes, which group the rows that are not closed, are kept in memory, and those up to a bound.
//
// What a row holds and shows, and its state, do not depend on the order of the journal. What the hub
// hands out does, so that it never changes under a commander: a row's ID, its version and its place in line.
package calls

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/contain"
	"crest/internal/base/sleep"
	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

const (
	indexName = "calls-index"
	// IndexDir holds the index, in a hub's folder.
	IndexDir = indexName
	// format changes with the store's layout and with the rules for sorting calls. Any other is derived again.
	format = 13
)

// ErrBehind means that the index is still being derived.
var ErrBehind = errors.New("this hub is still sorting its calls; try again in a moment, or at another hub")

// Journal is the part of the ledger that holds calls.
type Journal interface {
	AddCalls(*call.Entry) (uint64, error)
	CallEntries() uint64
	CallEntry(n uint64) (*call.Entry, error)
	Changed() <-chan struct{}
	RebornAt() time.Time
}

// Counts sums up the calls. It is never changed.
type Counts struct {
	// Open, Acknowledged and Closed count rows. Flood counts those open ones that only a flooding or muted device has called about.
	Open         int `json:"open"`
	Flood        int `json:"flood"`
	Acknowledged int `json:"acknowledged"`
	Closed       int `json:"closed"`
	// LacksClosed means that the closed rows are still being counted.
	LacksClosed bool `json:"-"`
	// Unread counts the other open rows, which are only texts in a language that crest cannot read.
	Unread int `json:"unread,omitempty"`
	// Doubtful counts the open rows that are no calls and may be pleas, unless their senders have since said that they are none.
	Doubtful int `json:"doubtful,omitempty"`
	// Calls counts the reports behind all of them.
	Calls int `json:"calls"`
	// Version rises whenever any row changes. After a restore it goes on from the microsecond of that, above any of the history that was lost.
	Version uint64 `json:"version"`
	// Partial means that the hub shows only recent calls, while it sorts the earlier ones.
	Partial bool `json:"partial,omitempty"`
}

// head is where the index stands.
type head struct {
	Format int
	// Entries is how many it has taken in, and Digest sums up the last.
	Entries, Digest        uint64
	Arrivals, Turns, Moves uint64
	// Awaited counts the messages that only decisions have named.
	Awaited int
	// Posts counts the replies and notices.
	Posts uint64
	// Mark is that of the last caller. It keeps up with the entries' time, so that it goes on rising after a restore.
	Mark uint64
	// Lost counts the entries that could not be read, from FirstLost on.
	Lost, FirstLost uint64
	// Unsorted counts those that sortIn has taken only in part.
	Unsorted uint64 `json:",omitempty"`
	// Restored is that of the last entry.
	Restored time.Time
	// NamesFrom is the time from which the journal has every name that the hubs were done with.
	NamesFrom time.Time
	// Upgraded means that the journal began in an earlier format.
	Upgraded bool
	Doubts   doubts
	Counts   Counts
	Waiting  map[string]int
}

// Register is a hub's index of the calls. It is safe for concurrent use.
type Register struct {
	// Site, if it is set before any decision, names the cut-off node whose own index this is.
	Site string
	// Offset, at such a node, sets the numbers that it hands out apart from those of any other journal.
	Offset uint64
	// IsMirrored is set likewise at a cloudlet that has a mirror. It takes a decision's key.
	IsMirrored func(uint64) bool

	journal Journal
	path    string
	db      store
	memo    *memo
	checkpoints
	// ahead, unless nil, is the entry aheadAt, which Follow will take in next.
	ahead   *call.Entry
	aheadAt uint64
	// rechecked is when Follow last looked for a lost entry.
	rechecked time.Time
	// recent, if set, stands in for this one. A reader holds swapping, so that its store stays open.
	recent   atomic.Pointer[Register]
	swapping sync.RWMutex
	closed   bool
	// damage tells Follow what a reader has met, and blank is set until the index that replaces that one has caught up.
	damage chan error
	blank  atomic.Bool

	// takingSince is when it began the entry that it is taking in, or nil.
	takingSince atomic.Pointer[time.Time]
	// census is nil until somebody asks for the counts of districts.
	census atomic.Pointer[census]
	// grouping is that of the present store. sceneMap is nil until KeepScenes.
	grouping atomic.Pointer[grouping]
	sceneMap atomic.Pointer[Map]
	// scenesAreRead is set by their first reader.
	scenesAreRead atomic.Bool
	// unfetched keeps the last answer of Unfetched.
	unfetched atomic.Pointer[Unfetched]
	// leader is set while this hub collects the calls.
	leader atomic.Pointer[Collector]

	// cautioned has each stale view that has been refused once.
	cautioned sync.Map

	mu      sync.Mutex
	head    head
	changed chan struct{}
}

// Open opens the index in dir. It starts afresh if that cannot be read, or is of another journal.
func Open(dir string, journal Journal) (*Register, error) {
	r := newRegister(filepath.Join(dir, indexName), journal)
	_ = errors.Join(os.RemoveAll(r.path+recentSuffix), os.RemoveAll(r.path+checkpointsSuffix)) // the last run may have left them
	err := r.open()
	if err != nil && !errors.Is(err, errStuck) {
		slog.Info("deriving the index of calls from the ledger again", "cause", err)
		if err = os.RemoveAll(r.path); err == nil {
			err = r.open()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("opening the index of calls %s: %w", r.path, err)
	}
	return r, nil
}

func newRegister(path string, journal Journal) *Register {
	return &Register{journal: journal, path: path, changed: make(chan struct{}), damage: make(chan error, 1)}
}

func (r *Register) open() (err error) {
	if r.db, err = openStore(r.path); err != nil {
		return err
	}
	r.memo = newMemo()
	r.census.Store(nil)
	r.grouping.Store(&grouping{})
	r.unfetched.Store(nil)
	r.announce(head{Format: format})
	if err = guard(func() error { return r.resume(index{stored: r.db}) }); err != nil {
		_ = r.db.Close() // the first error says more
	}
	return err
}

// resume reads the head, and checks that the store has the journal's entries up to there.
func (r *Register) resume(x index) error {
	var at head
	if !x.getJSON(key(headTable), &at) {
		return nil
	}
	if at.Format != format || at.Entries > r.journal.CallEntries() {
		return errDamaged
	}
	last, err := r.journal.CallEntry(at.Entries)
	if cannotCompare := errors.Is(err, ranking.ErrUnreadable); !cannotCompare && (err != nil || digestOf(last) != at.Digest) {
		return errDamaged
	}
	r.announce(at)
	return nil
}

// digestOf tells an entry from the one that another journal has in its place.
func digestOf(e *call.Entry) uint64 {
	var w wire.Writer
	w.Int(e.At.UnixNano())
	if d := e.Decision; d != nil {
		w.Text(d.ID + string(d.State))
		w.Uint(d.Key)
	}
	sum := xxhash.New()
	for _, d := range e.Deliveries {
		for i := range d.Calls {
			d.Calls[i].Write(&w)
			_, _ = sum.Write(w) // It cannot fail.
			w = w[:0]
		}
	}
	_, _ = sum.Write(w)
	return sum.Sum64()
}

// Close closes the store, once Follow has returned. Later readers get ErrBehind.
func (r *Register) Close() error {
	r.swapping.Lock()
	defer r.swapping.Unlock()
	if r.closed {
		return nil
	}
	r.closed = true
	return r.db.Close()
}

// Follow keeps up with the journal until ctx ends. It derives a damaged index again.
func (r *Register) Follow(ctx context.Context) error {
	for ctx.Err() == nil {
		err := r.keepUp(ctx)
		if errors.Is(err, errDamaged) {
			slog.Warn("deriving the index of calls from the ledger again", "cause", err)
			err = r.replaceStore("")
			sleep.For(ctx, retryPause)
		} else if errors.Is(err, ranking.ErrFetching) {
			err = nil
			r.blank.Store(true)
			sleep.For(ctx, retryPause)
		}
		if err != nil {
			return fmt.Errorf("writing the index of calls %s: %w", r.path, err)
		}
	}
	return nil
}

// keepUp takes in what the journal has, and waits for more.
func (r *Register) keepUp(ctx context.Context) error {
	changed := r.journal.Changed()
	at, _ := r.position()
	if err := r.recheckLost(at); err != nil {
		return err
	}
	first, err := r.recentStart(at.Entries)
	if err == nil && first != 0 {
		err = r.deriveBehind(ctx, first)
	} else if err == nil {
		err = r.derive(ctx)
	}
	if err != nil || ctx.Err() != nil {
		return err
	}
	if now, _ := r.position(); first != 0 || at.Entries == 0 && now.Entries > 0 {
		r.dropGiven()
	}
	r.blank.Store(false)
	r.groupSoon()
	select {
	case err = <-r.damage:
	case <-r.db.health.Done():
		err = markDamage(context.Cause(r.db.health))
	case <-changed:
	case <-ctx.Done():
	}
	return err
}

// replaceStore replaces the store with the one at a path, or with an empty one for "".
func (r *Register) replaceStore(with string) error {
	r.swapping.Lock()
	defer r.swapping.Unlock()
	r.blank.Store(true)
	_ = r.db.Close()               // it is thrown away
	r.damage = make(chan error, 1) // what readers have met was in that one
	err := os.RemoveAll(r.path)
	if err == nil && with != "" {
		err = os.Rename(with, r.path)
	}
	if err == nil {
		err = r.open()
	}
	r.closed = err != nil
	return err
}

// derive takes in entries until it has them all, or ctx ends.
func (r *Register) derive(ctx context.Context) (err error) {
	for at, _ := r.position(); err == nil && ctx.Err() == nil && at.Entries < r.journal.CallEntries(); at, _ = r.position() {
		if err = r.takeIn(at); isLost(err) {
			err = r.passLost(ctx, at)
		}
	}
	return err
}

func (r *Register) takeIn(at head) error {
	r.takingSince.Store(new(time.Now()))
	defer r.takingSince.Store(nil)
	e, err := r.readEntry(at.Entries + 1)
	if err != nil {
		return err
	}
	defer r.readAhead(at.Entries + 2)()
	if at, err = r.sortIn(at, e); err != nil {
		return markDamage(err)
	}
	if c := r.census.Load(); c != nil {
		c.follow(shifts{at.Entries, r.memo.shifts})
	}
	r.announce(at)
	return nil
}

// readAhead has another core decode the nth entry, if the journal has it, until the returned function is called.
func (r *Register) readAhead(n uint64) (wait func()) {
	var reading sync.WaitGroup
	if n <= r.journal.CallEntries() {
		reading.Go(func() {
			if e, err := r.journal.CallEntry(n); err == nil {
				r.ahead, r.aheadAt = e, n
			}
		})
	}
	return reading.Wait
}

func (r *Register) readEntry(n uint64) (*call.Entry, error) {
	e := r.ahead
	if r.ahead = nil; e != nil && r.aheadAt == n {
		return e, nil
	}
	return r.journal.CallEntry(n)
}

func (r *Register) announce(at head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.changed)
	r.head, r.changed = at, make(chan struct{})
}

// view reads the index that is shown, as it stands at one moment. If it meets damage, it has Follow mend that,
// and calls read again. It gives ErrBehind if mending takes longer than Patience.
func (r *Register) view(read func(index) error) error {
	err := r.viewOnce(read)
	if !errors.Is(err, errDamaged) {
		return err
	}
	for began := time.Now(); time.Since(began) < Patience; {
		time.Sleep(retryPause)
		if err = r.viewOnce(read); !errors.Is(err, errDamaged) && !errors.Is(err, ErrBehind) {
			return err
		}
	}
	return ErrBehind
}

func (r *Register) viewOnce(read func(index) error) error {
	r.swapping.RLock()
	defer r.swapping.RUnlock()
	shown := r.shown()
	if r.closed || shown == r && r.blank.Load() {
		return ErrBehind
	}
	moment := shown.db.NewSnapshot()
	defer moment.Close()
	err := markDamage(contain.Run(func() error { return guard(func() error { return read(index{stored: moment}) }) }))
	if !errors.Is(err, errDamaged) {
		return err
	}
	select {
	case r.damage <- err:
	default:
	}
	return err
}

func (r *Register) position() (head, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.head, r.changed
}

// CatchUp waits until the index that is shown has all that the ledger has now, or returns ErrBehind after so long.
func (r *Register) CatchUp(ctx context.Context, patience time.Duration) error {
	return r.catchUpTo(ctx, r.journal.CallEntries(), patience)
}

func (r *Register) catchUpTo(ctx context.Context, goal uint64, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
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
	at.Counts.Partial = at.Counts.Partial || r.blank.Load()
	if c := r.leader.Load(); c != nil {
		return at.Counts, c.lines()
	}
	return at.Counts, at.Waiting
}

// Stuck returns an error while calls that are committed do not become rows.
func (r *Register) Stuck() error {
	const longestEntry = 10 * time.Second
	if since := r.shown().takingSince.Load(); since != nil && time.Since(*since) > longestEntry {
		return fmt.Errorf("new calls have not reached the index %s for %v; check its disk", r.path, time.Since(*since).Round(time.Second))
	}
	return nil
}
