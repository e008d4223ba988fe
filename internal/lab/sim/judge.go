package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/rounds"
	"crest/internal/step/tally"
)

// judge holds each proposal to the centralized computation, over logs of its own.
type judge struct {
	world *world
	logs  map[string]*log
	fold  *central.Fold
	steps uint64
	// newest holds each epoch's last revision, and latest is the highest epoch.
	newest map[int64]*ranking.Ranking
	latest int64
	// cuts holds every cut that a step has used.
	cuts map[cutOf]uint64
	// counted marks each report that a ranking has counted, and uncounted is how many are left.
	counted   map[string][]bool
	uncounted int
	last      *rounds.Proposal
	// outcomes are kept only for a scenario with rankings on demand.
	outcomes map[revisionOf]*central.Outcome
}

type cutOf struct {
	producer string
	epoch    int64
}

func newJudge(w *world, versions map[string]*rules.Rules) *judge {
	j := &judge{
		world: w, logs: map[string]*log{}, newest: map[int64]*ranking.Ranking{}, cuts: map[cutOf]uint64{},
		counted: map[string][]bool{}, uncounted: w.logs.reports, outcomes: map[revisionOf]*central.Outcome{},
	}
	for id, c := range w.cloudlets {
		j.logs[id], j.counted[id] = new(w.logs.copyOf(id)), make([]bool, len(c.disk.received))
	}
	j.fold = central.NewFold(j, versions)
	return j
}

// Windows implements central.Reports.
func (j *judge) Windows(reader *tally.Reader, producers []ranking.StepProducer) (windows []*tally.Window, _ error) {
	for _, p := range producers {
		windows = append(windows, j.logs[p.ID].window(reader, p.Cuts))
	}
	return windows, nil
}

// check is given the rules of the proposal's epoch.
func (j *judge) check(p *rounds.Proposal, r *rules.Rules) error {
	var err error
	switch j.steps++; {
	case p.Step.Index != j.steps || p.Rules != r:
		err = errors.New("it is out of order, or follows the rules of another epoch")
	case p.Step.Type == ranking.Learn:
		_, err = j.fold.Next(&p.Step)
	default:
		err = cmp.Or(j.checkRecord(p), j.checkRanking(p))
		j.newest[p.Step.Epoch], j.latest = &p.Ranking, max(j.latest, p.Step.Epoch)
	}
	if err != nil {
		return fmt.Errorf("epoch %d, revision %d: %w", p.Step.Epoch, p.Step.Revision, err)
	}
	return nil
}

func (j *judge) checkRecord(p *rounds.Proposal) error {
	got, before := &p.Ranking, cmp.Or(j.newest[p.Step.Epoch], &ranking.Ranking{})
	lacks := func(r *ranking.Ranking) func(ranking.Producer) bool {
		return func(p ranking.Producer) bool { return !slices.Contains(r.Producers, p) }
	}
	uncounted := j.uncounted
	for _, producer := range p.Step.Producers {
		if err := j.checkCuts(producer, got.Epoch); err != nil {
			return fmt.Errorf("%s: %w", producer.ID, err)
		}
		for seq := producer.Weak(); seq < producer.Cut; seq++ {
			if counted := &j.counted[producer.ID][seq]; !*counted {
				*counted, j.uncounted = true, j.uncounted-1
			}
		}
	}
	switch {
	case got.Revision != before.Revision+1:
		return errors.New("it is out of order")
	case j.world.now.Before(got.EndsAt):
		return errors.New("it was published before the epoch's end")
	case len(got.Producers)+len(got.Missing) != len(j.logs) || got.Complete != (len(got.Producers) == len(j.logs)):
		return errors.New("it does not account for the fleet")
	case before.Revision > 0 && !slices.ContainsFunc(got.Producers, lacks(before)):
		return errors.New("it does not add to the revision before")
	case slices.ContainsFunc(before.Producers, lacks(got)) && (got.Epoch == j.latest || j.uncounted == uncounted):
		return errors.New("it drops a producer, although it is the latest or counts no report for the first time")
	}
	return nil
}

// checkCuts checks that the cut is at the epoch's end, and that no cut has moved.
func (j *judge) checkCuts(p ranking.StepProducer, epoch int64) error {
	settings, received := j.world.settings, j.logs[p.ID].received
	end, epsilon := settings.End(epoch), min(time.Second, settings.Epoch()/10)
	if p.Cut > 0 && received[p.Cut-1].After(end.Add(epsilon)) {
		return fmt.Errorf("cut %d holds a report from after the epoch", p.Cut)
	}
	if p.Cut < uint64(len(received)) && received[p.Cut].Before(end.Add(-epsilon)) {
		return fmt.Errorf("cut %d lacks a report of the epoch", p.Cut)
	}
	for age, cut := range slices.Concat([]uint64{p.Cut}, p.Earlier) {
		key := cutOf{p.ID, epoch - int64(age)}
		if before, ok := j.cuts[key]; ok && before != cut {
			return fmt.Errorf("the cut of epoch %d has moved from %d to %d", key.epoch, before, cut)
		}
		j.cuts[key] = cut
	}
	return nil
}

func (j *judge) checkRanking(p *rounds.Proposal) error {
	outcome, err := j.fold.Next(&p.Step)
	if err != nil {
		return err
	}
	if p.Step.Epoch >= j.latest {
		j.last, j.world.result.Last, j.world.result.judge = p, outcome, j
	}
	if len(j.world.Asks) > 0 {
		j.outcomes[revisionOf{p.Step.Epoch, p.Step.Revision}] = outcome
	}
	outcome.Ranking.PublishedAt = p.Ranking.PublishedAt
	if diff := gocmp.Diff(outcome.Ranking, p.Ranking) + gocmp.Diff(outcome.Districts, p.Districts); diff != "" {
		return fmt.Errorf("it differs from the centralized computation (-central +rounds):\n%s", diff)
	}
	return j.checkMoves(&p.Step, outcome)
}
