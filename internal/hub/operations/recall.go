package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/operation"
)

// Someone pleads at p1 in a drill, and their "this is not a drill" waits at p2 until the drill has ended. The switch has then taken them
// for an actor. So the leader looks up each such sender in the ended drill, adds their messages to the running operation,
// and has each cloudlet do the same with its own.

const (
	// recallDir is like openDir.
	recallDir = "recall"
	// Two looks for denials are recallGap apart, and recallPause after a failure.
	recallGap, recallPause = time.Second, 10 * time.Second
)

// Recall is the leader's, until ctx ends.
func (s *Service) Recall(ctx context.Context) {
	for slices.ContainsFunc(s.Ledger.Operations(), s.canRecallFrom) {
		denials, changed, err := s.Calls.Denials()
		if err == nil {
			err = s.recall(ctx, denials)
		}
		pause := recallGap
		if err != nil && !errors.Is(err, calls.ErrBehind) && ctx.Err() == nil {
			slog.Warn("cannot yet fetch a real caller's messages from the drill that has ended", "error", err)
			pause = recallPause
		}
		if !sleep.For(ctx, pause) {
			return
		}
		if err == nil {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}
}

func (s *Service) canRecallFrom(o operation.Operation) bool {
	return o.Drill && o.ID < s.Ledger.Operation().ID
}

// drillsOf returns those from which a denial fetches its sender's messages. A cloudlet may still have some of one that is purged.
func (s *Service) drillsOf(d calls.Denial) []operation.Operation {
	return slices.DeleteFunc(s.Ledger.Operations().DrillsAt(d.Received), func(o operation.Operation) bool { return !s.canRecallFrom(o) })
}

// awaitRecall returns once no denial that the hubs have needs a drill any more.
func (s *Service) awaitRecall(ctx context.Context, drill operation.Operation) error {
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	needsIt := func(d calls.Denial) bool {
		return slices.ContainsFunc(s.drillsOf(d), func(o operation.Operation) bool { return o.ID == drill.ID })
	}
	for s.canRecallFrom(drill) && !drill.IsPurged() {
		failure := s.Calls.CatchUp(ctx, calls.Patience)
		if denials, _, err := s.Calls.Denials(); errors.Join(err, failure) == nil && !slices.ContainsFunc(denials, needsIt) {
			break
		}
		if !sleep.For(ctx, firstPause) {
			return fmt.Errorf("%w: the hubs are still looking for real callers in that drill; try again in a minute", ledger.ErrUnavailable)
		}
	}
	return nil
}

// recall commits one entry for each denial of an ended drill. One that is committed twice changes nothing.
func (s *Service) recall(ctx context.Context, denials []calls.Denial) error {
	open := map[operation.ID]*reopened{}
	defer func() {
		for _, drill := range open {
			drill.release()
		}
	}()
	for _, d := range denials {
		drills := s.drillsOf(d)
		if len(drills) == 0 {
			continue
		}
		e := &call.Entry{Recalls: []uint64{d.Key}}
		for _, drill := range drills {
			left, err := s.leftIn(ctx, drill.ID, open, d)
			if err != nil && !errors.Is(err, ledger.ErrNoRecord) {
				return err
			}
			fetch := operation.Fetch{From: drill.ID, Sender: d.Sender, Since: d.Received.Add(-call.FollowFor).UTC(), Closed: left.Closed}
			for _, q := range left.Quotes {
				fetch.Had = append(fetch.Had, call.KeyOf(q.Origin))
			}
			if err := s.Ledger.Fetch(fetch, s.Clock.Now()); err != nil {
				return err
			}
			e.Quotes = append(e.Quotes, left.Quotes...)
		}
		e.At = s.Clock.Now().UTC()
		if _, err := s.Ledger.AddCalls(e); err != nil {
			return err
		}
	}
	return nil
}

// leftIn adds the drill to those that are open, and waits until its calls are sorted.
func (s *Service) leftIn(ctx context.Context, drill operation.ID, open map[operation.ID]*reopened, d calls.Denial) (calls.Left, error) {
	if open[drill] == nil {
		o, err := s.openCalls(drill, recallDir)
		if err != nil {
			return calls.Left{}, err
		}
		open[drill] = o
	}
	for {
		left, err := open[drill].register.LeftBehind(ctx, d)
		if now, _ := s.Ledger.Operations().Index(drill); s.Ledger.Operations()[now].IsPurged() {
			return calls.Left{}, nil
		}
		if !errors.Is(err, calls.ErrBehind) || !sleep.For(ctx, firstPause) {
			return left, err
		}
	}
}
