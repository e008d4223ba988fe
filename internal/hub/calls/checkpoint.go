package calls

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
)

// Deriving a month's index takes more than a day. So a hub that lacks most of it takes a
// checkpoint of another hub's, or of the one in a backup, and derives only what came after that. A checkpoint
// is ten times the journal's size, so on a thin line deriving is quicker. Unless the line is known to be thin, the hub does both until one is done.

const (
	// GivenDir is where in a hub's folder a checkpoint waits to become its index.
	GivenDir = indexName + ".given"
	// checkpointsSuffix names the folder of those that are being copied from this hub.
	checkpointsSuffix = ".checkpoints"
	// seekEvery is the longest pause between requests for one.
	seekEvery = time.Minute
)

// Checkpoint is the index as it was at one moment. Its files share their blocks with the index.
type Checkpoint struct {
	Dir   string
	Files sealed.Listing
}

// Remove frees what the index has replaced since.
func (c *Checkpoint) Remove() { _ = os.RemoveAll(filepath.Dir(c.Dir)) } // The next start tries again.

// checkpoints is what a Register keeps to make and take them.
type checkpoints struct {
	// fetch, if set, puts another hub's checkpoint at a path.
	fetch func(ctx context.Context, path string) error
	// sortsSooner, if set, reports whether the line to the other hubs is so thin that a checkpoint would only hold up the journal.
	sortsSooner func() bool

	listing sync.Mutex
	lister  sealed.Lister
}

// Checkpoint makes one, or gives ErrBehind while the index lacks earlier calls.
func (r *Register) Checkpoint() (*Checkpoint, error) {
	if err := os.MkdirAll(r.path+checkpointsSuffix, 0o700); err != nil {
		return nil, err
	}
	parent, err := os.MkdirTemp(r.path+checkpointsSuffix, "")
	if err != nil {
		return nil, err
	}
	c := &Checkpoint{Dir: filepath.Join(parent, indexName)}
	if err = r.freeze(c.Dir); err == nil {
		r.listing.Lock()
		c.Files, err = r.lister.List(c.Dir)
		r.listing.Unlock()
	}
	if err != nil {
		c.Remove()
		return nil, err
	}
	return c, nil
}

func (r *Register) freeze(dir string) error {
	r.swapping.RLock()
	defer r.swapping.RUnlock()
	if at, _ := r.position(); r.closed || r.blank.Load() || r.recent.Load() != nil || at.Entries == 0 {
		return ErrBehind
	}
	if err := r.db.writeOut(); err != nil {
		return err
	}
	return r.db.Checkpoint(dir)
}

func (r *Register) givenPath() string { return filepath.Join(filepath.Dir(r.path), GivenDir) }

func (r *Register) hasGiven() bool {
	_, err := os.Stat(r.givenPath())
	return err == nil
}

// dropGiven removes a checkpoint that is no longer needed, and the parts of one.
func (r *Register) dropGiven() {
	_ = errors.Join(os.RemoveAll(r.givenPath()), os.RemoveAll(r.givenPath()+partsSuffix)) // They only take room.
}

// seekCheckpoint is tryCheckpoint, for as long as another hub may yet give one.
func (r *Register) seekCheckpoint(ctx context.Context) (entries uint64) {
	for pause := retryPause; ; pause = min(2*pause, seekEvery) {
		if r.sortsSooner == nil || !r.sortsSooner() || r.hasGiven() {
			entries = r.tryCheckpoint(ctx)
		}
		if entries > 0 || r.fetch == nil || !sleep.For(ctx, pause) {
			return entries
		}
	}
}

// tryCheckpoint returns how many entries the checkpoint in GivenDir has, or 0 if no sound one is there or can be fetched.
func (r *Register) tryCheckpoint(ctx context.Context) (entries uint64) {
	given := r.givenPath()
	_, err := os.Stat(given)
	if errors.Is(err, fs.ErrNotExist) && r.fetch != nil {
		err = r.fetch(ctx, given)
	}
	if err == nil {
		entries, err = r.checkGiven(ctx)
	}
	if err == nil {
		return entries
	}
	if ctx.Err() == nil {
		slog.Info("no checkpoint of the calls can be had, so they are sorted from the ledger", "why", err)
		_ = os.RemoveAll(given) // It is checked again if it stays.
	}
	return 0
}

// checkGiven reads all of the checkpoint, since its maker may not have met its damage.
func (r *Register) checkGiven(ctx context.Context) (entries uint64, err error) {
	given := newRegister(r.givenPath(), r.journal)
	if err := given.open(); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, given.Close()) }()
	at, _ := given.position()
	keys, err := given.db.NewIter(nil)
	if err != nil {
		return 0, err
	}
	for keys.First(); keys.Valid() && err == nil && ctx.Err() == nil; keys.Next() {
		_, err = keys.ValueAndErr()
	}
	return at.Entries, errors.Join(err, ctx.Err(), keys.Close())
}
