package calls

import (
	"context"
	"errors"
	"time"

	"crest/internal/model/ranking"
)

// recheckEvery is how often an index that lacks entries looks whether the first of them is back.
const recheckEvery = 2 * time.Second

// isLost reports whether an entry's error means that no hub can read it.
func isLost(err error) bool {
	return errors.Is(err, ranking.ErrUnreadable) && !errors.Is(err, ranking.ErrFetching)
}

// passLost gets the index past an entry that is lost: by a checkpoint that still has its calls, or else without them.
func (r *Register) passLost(ctx context.Context, at head) error {
	if isRecent := at.Counts.Partial; !isRecent && at.Lost == 0 {
		entries := r.tryCheckpoint(ctx)
		if entries > at.Entries {
			return r.replaceStore(r.givenPath())
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The next start tries again.
		}
		at.FirstLost = at.Entries + 1
	}
	at.Entries, at.Lost = at.Entries+1, at.Lost+1
	if err := update(r.db, func(x index) { x.putJSON(key(headTable), at) }); err != nil {
		return markDamage(err)
	}
	r.announce(at)
	return nil
}

// recheckLost returns errDamaged if the index lacks an entry that can be read again.
func (r *Register) recheckLost(at head) (err error) {
	if at.FirstLost != 0 && time.Since(r.rechecked) > recheckEvery {
		r.rechecked = time.Now()
		if _, failure := r.journal.CallEntry(at.FirstLost); failure == nil {
			err = errDamaged
		}
	}
	return err
}

// Lost counts the entries of the journal whose calls and decisions the rows lack.
func (r *Register) Lost() uint64 {
	at, _ := r.position()
	return at.Lost
}
