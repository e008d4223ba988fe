package operations

import (
	"context"
	"errors"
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
// for an actor. So the leader looks up each such sender in the ended drill, and adds their messages to the running operation.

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
	return o.Drill && !o.IsPurged() && o.ID < s.Ledger.Operation().ID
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
		drills := slices.DeleteFunc(s.Ledger.Operations().DrillsAt(d.Received), func(o operation.Operation) bool { return !s.canRecallFrom(o) })
		if len(drills) == 0 {
			continue
		}
		e := &call.Entry{Recalls: []uint64{d.Key}}
		for _, drill := range drills {
			left, err := s.leftIn(ctx, drill.ID, open, d)
			if err != nil && !errors.Is(err, ledger.ErrNoRecord) {
				return err
			}
			e.Quotes = append(e.Quotes, left...)
		}
		e.At = s.Clock.Now().UTC()
		if _, err := s.Ledger.AddCalls(e); err != nil {
			return err
		}
	}
	return nil
}

// leftIn adds the drill to those that are open, and waits until its calls are sorted.
func (s *Service) leftIn(ctx context.Context, drill operation.ID, open map[operation.ID]*reopened, d calls.Denial) ([]*call.Quote, error) {
	if open[drill] == nil {
		o, err := s.openCalls(drill, recallDir)
		if err != nil {
			return nil, err
		}
		open[drill] = o
	}
	for {
		left, err := open[drill].register.LeftBehind(ctx, d)
		if now, _ := s.Ledger.Operations().Index(drill); s.Ledger.Operations()[now].IsPurged() {
			return nil, nil
		}
		if !errors.Is(err, calls.ErrBehind) || !sleep.For(ctx, firstPause) {
			return left, err
		}
	}
}
