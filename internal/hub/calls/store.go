package calls

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"crest/internal/base/durable"
	"crest/internal/base/sleep"
	"crest/internal/base/wire"
)

var errDamaged = errors.New("it is damaged, or is of another ledger or release")

// errStuck means that the store cannot be opened now, although it may be sound. Pebble may hold the folder until the process ends.
var errStuck = errors.New("it cannot be written")

// stuckAfter is how long Pebble may take to give up opening a store after an error.
const stuckAfter = 3 * time.Second

const (
	memTableBytes = 16 << 20
	// With over mostMemTables in memory, the writer waits for the disk. It does so for at most flushPatience for each, so a disk that hangs stops no call.
	mostMemTables = 4
	flushPatience = 2 * time.Second
	cacheBytes    = 64 << 20
	// Memory holds only what has been written or read within tidyEvery. A quiet hub's would otherwise take weeks to fill up.
	tidyEvery = time.Hour
)

// store holds the index. It is Pebble, since each call adds several keys at random, and a B-tree would rewrite a page for each.
// The journal is its write-ahead log: a crash takes it back some 20,000 calls, which are derived again.
type store struct {
	*pebble.DB
	// health ends with the first error of a flush or a compaction, which Pebble would retry for ever. A full disk is waited out instead.
	health context.Context
	disk   *patientDisk
	// giveUp ends the waits for room.
	giveUp context.CancelFunc
	// unchecked counts the bytes that have been written since keepPace last looked.
	unchecked *int
	cache     *pebble.Cache
	tidying   *rate.Limiter
}

// openStore returns a store that holds up to about 64 MB in memory. journal/calls-index.md has the figures.
// On a disk that is too full to open it, an empty store in memory stands in, and the files stay as they are.
func openStore(path string) (store, error) {
	s, err := openStoreOn(vfs.Default, path)
	if !durable.IsFull(err) {
		return s, err
	}
	slog.Warn("the disk is full, so the calls are sorted again in memory; free some space, and restart this hub", "path", path)
	return openStoreOn(vfs.NewMem(), path)
}

func openStoreOn(files vfs.FS, path string) (store, error) {
	open, giveUp := context.WithCancel(context.Background())
	disk := &patientDisk{FS: files, dir: path, open: open}
	disk.warning.Interval = time.Minute
	s, err := openPebble(disk, path)
	if err != nil {
		if giveUp(); durable.IsPassing(err) && !errors.Is(err, errStuck) {
			err = fmt.Errorf("%w: %w", errStuck, err)
		}
		return store{}, err
	}
	s.disk, s.giveUp = disk, giveUp
	disk.serving.Store(true)
	return s, nil
}

func openPebble(disk *patientDisk, path string) (store, error) {
	if err := disk.MkdirAll(path, 0o700); err != nil {
		return store{}, err
	}
	health, fail := context.WithCancelCause(context.Background())
	failUnlessFull := func(err error) {
		if !disk.waitsOut(err) {
			fail(err)
		}
		if health.Err() != nil { // Pebble tries again at once, and for ever.
			time.Sleep(roomCheck)
		}
	}
	cache := pebble.NewCache(cacheBytes)
	defer cache.Unref() // An open store keeps its own reference.
	options := &pebble.Options{
		FS: disk, DisableWAL: true, FormatMajorVersion: pebble.FormatTableFormatV6, Cache: cache, MemTableSize: memTableBytes, MaxOpenFiles: 200, Logger: storeLog{fail},
		EventListener: &pebble.EventListener{BackgroundError: failUnlessFull, DataCorruption: func(info pebble.DataCorruptionInfo) { fail(info.Details) }},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// With Pebble's own 4, each call costs a tenth more, and pages no less.
	options.L0CompactionThreshold = 12
	// Pebble would stop writes until a flush or a compaction succeeds, and nothing can end that wait.
	options.L0StopWritesThreshold, options.MemTableStopWritesThreshold = math.MaxInt32, math.MaxInt32
	// The usual scheduler wakes an idle hub ten times a second. That gains nothing, since a compaction that must wait is started when the last one ends.
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	var db *pebble.DB
	var err error
	opened := make(chan struct{})
	cache.Ref()
	go func() {
		defer close(opened)
		defer cache.Unref()
		db, err = pebble.Open(path, options)
	}()
	if !await(health, opened) {
		select {
		case <-opened:
		case <-time.After(stuckAfter):
			return store{}, fmt.Errorf("%w: %w", errStuck, context.Cause(health))
		}
	}
	if cause := context.Cause(health); err == nil && cause != nil {
		return store{}, errors.Join(cause, db.Close())
	}
	tidying := rate.NewLimiter(rate.Every(tidyEvery), 1)
	tidying.Allow()
	return store{DB: db, health: health, unchecked: new(int), cache: cache, tidying: tidying}, err
}

// keepPace follows a write of so many bytes. It keeps a writer that derives a long journal from filling the memory.
func (s store) keepPace(bytes int) {
	if s.tidying.Allow() {
		_, _ = s.AsyncFlush() // A failure ends the store's health. A memtable that is flushed half empty gets no larger successor.
		release := s.cache.Reserve(cacheBytes)
		release()
	}
	if *s.unchecked += bytes; *s.unchecked < memTableBytes/2 {
		return
	}
	*s.unchecked = 0
	for began := time.Now(); s.Metrics().MemTable.Count > mostMemTables && s.disk.waiting.Load() == 0 && time.Since(began) < flushPatience && sleep.For(s.health, roomCheck); {
	}
}

// writeOut puts what is in memory on the disk. It does not wait for room.
func (s store) writeOut() error {
	flushed, err := s.AsyncFlush()
	for err == nil {
		select {
		case <-flushed:
			return context.Cause(s.health)
		case <-s.health.Done():
			err = context.Cause(s.health)
		case <-time.After(roomCheck):
			if s.disk.waiting.Load() > 0 {
				err = errNoRoom
			}
		}
	}
	return err
}

// Close writes out what is in memory, if the disk takes it.
func (s store) Close() error {
	_ = s.writeOut() // What it leaves is derived again.
	s.giveUp()
	if err := s.DB.Close(); !durable.IsFull(err) {
		return err
	}
	return nil
}

func damaged(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, wire.ErrMalformed) || errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err)
}

// markDamage wraps errDamaged in an error of the store that deriving it again would end.
func markDamage(err error) error {
	if damaged(err) && !errors.Is(err, errDamaged) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

type storeLog struct{ fail context.CancelCauseFunc }

func (storeLog) Infof(string, ...any) {}

func (storeLog) Errorf(format string, args ...any) {
	slog.Error("the index of calls: " + fmt.Sprintf(format, args...))
}

// Fatalf is how Pebble reports a failed write of its manifest, as on a full disk. The store takes no more writes after it.
func (l storeLog) Fatalf(format string, args ...any) {
	failure := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok && durable.IsPassing(cause) {
			failure = cause // Pebble's format would hide it.
		}
	}
	l.fail(failure)
}
