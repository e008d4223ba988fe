package operations

import (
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
	choice := calls.Choice{IsReal: s.Ledger.RealInTheDrill(), ForADrill: r.Drill, Counted: s.counted()}
	if !r.Drill {
		choice.UnheardSince = s.unheardSince(s.Clock.Now())
		for _, away := range s.yetToFollow(ended.ID) {
			choice.UnheardSince[away] = time.Time{}
		}
	}
	left, failure := s.Calls.Unfinished(ctx, choice)
	_, waiting := s.Calls.Counts()
	silent = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(silent, maps.Keys(waiting)))))
	switch err = errors.Join(err, failure); {
	case err != nil:
		return left, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
	case ended.Drill:
		s.keepOnlyRealStubs(left.Stubs, ended)
	case left.Rows > 0 && r.Drill:
		return refuse(closeBeforeADrill, left.Rows)
	case left.Rows > 0 && !r.Carry:
		return refuse("has calls that are not closed (%d); close them, or give --carry to take them into the new operation", left.Rows)
	case r.Drill && len(silent) > 0:
		return refuse("may have pleas that wait at %s, and a drill would take them for an actor's; bring those cloudlets back, or retire them", someOf(silent))
	}
	if r.Drill {
		left.EnterDrill(choice.IsReal)
	} else {
		left.LeaveDrills()
	}
	s.leaveDeliveredAnswers(ctx, left)
	changed, err := left.Changed()
	if err != nil {
		return left, fmt.Errorf("%w: %w", ledger.ErrUnavailable, err)
	} else if len(changed) > 0 {
		const reason = "the next operation would not show %s as this one does, so nothing was changed; this is a bug in crest, and those calls must be closed first"
		return left, &ledger.Conflict{Reason: fmt.Sprintf(reason, someOf(changed))}
	}
	return left, nil
}

// counted is as in a calls.Choice.
func (s *Service) counted() map[string]uint64 {
	all, marks := map[string]uint64{}, s.Ledger.Marks()
	for _, m := range s.Ledger.Fleet() {
		all[m.ID] = marks[m.ID].Cut
		for _, gap := range marks[m.ID].Gaps {
			all[m.ID] = min(all[m.ID], gap.After)
		}
	}
	return all
}

// keepOnlyRealStubs leaves out those of a drill. A stub has no time, and its counter is no higher than its seq.
func (s *Service) keepOnlyRealStubs(all map[string]call.Stubs, drill operation.Operation) {
	for producer, stubs := range all {
		all[producer] = slices.DeleteFunc(stubs, func(stub call.Stub) bool {
			first := s.Ledger.WarningOf(stub.Origin.Producer, drill)
			return first.Running >= drill.ID && stub.Origin.Counter > first.LastMissed()
		})
	}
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

// beginningAgain takes along the real rows that are not closed in a backup from an ended operation. They may have been carried, and their cloudlets
// may be gone. Those of a purged operation are left to the cloudlets, which send again all that the running one has.
func (s *Service) beginningAgain(ctx context.Context) ledger.Beginning {
	list, held := s.Ledger.Operations(), s.Ledger.Operation()
	b := ledger.Beginning{Operation: list.Running(), Trace: s.Recovery.NewestTrace(ctx, 0)}
	i, _ := list.Index(held.ID)
	choice := calls.Choice{IsReal: s.Ledger.RealInTheDrill(), ForADrill: b.Operation.Drill}
	for j := i + 1; j < len(list); j++ { // A drill follows a real operation only once every call is closed.
		choice.OnlyDoubtful = choice.OnlyDoubtful || list[j].Drill && !list[j-1].Drill
	}
	choice.AnyWordMayWait = !choice.ForADrill && !choice.OnlyDoubtful
	left, err := s.Calls.Unfinished(ctx, choice)
	for ; errors.Is(err, calls.ErrBehind) && sleep.For(ctx, firstPause); left, err = s.Calls.Unfinished(ctx, choice) {
	}
	if err != nil {
		slog.Error("cannot read the backup's calls, so only those that the cloudlets have come back, without their decisions", "error", err)
		return b
	}
	b.Handovers, b.RealCallers = s.handovers(left, b.Operation.ID.Time()), left.RealCallers
	for id, h := range b.Handovers {
		h.Drift = b.Operation.Drift
		b.Handovers[id] = h
	}
	if left.OfABackup(); b.Operation.Drill {
		left.EnterDrill(choice.IsReal)
	} else {
		left.LeaveDrills()
	}
	if !slices.ContainsFunc(list[i:], operation.Operation.IsPurged) {
		b.Calls = left.Journal(s.Clock.Now().UTC())
	}
	return b
}
