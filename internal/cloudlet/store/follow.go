package store

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"time"

	"crest/internal/cloudlet/clock"
	"crest/internal/model/operation"
)

// mostKept bounds the seqs that all shares list together, since those are written with every commit, in one entry.
const mostKept = operation.MostCarried + 100_000

// Follow gives each operation that is new to the log its share. That waits for the hub's clock.
// Afterwards, whatever was read from the log in an earlier operation must be forgotten.
func (s *Store) Follow(ctx context.Context, order operation.Order, reader Reader) error {
	s.following.Lock()
	defer s.following.Unlock()
	was, done := s.current.Load().division, s.Progress()
	hubsHaveLostAFetch := len(order.List) > 0 && done.LastFetch > order.LastFetch
	if was.Operations.Covers(order.List) && !slices.ContainsFunc(order.Fetches, done.Lacks) && !hubsHaveLostAFetch {
		return nil
	}
	term, now := s.term.Load(), division{was.Operations.Join(order.List), slices.Clone(was.Shares)}
	if term.mode != Numbering { // It would wait for a cut, and the hubs take its calls only once it has answered.
		return ErrPaused
	}
	if hubsHaveLostAFetch { // They order it again once they have a denial, so the row gets the ID that it had. Any other word may not come by itself.
		running := &now.Shares[len(now.Shares)-1]
		running.Lacked, running.LastFetch = running.Reopened, 0
	}
	now, lacked, err := s.fetch(now, was.Operations.Running().ID, order.Fetches, reader)
	if err != nil {
		return err
	}
	before := now.scopeOf(was.Operations.Running().ID)
	saidDrill := before.known.Running().Drill && reader.SaysExercise
	for i, o := range now.Operations {
		if o.ID <= was.Operations.Running().ID {
			continue
		}
		handover, isKnown := order.Handovers[o.ID]
		if !isKnown {
			handover.Drift = o.Drift
		}
		handover.NoneAway = handover.NoneAway && !o.Drill // A drill gets no Words, so it must keep the addresses.
		ended := now.scopeOf(now.Operations[i-1].ID)
		if ended.Warning = before.Warning; !saidDrill {
			ended.Warning = operation.Warning{Unwarned: s.Head()}
		}
		next, err := s.shareAfter(ctx, ended, o.ID, handover, reader)
		if err != nil {
			return err
		}
		if o.Drill { // A word from before it would make an actor's call real.
			next.Words = nil
		}
		next = next.withFetched(lacked, lacked) // They have had no link to leave by.
		now.Shares = append(now.Shares, next)
		for j := 0; j < len(now.Shares)-1 && now.kept() > mostKept; j++ { // Nothing reads an ended operation's calls from the log.
			old := &now.Shares[j]
			old.Kept, old.Overlooked, old.Recalled, old.Settled = nil, nil, nil, nil
		}
		if now.kept() > mostKept { // The hubs of an earlier release have allowed that.
			slog.Error("too many calls go on to the next operation, so it gets all of the last one's reports, and a purge leaves them", "calls", len(next.Kept))
			now.Shares[len(now.Shares)-1] = share{Operation: o.ID, Floor: ended.Floor, Began: next.Began, Warning: next.Warning, Kept: ended.Kept}
		}
		var more []uint64
		if now, more, err = s.fetch(now, o.ID, order.Fetches, reader); err != nil {
			return err
		}
		lacked = append(lacked, more...)
	}
	defer s.awaitTwin()
	return s.changeTime(ctx, func(next state) error {
		if term != s.term.Load() {
			return ErrPaused
		}
		if last := len(now.Shares) - 1; last >= len(was.Shares) && !saidDrill {
			now.Shares[last].Unwarned = next.Head
		}
		next.division = next.joined(now)
		s.families.Purge()
		return s.commit(next)
	})
}

func (d division) kept() (n int) {
	for _, s := range d.Shares {
		n += len(s.Kept) + len(s.Overlooked) + len(s.Recalled) + len(s.Settled)
	}
	return n
}

// cutInDoubt is CutAt. Reports whose time is in doubt lie after it.
func (s *Store) cutInDoubt(ctx context.Context, t time.Time) (uint64, error) {
	cut, err := s.CutAt(ctx, t)
	if errors.Is(err, ErrNoClock) {
		err = nil
	}
	return cut, err
}

