package operations

import (
	"context"
	"errors"
	"log/slog"
	"maps"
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
// and has each cloudlet do the same with its own. A word that has waited across a switch brings its sender's closed call back likewise.

const (
	// recallDir is like openDir.
	recallDir = "recall"
	// Two looks for such messages are recallGap apart, and recallPause after a failure.
	recallGap, recallPause = time.Second, 10 * time.Second
)

// Recall is the leader's, until ctx ends.
func (s *Service) Recall(ctx context.Context) {
	for s.Ledger.Operation().ID != 0 {
		recalls, changed, err := s.Calls.Recalls()
		if err == nil {
			err = s.recall(ctx, recalls)
		}
		pause := recallGap
		if err != nil && !errors.Is(err, calls.ErrBehind) && ctx.Err() == nil {
			slog.Warn("cannot yet fetch a real caller's messages from an operation that has ended", "error", err)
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

func (s *Service) hasEnded(o operation.Operation) bool { return o.ID < s.Ledger.Operation().ID }

// sourcesOf returns the operations from which a sender's messages are fetched. A cloudlet may still have some of one that is purged.
func (s *Service) sourcesOf(r calls.Recall) (all []operation.Operation) {
	list := s.Ledger.Operations()
	if r.DeniesDrill {
		all = list.DrillsAt(r.Received)
	}
	for _, next := range r.ClosedBy {
		if i, found := list.Index(next); found && i > 0 {
			all = append(all, list[i-1])
		}
	}
	return slices.DeleteFunc(all, func(o operation.Operation) bool { return !s.hasEnded(o) })
}

// awaitRecalls reports whether the hubs soon have no message that needs an operation.
func (s *Service) awaitRecalls(ctx context.Context, ended operation.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	needsIt := func(r calls.Recall) bool {
		return slices.ContainsFunc(s.sourcesOf(r), func(o operation.Operation) bool { return o.ID == ended })
	}
	for {
		failure := s.Calls.CatchUp(ctx, calls.Patience)
		if recalls, _, err := s.Calls.Recalls(); errors.Join(err, failure) == nil && !slices.ContainsFunc(recalls, needsIt) {
			return true
		}
		if !sleep.For(ctx, firstPause) {
			return false
		}
	}
}

// recall commits one entry for each message that needs an ended operation. One that is committed twice changes nothing.
func (s *Service) recall(ctx context.Context, recalls []calls.Recall) error {
	open := map[operation.ID]*reopened{}
	defer func() {
		for _, ended := range open {
			ended.release()
		}
	}()
	unreadable := map[operation.ID]error{} // One of those holds up no other.
next:
	for _, r := range recalls {
		sources := s.sourcesOf(r)
		if len(sources) == 0 || slices.ContainsFunc(sources, func(o operation.Operation) bool { return unreadable[o.ID] != nil }) {
			continue
		}
		e := &call.Entry{Recalls: []uint64{r.Key}}
		for _, ended := range sources {
			left, err := s.leftIn(ctx, ended, open, r)
			if err != nil && !errors.Is(err, ledger.ErrNoRecord) {
				unreadable[ended.ID] = err
				continue next
			}
			if ended.Drill || len(left.Quotes) > 0 {
				if err := s.Ledger.Fetch(fetchOf(ended, r, left), s.Clock.Now()); err != nil {
					return err
				}
			}
			e.Quotes = append(e.Quotes, left.Quotes...)
		}
		e.At = s.Clock.Now().UTC()
		if _, err := s.Ledger.AddCalls(e); err != nil {
			return err
		}
	}
	return errors.Join(slices.Collect(maps.Values(unreadable))...)
}

func fetchOf(ended operation.Operation, r calls.Recall, left calls.Left) operation.Fetch {
	fetch := operation.Fetch{From: ended.ID, Sender: r.Sender, Since: r.Received.Add(-call.FollowFor).UTC(), Closed: left.Closed}
	for _, q := range left.Quotes {
		if fetch.Had = append(fetch.Had, call.KeyOf(q.Origin)); !ended.Drill && !slices.Contains(fetch.Holders, q.Producer) {
			fetch.Holders = append(fetch.Holders, q.Producer)
		}
	}
	return fetch
}

// leftIn adds the operation to those that are open, and waits until its calls are sorted.
func (s *Service) leftIn(ctx context.Context, ended operation.Operation, open map[operation.ID]*reopened, r calls.Recall) (calls.Left, error) {
	if open[ended.ID] == nil {
		o, err := s.openCalls(ended.ID, recallDir)
		if err != nil {
			return calls.Left{}, err
		}
		open[ended.ID] = o
	}
	for {
		left, err := open[ended.ID].register.LeftBehind(ctx, r, ended.Drill)
		if now, _ := s.Ledger.Operations().Index(ended.ID); s.Ledger.Operations()[now].IsPurged() {
			return calls.Left{}, nil
		}
		if !errors.Is(err, calls.ErrBehind) || !sleep.For(ctx, firstPause) {
			return left, err
		}
	}
}
