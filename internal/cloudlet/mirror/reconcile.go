package mirror

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"crest/internal/cloudlet/store"
)

var errForeign = errors.New("the mirror holds another log; stop it, move its folder somewhere safe, and start it empty")

// reconcile makes the mirror's log a beginning of the cloudlet's, and discards no
// report of either. It may leave the store Paused.
func (k *Keeper) reconcile(ctx context.Context, s *session, theirs store.Position) error {
	log := k.log
	ours, _ := log.Position()
	fork, err := lastShared(log, s, min(ours.Head, theirs.Head))
	if err != nil {
		return err
	}
	parted := fork < ours.Head && fork < theirs.Head
	if parted && fork == 0 && ours.LogID != theirs.LogID && ours.Voids+theirs.Voids == 0 {
		return errForeign
	}
	// A copy that has lost reports which the cloudlet may have is made again.
	spoiled := theirs.Voids > ours.Voids && theirs.Head > 0 && theirs.Head <= ours.Head
	outdated := theirs.Head == ours.Head && !theirs.Blank && (ours.Blank || theirs.Commit > ours.Commit)

	// The mirror followed a stand-in, which gave up reports that this disk has. Unless a hub has counted that log, this is the original.
	gaveUpOurs := parted && theirs.Voids > ours.Voids && theirs.Counted <= fork

	// If this is not the disk that the mirror last knew, that one may have held more.
	otherDisk := !spoiled && (parted || outdated && ours.Head == ours.Reach)
	k.short = otherDisk || theirs.Reach > ours.Reach
	doubt := !k.accounted && (otherDisk || !log.AccountsFor(theirs.Reach))
	if doubt {
		slog.Error("reports may have been acknowledged while the mirror was out of touch, and lost with the old disk")
		theirs.Reach++ // Giving up one seq makes the cloudlet data-lost, whatever interrupts this.
	}

	if parted && ours.Counted <= fork {
		// No hub is given a cut from here on, but one may have been since the position was read.
		if err := log.Suspend(ctx, store.Paused); err != nil {
			return err
		}
		now, _ := log.Position()
		ours.Counted = now.Counted
	}
	switch {
	case spoiled:
		err = k.overrule(ctx, s, fork, 0, doubt)
	case parted && ours.Counted > fork, gaveUpOurs:
		err = k.overrule(ctx, s, fork, fork, doubt)
	case parted:
		err = k.yield(ctx, s, fork, theirs)
	case theirs.Head > ours.Head || outdated:
		err = k.restore(ctx, s, fork, theirs)
	case theirs.Reach > ours.Reach:
		// The mirror was still catching up, but knows how far the log had come.
		err = log.Expect(ctx, ours.Head, theirs.Reach)
	}
	k.short = k.short && err != nil
	return err
}

// lastShared returns the highest seq up to limit at which both logs have the same hash.
func lastShared(log *store.Store, s *session, limit uint64) (uint64, error) {
	low, high := uint64(0), limit
	for seq := high; low < high; seq = high - (high-low)/2 {
		ours, err := log.Hash(seq)
		if err != nil {
			return 0, err
		}
		theirs, err := s.hash(seq)
		if err != nil {
			return 0, err
		}
		if ours == theirs {
			low = seq
		} else {
			high = seq - 1
		}
	}
	return low, nil
}

// restore takes what the mirror has beyond the cloudlet's head, which is from. If
// it is interrupted, the log knows itself to be short.
func (k *Keeper) restore(ctx context.Context, s *session, from uint64, theirs store.Position) error {
	log := k.log
	if err := log.Expect(ctx, from, theirs.Reach); err != nil {
		return err
	}
	if err := k.pullRules(s); err != nil {
		return err
	}
	began := time.Now()
	slog.Warn("the mirror is ahead of this disk; restoring from it", "saved", from, "mirrored", theirs.Head)
	if err := s.pull(log, from, func(e *store.Extract) error { return log.Adopt(ctx, e) }); err != nil {
		return err
	}
	slog.Info("restored from the mirror", "reports", log.Head()-from, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// yield takes the mirror's reports after the fork, and moves the paused cloudlet's own behind them.
func (k *Keeper) yield(ctx context.Context, s *session, fork uint64, theirs store.Position) error {
	slog.Warn("this log and the mirror's have parted; this one's later reports get new seqs", "after", fork)
	if err := k.log.Rewind(ctx, fork, theirs.Reach); err != nil {
		return err
	}
	return k.restore(ctx, s, fork, theirs)
}

// overrule moves the mirror's reports after the fork behind the cloudlet's, and
// then has the mirror drop what it holds after keep.
func (k *Keeper) overrule(ctx context.Context, s *session, fork, keep uint64, doubt bool) error {
	slog.Warn("this log and the mirror's have parted; the mirror's later reports get new seqs", "after", fork)
	// Damage here must be repaired while the mirror can still help.
	if err := k.log.Scan(keep, fork, func(store.Saved) error { return ctx.Err() }); err != nil {
		return err
	}
	if doubt {
		if err := k.markLoss(ctx); err != nil {
			return err
		}
	}
	if err := s.pull(k.log, fork, k.log.Shelter(ctx)); err != nil {
		return err
	}
	k.short = false
	_, err := s.call(rewind, encodeNumber(keep))
	s.held = keep
	return err
}

// markLoss gives up the next seq of a log that keeps its own.
func (k *Keeper) markLoss(ctx context.Context) error {
	if err := k.log.Suspend(ctx, store.Paused); err != nil {
		return err
	}
	head := k.log.Head()
	if err := k.log.Expect(ctx, head, head+1); err != nil {
		return err
	}
	k.accounted = true
	return k.log.Resume(ctx)
}
