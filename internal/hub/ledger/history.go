package ledger

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
)

const (
	// mendPause follows a round in which some volume could not be had.
	mendPause = 2 * time.Second
	// sealPause follows a failure to seal.
	sealPause = time.Minute
	// checkRate, in bytes a second, takes the check through a month's volumes in a third of a day.
	checkRate = 1 << 20
)

// Lender gets a volume from another hub into a folder. That hub's file may differ from the one that was
// wanted, if another release packed its values, so it returns the volume that it got, which has the same End.
type Lender func(ctx context.Context, wanted Volume, into sealed.Folder) (Volume, error)

// ErrNobodyHasIt is a Lender's error if some other hubs answer, and all of those lack the volume.
var ErrNobodyHasIt = errors.New("no other hub has it")

// BorrowFrom has the ledger fetch the volumes that it lacks. Call it before any other method.
func (l *Ledger) BorrowFrom(others Lender) { l.disk.shelf.others = others }

// Lend returns the volume with that End, if this hub has a sound file of it.
func (l *Ledger) Lend(end Point) (Volume, error) {
	v, i, _ := l.disk.shelf.holder(factsBucket, end.Facts)
	if v.End != end || v.Size == 0 {
		return Volume{}, errors.New("this hub has sealed no such volume")
	}
	return l.disk.shelf.check(i)
}

// Sealed returns the folder of the volumes.
func (l *Ledger) Sealed() sealed.Folder { return l.disk.shelf.folder }

// History sums up the volumes.
type History struct {
	Files int
	Bytes int64
	// LackingFiles and LackingBytes count those of them that are absent or damaged at this hub.
	LackingFiles int
	LackingBytes int64
	// Lost counts the values in them that were given up.
	Lost int
}

// History does not read the disk.
func (l *Ledger) History() (h History) {
	lacking := l.disk.shelf.lacks()
	volumes := l.disk.shelf.list()
	for _, v := range volumes {
		h.Files, h.Bytes, h.Lost = h.Files+1, h.Bytes+v.Size, h.Lost+v.Lost
	}
	for _, i := range lacking {
		h.LackingFiles, h.LackingBytes = h.LackingFiles+1, h.LackingBytes+volumes[i].Size
	}
	return h
}

// KeepHistory seals the past, checks the volumes and fetches those that the hub lacks, until ctx ends.
func (l *Ledger) KeepHistory(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { l.keepSealing(ctx) })
	tasks.Go(func() { l.keepChecking(ctx) })
	tasks.Go(func() { l.keepMending(ctx) })
	tasks.Wait()
}

func (l *Ledger) keepSealing(ctx context.Context) {
	for ctx.Err() == nil {
		changed := l.Changed()
		if err := l.Seal(ctx); err != nil && ctx.Err() == nil {
			slog.Error("the hub's starts grow longer until the ledger's past can be sealed", "error", err)
			sleep.For(ctx, sealPause)
			continue
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// keepChecking starts anywhere, so that a hub which often restarts comes to every volume too.
func (l *Ledger) keepChecking(ctx context.Context) {
	s := l.disk.shelf
	for turn, pause := int(rand.Int32()), time.Second; sleep.For(ctx, pause-time.Second) && sleep.Tick(ctx, time.Second); turn++ {
		if count := len(s.list()); count > 0 {
			v, _ := s.check(turn % count) // It notes the outcome.
			pause = time.Duration(1+v.Size/checkRate) * time.Second
		}
	}
}

func (l *Ledger) keepMending(ctx context.Context) {
	s, failed := l.disk.shelf, map[int]bool{}
	for ctx.Err() == nil {
		lacking := s.lacks()
		switch next := slices.IndexFunc(lacking, func(i int) bool { return !failed[i] }); {
		case next >= 0:
			if err := l.mend(ctx, lacking[next]); err != nil {
				failed[lacking[next]] = true
				slog.Debug("cannot fetch a sealed file", "error", err)
			}
		case len(lacking) > 0:
			clear(failed)
			sleep.For(ctx, mendPause)
		default:
			clear(failed)
			select {
			case <-s.asked:
			case <-ctx.Done():
			}
		}
	}
}

func (l *Ledger) mend(ctx context.Context, i int) error {
	s := l.disk.shelf
	wanted, err := s.check(i) // An operator may have put it back.
	if err == nil || s.others == nil {
		return err
	}
	got, err := s.others(ctx, wanted, s.folder)
	if s.noteAnswer(i, err); err == nil && got != wanted {
		err = l.exchange(i, got)
	}
	if err == nil {
		_, err = s.check(i)
	}
	return err
}

// exchange lists another hub's file for a volume.
func (l *Ledger) exchange(i int, got Volume) error {
	l.sealing.Lock()
	defer l.sealing.Unlock()
	volumes := slices.Clone(l.disk.shelf.list())
	if volumes[i].End != got.End {
		return errors.New("that file is of another history")
	}
	volumes[i] = got
	return l.shelve(volumes, nil)
}