// shareAfter leaves to an operation what that has counted. To a drill it also leaves what was played there, but only what was
// surely saved before its end, unless the form said nothing of it. follow_calls.go chooses what is kept of that.
func (s *Store) shareAfter(ctx context.Context, ended scope, id operation.ID, h operation.Handover, reader Reader) (next share, err error) {
	if h, err = s.forThisLog(ctx, h, ended.known.Running()); err != nil {
		return next, err
	}
	began, err := s.cutInDoubt(ctx, id.Time())
	behind := max(h.Drift, s.current.Load().Timeline.BehindAt(clock.StampOf(id.Time()))) // Restored hubs may have forgotten a step.
	sure, failure := s.cutInDoubt(ctx, id.Time().Add(-behind))
	if err = errors.Join(err, failure); err != nil {
		return next, err
	}
	var played stretches
	if ended.known.Running().Drill && ended.Unwarned < sure {
		played = played.with(max(ended.Unwarned, ended.Began), sure)
		for _, r := range ended.Relapses {
			played = played.without(r[0]-1, r[1])
		}
	} else {
		sure = s.Head()
	}
	stays, err := s.countedIn(ended, h, played)
	if err != nil {
		return next, err
	}
	stays = stays.without(sure, math.MaxUint64)
	for _, earlier := range append(stretches{{0, ended.Floor}}, ended.Counted...) {
		stays = stays.with(earlier[0], earlier[1])
	}
	next = share{Operation: id, Began: began, Warning: ended.Warning}
	if len(stays) > 0 && stays[0][0] == 0 {
		next.Floor = stays[0][1]
	}
	next.Counted = stays.without(0, next.Floor)
	return next, s.keepCalls(ctx, ended, &next, h, reader)
}

// forThisLog returns what holds of a handover if the hubs knew another log, as after a rollback. That is only as much as the two are proven
// to share. If the operation is purged, all from before its last ranking stays with it too, but for the pleas that the hubs may lack.
func (s *Store) forThisLog(ctx context.Context, h operation.Handover, ended operation.Operation) (operation.Handover, error) {
	hash, err := s.Hash(h.Cut)
	if isOther := errors.Is(err, ErrNotFound) || err == nil && hash != h.Hash; !isOther {
		return h, err
	}
	own := operation.Handover{Drift: h.Drift, Unfetched: h.Unfetched, Closed: h.Closed, Answered: h.Answered, RealCallers: h.RealCallers}
	for _, mark := range h.Marks {
		if hash, err := s.Hash(mark.Seq); err == nil && uint32(hash) == uint32(mark.Hash) {
			own.Sent = max(own.Sent, min(mark.Seq, h.Sent))
		}
	}
	own.Carried = slices.DeleteFunc(slices.Clone(h.Carried), func(seq uint64) bool { return seq > own.Sent })
	if own.Counted = min(h.Counted, own.Sent); !ended.IsPurged() || h.CountedUntil.IsZero() {
		return own, nil
	}
	ranked, err := s.cutInDoubt(ctx, h.CountedUntil)
	own.Counted = max(own.Counted, ranked)
	return own, err
}

// countedIn returns the stretches that an operation has counted, with those that were played in it. The real copies that it has yet to count are in neither.
func (s *Store) countedIn(ended scope, h operation.Handover, played stretches) (counted stretches, _ error) {
	counted = counted.with(0, min(h.Counted, s.Head()))
	if len(h.Gaps) > 0 {
		counted = counted.with(0, h.Cut)
	}
	for _, gap := range h.Gaps {
		counted = counted.without(gap[0], gap[1])
	}
	for _, stretch := range played {
		counted = counted.with(stretch[0], stretch[1])
	}
	if len(h.Uncounted) == 0 || !s.Carries() {
		return counted, nil
	}
	err := s.scanIn(ended, 0, s.Head(), func(saved Saved) error {
		r := &saved.Report
		hasCounted := r.CountedElsewhere || !r.LapsesAt.IsZero() && r.LapsesIf == 0
		isReal := !played.has(saved.Seq) || ended.known.WasRealBefore(ended.Operation, operation.OfReport(r))
		if r.CarriedTo(s.Producer()) && h.Uncounted.Has(r.Origin.ID) && !hasCounted && isReal {
			counted = counted.without(saved.Seq-1, saved.Seq)
		}
		return nil
	})
	return counted, err
}
