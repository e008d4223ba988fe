package ranker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"crest/internal/base/contain"
	"crest/internal/hub/ledger"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
)

// mostPending is one save of marks and one step.
const mostPending = 2

// committer writes to the ledger, in order, on a goroutine of its own.
type committer struct {
	// Each of writes calls its argument once, with what the ranker must do next. That arrives in ended.
	writes chan func(end func(follow func() error))
	ended  chan func() error
	done   chan struct{}
	// pending counts the writes whose end the ranker has yet to take.
	pending int
	// drafting has the drafts that are on their way. No write waits for one.
	drafting sync.WaitGroup
}

func startCommitter() *committer {
	c := &committer{writes: make(chan func(func(func() error)), mostPending), ended: make(chan func() error, 2*mostPending), done: make(chan struct{})}
	go func() {
		defer close(c.done)
		for write := range c.writes {
			end := func(follow func() error) { c.ended <- follow }
			if err := contain.Run(func() error { write(end); return nil }); err != nil {
				end(func() error { return err })
			}
		}
	}()
	return c
}

func (c *committer) start(write func(end func(follow func() error))) {
	c.pending++
	c.writes <- write
}

// stop waits for the writes, so that whoever reads the ledger next finds them.
func (c *committer) stop() {
	close(c.writes)
	<-c.done
	c.drafting.Wait()
}

func (r *Ranker) saveMarks(marks map[string]ranking.Mark) {
	r.committer.start(func(end func(func() error)) {
		err := r.ledger.SaveMarks(marks)
		end(func() error {
			if err != nil {
				return fmt.Errorf("cannot save what the cloudlets have said of their logs: %w", err)
			}
			r.coordinator.MarksSaved(marks)
			return nil
		})
	})
}

// publish commits a step, and then tells the gallery and the canvasser of its ranking.
func (r *Ranker) publish(p *rounds.Proposal) {
	r.stages.computed = r.clock.Now()
	isRanking, computed := p.Step.Type == ranking.Rank, r.stages.computed
	r.committer.start(func(end func(func() error)) {
		if isRanking {
			p.Ranking.PublishedAt, p.Ranking.Districts = computed.UTC(), p.Districts
			r.announceProvisional(p)
		}
		found := r.Canvasser.Found()
		if err := r.ledger.Commit(ledger.Entry{Step: p.Step, Ranking: p.Ranking, Snapshot: p.Snapshot, State: p.State, Rules: p.Rules, Marks: p.Marks, Found: found}); err != nil {
			end(func() error { return r.followFailure(p, err) })
			return
		}
		if isRanking {
			p.State = r.ledger.Sharing(p.State)
		}
		committed := r.clock.Now()
		end(func() error {
			r.coordinator.Committed(p)
			r.logStep(p, committed)
			return nil
		})
		if isRanking {
			r.wantPhotos(p)
			r.Canvasser.Taken(found)
			r.Canvasser.Note(&p.Ranking, p.Snapshot)
		}
	})
}

// followFailure returns an error if the ledger cannot be written. That stops the hub, which then starts again from what is on disk.
func (r *Ranker) followFailure(p *rounds.Proposal, cause error) error {
	if errors.As(cause, new(*ledger.Refusal)) || errors.As(cause, new(*contain.Panic)) && r.ledger.Err() == nil {
		r.coordinator.Refused(p, cause)
		return nil
	}
	r.coordinator.Stale()
	if errors.Is(cause, ledger.ErrStale) && (r.followFleet() || r.ledger.RulesFor(p.Step.Epoch) != p.Rules) {
		return nil // A ruling or an enrolment came in at the last moment.
	}
	return fmt.Errorf("cannot publish epoch %d: %w", p.Step.Epoch, cause)
}

func (r *Ranker) logStep(p *rounds.Proposal, committed time.Time) {
	r.trace.flush(p.Step.Epoch, p.Step.Revision, r.stages.computed, committed)
	if p.Step.Type == ranking.Learn {
		r.stages.learnt = committed
		level := slog.LevelDebug
		if p.Rules.Timing().FleetLead > 0 { // The log then shows where the time goes in the long lead.
			level = slog.LevelInfo
		}
		slog.Log(context.Background(), level, "learnt", "epoch", p.Step.Epoch, "missing", len(p.Step.Missing), "ahead", p.Rules.Settings.End(p.Step.Epoch).Sub(committed), "effort", p.Effort)
		return
	}
	what := "published"
	if r.CutOff {
		what = "ranked provisionally"
	}
	slog.Info(what, "epoch", p.Step.Epoch, "revision", p.Step.Revision, "events", len(p.Ranking.Events),
		"missing", len(p.Ranking.Missing), "quiet", r.coordinator.Quiet(), "delay", p.Ranking.PublishedAt.Sub(p.Ranking.EndsAt).Round(time.Millisecond),
		"effort", p.Effort, "stages_ms", r.stages.published(p.Ranking.EndsAt, committed))
}
