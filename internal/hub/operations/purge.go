package operations

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/hub/consensus"
	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/operation"
)

const (
	erasePause = time.Second
	// turnPatience is how long a hub waits for each one before it to restart. A far hub needs several seconds to be level again.
	turnPatience, turnCheck = 15 * time.Second, 30 * time.Millisecond
)

// Purge has an ended operation deleted everywhere. It is safe to repeat.
func (s *Service) Purge(ctx context.Context, as *ledger.Ledger, o operation.Operation, by string) error {
	if s.hasEnded(o) && !o.IsPurged() {
		if o.Drill {
			if err := s.awaitDenials(ctx, o); err != nil {
				return err
			}
		}
		// A real operation has only closed calls to give, and one that cannot be read must still be purged.
		if !s.awaitRecalls(ctx, o.ID) && o.Drill {
			return fmt.Errorf("%w: the hubs are still looking for real callers in that drill; try again in a minute", ledger.ErrUnavailable)
		}
	}
	return as.Purge(o.ID, by, s.Clock.Now())
}

// keepErasing deletes what this hub has of purged operations. It does so at each start, since a folder may have been put back.
func (s *Service) keepErasing(ctx context.Context) error {
	var erased []operation.ID
	for ctx.Err() == nil {
		changed, list := s.Ledger.Changed(), s.Ledger.Operations()
		if purged := list.Purged(); slices.Equal(purged, erased) {
			select {
			case <-changed:
			case <-ctx.Done():
			}
		} else if err := s.erase(ctx, list); errors.Is(err, consensus.ErrForgetting) {
			return err
		} else if err != nil {
			slog.Warn("cannot yet delete a purged operation", "error", err)
			sleep.For(ctx, erasePause)
		} else {
			erased = purged
		}
	}
	return nil
}

func (s *Service) erase(ctx context.Context, list operation.List) error {
	if s.Ledger.HoldsEndedOperation() {
		return ledger.ErrNextOperation
	}
	s.reading.forget()
	err := errors.Join(s.Ledger.ErasePurged(), s.Recovery.Erase(list))
	for _, id := range list.Purged() {
		err = errors.Join(err, os.RemoveAll(folderOf(s.Config.Dir, id)))
	}
	if err != nil {
		return err
	}
	done := operation.Progress{Running: list.Running().ID, Erased: list.Purged()}
	if node, purge := s.Members.Node, fmt.Sprint(done.Erased); node != nil && !node.HasForgotten(ctx, purge) {
		s.awaitTurn(ctx, done.Erased)
		return node.Forget(purge)
	}
	if own := hubNode(s.Config.ID); !slices.Equal(s.Ledger.Progress()[own].Erased, done.Erased) {
		return s.Ledger.NoteProgress(map[string]operation.Progress{own: done})
	}
	return nil
}

// awaitTurn lets the hubs restart one by one, and the leader last.
func (s *Service) awaitTurn(ctx context.Context, purged []operation.ID) {
	hubs, leader := s.Members.Roster().In(config.Voting), s.Members.Node.Status().Leader
	hubs = append(slices.DeleteFunc(hubs, func(id string) bool { return id == leader }), leader)
	for _, id := range hubs[:max(slices.Index(hubs, s.Config.ID), 0)] {
		for began := time.Now(); !slices.Equal(s.Ledger.Progress()[hubNode(id)].Erased, purged) && time.Since(began) < turnPatience; {
			if !sleep.For(ctx, turnCheck) {
				return
			}
		}
	}
}

// yetToErase names the nodes that may still hold something of a purged operation. Those that have left the fleet cannot be told.
func (s *Service) yetToErase(id operation.ID) []string {
	nodes, progress, marks := []string{}, s.Ledger.Progress(), s.Ledger.Marks()
	add := func(node, remark string) {
		if !slices.Contains(progress[node].Erased, id) {
			nodes = append(nodes, node+remark)
		}
	}
	for _, hub := range s.Members.Roster().In(config.Joining, config.Voting, config.Leaving) {
		add(hubNode(hub), "")
	}
	for _, m := range s.Ledger.Fleet() {
		remark := ""
		if m.Revoked {
			remark = " (revoked)"
		} else if m.Retired != nil {
			remark = " (retired)"
		}
		add(operation.CloudletNode(m.ID), remark)
		if _, isKnown := progress[mirrorNode(m.ID)]; isKnown || marks[m.ID].Mirrored {
			add(mirrorNode(m.ID), remark)
		}
	}
	return nodes
}
