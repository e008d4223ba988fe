package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/base/durable"
	"crest/internal/cloudlet"
	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/calls"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/hub/recovery"
	"crest/internal/hub/votestore"
	"crest/internal/model/call"
	"crest/internal/model/config"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
)

const (
	// Dir lies in a hub's folder, and has a folder for each ended operation, with its previews of photos.
	Dir = "operations"
	// A switch that a call or a decision overtakes is worked out anew, up to mostTries times.
	mostTries = 3
)

var errUnsureOfTime = fmt.Errorf("%w: the hubs have rebooted, and have yet to check the time with the cloudlets; try again in a minute", ledger.ErrUnavailable)

func folderOf(hubDir string, id operation.ID) string {
	return filepath.Join(hubDir, Dir, strconv.FormatInt(int64(id), 10))
}

// Enter readies a hub's folder for the operation that its ledger holds, before anything else there is opened.
func Enter(dir string, l *ledger.Ledger) error {
	if err := operation.RemoveAfterPurge(dir, cloudlet.LocalDir, l.Operations()); err != nil { // Any hub that can have a desk restarts at a purge.
		return err
	}
	return operation.Enter(dir, l.Operation().ID, func(was operation.ID) error {
		err := outbox.KeepOnly(dir, homeward.Leaving(was, l.Operations(), l.FirstRules().Settings))
		gallery, kept := filepath.Join(dir, diskspace.GalleryDir), folderOf(dir, was)
		if durable.MakeDir(kept) == nil && os.Rename(gallery, filepath.Join(kept, diskspace.GalleryDir)) == nil {
			err = errors.Join(err, durable.Sync(kept))
		}
		for _, name := range []string{diskspace.GalleryDir, calls.IndexDir, votestore.Dir, cloudlet.LocalDir} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dir, name)))
		}
		return err
	})
}

// Service is any hub's. It is safe for concurrent use.
type Service struct {
	Config   *config.Hub
	Members  *membership.Service
	Recovery *recovery.Service
	Ledger   *ledger.Ledger
	Calls    *calls.Register
	Clock    *fleetclock.Clock

	// Silent is what RollCall returns.
	Silent func(context.Context, []string) ([]string, error)
	// Held is what AskHeld returns.
	Held func(context.Context, []string) (map[string]call.Held, error)

	reading reading
}

// Withheld returns why the hub must serve nothing, or nil.
func (s *Service) Withheld() error {
	if s.Ledger.HoldsEndedOperation() || errors.Is(s.Ledger.Err(), ledger.ErrNextOperation) {
		return ledger.ErrNextOperation
	}
	return nil
}

// Run returns nil when ctx ends. Any error asks for the hub to start again.
func (s *Service) Run(ctx context.Context) error {
	defer s.reading.close()
	s.tellRoom()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.awaitNext(ctx) })
	group.Go(func() error { return s.keepErasing(ctx) })
	return group.Wait()
}

func (s *Service) awaitNext(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s.Ledger.Failed():
		if errors.Is(s.Ledger.Err(), ledger.ErrNextOperation) {
			return ledger.ErrNextOperation
		}
		<-ctx.Done()
	}
	return nil
}

// Start ends the running operation and begins another, through a request's own ledger. Asking for the running one changes nothing.
func (s *Service) Start(ctx context.Context, as *ledger.Ledger, r operation.Request) (operation.Operation, error) {
	ended := s.Ledger.Operation()
	if ended.Name != "" && strings.EqualFold(ended.Name, r.Name) && ended.Drill == r.Drill {
		return ended, nil
	}
	if err := operation.CheckName(r.Name); err != nil {
		return ended, &ledger.Refusal{Reason: err.Error()}
	}
	if r.Carry && (ended.Drill || r.Drill) {
		return ended, &ledger.Conflict{Reason: "calls are carried only from a real operation to a real one; leave out --carry"}
	}
	if s.Clock.Doubting() { // Its time would put reports on the wrong side of the switch.
		return ended, errUnsureOfTime
	}
	if err := s.checkRoom(ctx); err != nil {
		return ended, err
	}
	next, err := s.begin(ctx, as, ended, r)
	for try := 1; errors.Is(err, ledger.ErrCallsCame) && try < mostTries && ctx.Err() == nil; try++ {
		next, err = s.begin(ctx, as, ended, r)
	}
	if errors.Is(err, ledger.ErrCallsCame) {
		err = fmt.Errorf("%w: %w; try again", ledger.ErrUnavailable, err)
	}
	return next, err
}

func (s *Service) begin(ctx context.Context, as *ledger.Ledger, ended operation.Operation, r operation.Request) (operation.Operation, error) {
	noneAway := !ended.Drill && !r.Drill && s.noneAway(ctx)
	left, err := s.callsToCarry(ctx, ended, r)
	if err != nil {
		return ended, err
	}
	// The time is taken after the cursors, so a cloudlet sends again whatever the drill has got of the next operation's calls.
	b := s.beginning(left, r, s.Clock.Now())
	for id, h := range b.Handovers {
		if n := len(h.Carried) + len(h.Unfetched) + len(h.Answered) + len(h.Closed); n > operation.MostCarried {
			const reason = "%s would have to carry %d messages, and can carry %d; close some of its calls first"
			return ended, &ledger.Conflict{Reason: fmt.Sprintf(reason, id, n, operation.MostCarried)}
		}
		h.NoneAway = noneAway
		b.Handovers[id] = h
	}
	for try := 1; ; try++ { // Few decisions are in doubt, and asking again about those is cheap.
		if r.Carry {
			b.Incidents = s.Ledger.IncidentsInHand(s.Clock.Now())
		}
		if b.Refused, b.Judged, err = s.Calls.RefusedAfter(ctx, b.CallsSeen); err != nil {
			return ended, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
		}
		if err = as.Begin(b); !errors.Is(err, ledger.ErrDecisionInDoubt) || try == mostTries {
			return b.Operation, err
		}
	}
}

func (s *Service) beginning(left calls.Unfinished, r operation.Request, now time.Time) ledger.Beginning {
	b := ledger.Beginning{
		Operation: operation.Operation{ID: operation.ID(now.UnixMilli()), Name: r.Name, Drill: r.Drill, By: r.By},
		Handovers: s.handovers(left, now), Calls: left.Journal(now.UTC()), CallsSeen: left.Entries, Closed: left.Closed, RealCallers: left.RealCallers,
	}
	for _, h := range b.Handovers {
		b.Operation.Drift = max(b.Operation.Drift, h.Drift)
	}
	return b
}
