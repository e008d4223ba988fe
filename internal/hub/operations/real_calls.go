package operations

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/calls"
	"crest/internal/hub/edge"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/call"
	"crest/internal/model/dispatch"
	"crest/internal/model/operation"
)

const (
	// A roll call waits rollPatience for a cloudlet. It lasts at least pleaTime, in which a plea that was saved before it comes over a sound link.
	rollPatience, pleaTime = 12 * time.Second, 4 * time.Second

	rollCall peers.Method[[]string, []string] = "/roll-call"
)

// RollCall returns a function that asks some cloudlets now, through the leader, and names those that do not answer.
func RollCall(router *edge.Router) func(context.Context, []string) ([]string, error) {
	return edge.AtLeader(router, rollCall, rollPatience, func(ctx context.Context, links *edge.Links, ids []string) ([]string, error) {
		var asking sync.WaitGroup
		silent := slices.Clone(ids)
		asking.Go(func() { sleep.For(ctx, pleaTime) })
		for i, id := range ids {
			asking.Go(func() {
				for ; ctx.Err() == nil; sleep.For(ctx, firstPause) {
					if _, err := links.Ask(ctx, id, dispatch.Operations, []byte("{}")); err == nil { // An empty order changes nothing.
						silent[i] = ""
						return
					}
				}
			})
		}
		asking.Wait()
		return slices.DeleteFunc(silent, func(id string) bool { return id == "" }), nil
	})
}

// callsToCarry refuses to leave a real plea behind, or to let one pass for an actor's.
func (s *Service) callsToCarry(ctx context.Context, ended operation.Operation, r operation.Request) (left calls.Unfinished, err error) {
	refuse := func(format string, args ...any) (calls.Unfinished, error) {
		return left, &ledger.Conflict{Reason: fmt.Sprintf("the real operation %q ", ended.Title()) + fmt.Sprintf(format, args...)}
	}
	const closeBeforeADrill = "has calls that are not closed (%d); close them before a drill"
	var silent []string
	if counts, _ := s.Calls.Counts(); r.Drill && !ended.Drill && counts.Open+counts.Acknowledged > 0 {
		return refuse(closeBeforeADrill, counts.Open+counts.Acknowledged)
	} else if r.Drill && !ended.Drill {
		silent, err = s.Silent(ctx, s.inService())
	}
	// A restore forgets which cloudlets have followed a drill, and a moment later they say so again.
	for began := time.Now(); ended.Drill && len(s.yetToFollow(ended.ID)) > 0 && time.Since(began) < rollPatience && sleep.For(ctx, noteGap); {
	}
	left, failure := s.Calls.Unfinished(ctx, !ended.Drill || ended.ID != 0)
	_, waiting := s.Calls.Counts()
	silent = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(silent, maps.Keys(waiting)))))
	switch err = errors.Join(err, failure); {
	case err != nil:
		return left, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
	case ended.Drill:
		s.keepOnlyReal(&left, ended)
	case left.Rows > 0 && r.Drill:
		return refuse(closeBeforeADrill, left.Rows)
	case left.Rows > 0 && !r.Carry:
		return refuse("has calls that are not closed (%d); close them, or give --carry to take them into the new operation", left.Rows)
	case r.Drill && len(silent) > 0:
		return refuse("may have pleas that wait at %s, and a drill would take them for an actor's; bring those cloudlets back, or retire them", someOf(silent))
	}
	return left, nil
}

// keepOnlyReal leaves out a drill's calls, but for all that a real caller has written, and the decisions on that.
func (s *Service) keepOnlyReal(left *calls.Unfinished, drill operation.Operation) {
	isReal, progress, realSenders := s.Ledger.RealInTheDrill(), s.Ledger.Progress(), map[string]bool{}
	standsByItself := func(q *call.Quote) bool {
		return isReal != nil && isReal(q.Producer, q.Seq, cmp.Or(q.Origin.Producer, q.Producer), q.Received)
	}
	for _, q := range left.Messages {
		if standsByItself(q) && q.Sender() != "" {
			realSenders[q.Sender()] = true
		}
	}
	left.Messages = slices.DeleteFunc(left.Messages, func(q *call.Quote) bool { return !standsByItself(q) && !realSenders[q.Sender()] })
	left.Decisions = onlyOn(left.Messages, left.Decisions)
	for producer, stubs := range left.Stubs { // A stub has no time, and its counter is no higher than its seq.
		left.Stubs[producer] = slices.DeleteFunc(stubs, func(stub call.Stub) bool {
			first := progress[operation.CloudletNode(stub.Origin.Producer)]
			return first.Running >= drill.ID && stub.Origin.Counter > first.LastMissed()
		})
	}
}

// onlyOn narrows decisions to some messages.
func onlyOn(messages []*call.Quote, all []call.Decision) (narrowed []call.Decision) {
	has := map[uint64]bool{}
	for _, q := range messages {
		has[q.Key] = true
	}
	for _, d := range all {
		var covers []call.Cover
		for _, cover := range d.Covers {
			if cover.Seen = slices.DeleteFunc(slices.Clone(cover.Seen), func(ref call.Ref) bool { return !has[ref.Key] }); len(cover.Seen) > 0 {
				covers = append(covers, cover)
			}
		}
		if d.Head != nil && !has[d.Head.Key] {
			d.Head = nil
		}
		if d.Covers = covers; len(covers) > 0 {
			narrowed = append(narrowed, d)
		}
	}
	return narrowed
}

// inService names the cloudlets that some ranking has counted, and that are still in the fleet.
func (s *Service) inService() (ids []string) {
	marks, running := s.Ledger.Marks(), s.Ledger.FirstRules().Settings.EpochOf(s.Clock.Now())
	for _, m := range s.Ledger.Fleet() {
		if _, hasRun := marks[m.ID]; hasRun && !m.Revoked && !m.RetiredBy(running) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func someOf(ids []string) string {
	const most = 10
	if len(ids) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(ids[:most], ", "), len(ids)-most)
	}
	return strings.Join(ids, ", ")
}

// restoredDecisions returns those on the open calls of a backup from an ended real operation. The cloudlets send again the calls that were carried, and they find their owners.
func (s *Service) restoredDecisions(ctx context.Context) []*call.Entry {
	list, held := s.Ledger.Operations(), s.Ledger.Operation()
	if i, _ := list.Index(held.ID); slices.ContainsFunc(list[i:], func(o operation.Operation) bool { return o.Drill || o.IsPurged() }) {
		return nil
	}
	left, err := s.Calls.Unfinished(ctx, true)
	if err != nil {
		slog.Warn("cannot read the backup's calls in time, so make the decisions on them again", "error", err)
		return nil
	}
	return calls.Unfinished{Decisions: left.Decisions}.Journal(s.Clock.Now().UTC())
}
