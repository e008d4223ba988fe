package calls

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/sleep"
	"crest/internal/model/call"
	"crest/internal/model/ranking"
)

// Deriving a week's index takes minutes, and new calls cannot wait for that. So the journal
// has every cursor now and then, and an index that is far behind has a second one begin at the last such entry.

const (
	recentSuffix = ".recent"
	// cursorsEvery is how many calls and entries lie between two entries with the cursors.
	cursorsEvery = 10_000
	// In a large fleet, so many for each cloudlet do.
	cursorsPerCloudlet = 25
)

// shown returns the Register that readers get.
func (r *Register) shown() *Register {
	if recent := r.recent.Load(); recent != nil {
		return recent
	}
	return r
}

// show makes readers get recent, or r if that is nil, and wakes those who wait.
func (r *Register) show(recent *Register) {
	r.swapping.Lock()
	defer r.swapping.Unlock()
	r.recent.Store(recent)
	at, _ := r.position()
	r.announce(at)
}

// unknown is the error for an ID that the index lacks.
func (r *Register) unknown() error {
	if r.recent.Load() != nil {
		return ErrBehind
	}
	return ErrNotFound
}

// recentStart returns the last entry with the cursors if another one, or an entry that the hub lacks, lies between
// the entry from and it. Otherwise it returns 0.
func (r *Register) recentStart(from uint64) (newest uint64, _ error) {
	const usualLag = 3
	last := r.journal.CallEntries()
	for n := last; n > from && last > from+usualLag; n-- {
		switch e, err := r.journal.CallEntry(n); {
		case isLost(err):
		case errors.Is(err, ranking.ErrFetching) && newest != 0:
			return newest, nil
		case err != nil:
			return 0, err
		case e.Cursors != nil && newest != 0:
			return newest, nil
		case e.Cursors != nil:
			newest = n
		}
	}
	return 0, nil
}

// deriveBehind is derive, while an index that begins at the entry first is shown.
func (r *Register) deriveBehind(ctx context.Context, first uint64) (err error) {
	e, err := r.journal.CallEntry(first)
	if err != nil {
		return err
	}
	recent := newRegister(r.path+recentSuffix, r.journal)
	if err := recent.open(); err != nil {
		return err
	}
	defer func() {
		if err == nil && ctx.Err() == nil {
			r.blank.Store(false)
		}
		r.show(nil)
		err = errors.Join(err, recent.Close(), os.RemoveAll(recent.path))
	}()
	recent.head.Entries, recent.head.Counts.Partial = first-1, true
	err = update(recent.db, func(x index) {
		x.putJSON(key(headTable), recent.head)
		for producer, cursor := range e.Cursors {
			x.setCursor(producer, &cursor, e)
		}
	})
	if err != nil {
		return err
	}
	slog.Warn("showing only recent calls, until the earlier ones are sorted")
	r.show(recent)
	running, stop := context.WithCancel(ctx)
	defer stop()
	var both errgroup.Group
	both.Go(func() error { defer stop(); return r.deriveHistory(running) })
	both.Go(func() error {
		defer stop()
		for changed := r.journal.Changed(); ; changed = r.journal.Changed() {
			if err := recent.derive(running); err != nil || !await(running, changed) {
				return err
			}
		}
	})
	return both.Wait()
}

// deriveHistory is derive, but it waits for the entries that the hub lacks. If most are still to do, it takes any checkpoint that comes first.
func (r *Register) deriveHistory(ctx context.Context) error {
	search, stop := context.WithCancel(ctx)
	var seeking sync.WaitGroup
	defer seeking.Wait()
	defer stop()
	var given atomic.Uint64
	if at, _ := r.position(); at.Entries < r.journal.CallEntries()/2 {
		seeking.Go(func() { given.Store(r.seekCheckpoint(search)) })
	}
	for ctx.Err() == nil {
		var err error
		switch at, _ := r.position(); {
		case at.Entries >= r.journal.CallEntries():
			return nil
		case given.Swap(0) > at.Entries:
			err = r.replaceStore(r.givenPath())
		default:
			if err = r.takeIn(at); isLost(err) {
				stop()
				seeking.Wait()
				given.Store(0)
				err = r.passLost(ctx, at)
			}
		}
		if errors.Is(err, ranking.ErrFetching) {
			sleep.For(ctx, retryPause)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// cursors returns them all as the journal has them now, or nil if the index is not there soon.
func (r *Register) cursors(ctx context.Context) map[string]call.Cursor {
	all := map[string]call.Cursor{}
	if r.CatchUp(ctx, commitGap) != nil || r.view(func(x index) error {
		for cursors := range x.scan(key(cursorsTable), nil, false) {
			producer := string(cursors.Key()[1:])
			all[producer] = *x.cursor(producer)
		}
		return nil
	}) != nil {
		return nil
	}
	return all
}
