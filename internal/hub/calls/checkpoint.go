package calls

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"crest/internal/hub/sealed"
)

// Deriving a month's index takes more than a day. So a hub that lacks most of it takes a
// checkpoint of another hub's, or of the one in a backup, and derives only what came after that.

const (
	// GivenDir is where in a hub's folder a checkpoint waits to become its index.
	GivenDir = indexName + ".given"
	// checkpointsSuffix names the folder of those that are being copied from this hub.
	checkpointsSuffix = ".checkpoints"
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
	flushed, err := r.db.AsyncFlush()
	if err != nil {
		return err
	}
	if !await(r.db.health, flushed) {
		return context.Cause(r.db.health)
	}
	return r.db.Checkpoint(dir)
}

func (r *Register) givenPath() string { return filepath.Join(filepath.Dir(r.path), GivenDir) }

// dropGiven removes a checkpoint that is no longer needed, and the parts of one.
func (r *Register) dropGiven() {
	_ = errors.Join(os.RemoveAll(r.givenPath()), os.RemoveAll(r.givenPath()+partsSuffix)) // They only take room.
}

// leap replaces the index with a checkpoint, if a sound one that reaches further can be had.
func (r *Register) leap(ctx context.Context) error {
	given := r.givenPath()
	_, err := os.Stat(given)
	if errors.Is(err, fs.ErrNotExist) && r.fetch != nil {
		err = r.fetch(ctx, given)
	}
	if err == nil {
		err = r.checkGiven(ctx)
	}
	if err == nil {
		return r.replaceStore(given)
	}
	if ctx.Err() == nil {
		slog.Info("no checkpoint of the calls can be had, so they are sorted from the ledger", "why", err)
		_ = os.RemoveAll(given) // It is checked again if it stays.
	}
	return nil
}

// checkGiven reads all of the checkpoint, since its maker may not have met its damage.
func (r *Register) checkGiven(ctx context.Context) (err error) {
	given := newRegister(r.givenPath(), r.journal)
	if err := given.open(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, given.Close()) }()
	own, _ := r.position()
	if at, _ := given.position(); at.Entries <= own.Entries {
		return errors.New("it is older than this hub's index")
	}
	keys, err := given.db.NewIter(nil)
	if err != nil {
		return err
	}
	for keys.First(); keys.Valid() && err == nil && ctx.Err() == nil; keys.Next() {
		_, err = keys.ValueAndErr()
	}
	return errors.Join(err, ctx.Err(), keys.Close())
}
