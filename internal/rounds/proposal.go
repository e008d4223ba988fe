package rounds

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// Proposal is a finished step, for the ledger.
type Proposal struct {
	Step  ranking.Step
	State *step.State
	Rules *rules.Rules

	// The rest is for a Rank step.
	Ranking   ranking.Ranking
	Districts []ranking.District
	Snapshot  *step.Snapshot
	Marks     map[string]ranking.Mark
	// Scheme is the one that the events were counted under. Holders has every ranked event by falling score,
	// and is worked out only when called, so that the commit need not wait for it.
	Scheme  entries.Digest
	Holders func() []Holders
	Effort  Effort

	job      *job
	counting *counting
}

func (c *Coordinator) propose(j *job) *Proposal {
	a := j.attempt
	p := &Proposal{Step: c.record(j), State: a.result.State, Rules: a.in.Rules, Effort: j.effort, job: j}
	if j.learns {
		return p
	}
	p.Snapshot, p.Marks, p.Scheme, p.Holders = a.result.Snapshot, c.marksToSave(), a.result.Scheme.Digest, a.holders
	p.counting = newCounting(new(p.Step), p.Rules)
	p.counting.setScheme(a.result.Scheme, p.Snapshot)
	for i, producer := range p.Step.Producers {
		labels := a.labels(i, p.counting)
		if labels {
			p.Step.Producers[i].Labels = a.labelsToKeep(i, p.counting)
		}
		p.Marks[producer.ID] = markAfter(p.Marks[producer.ID], &p.Step, producer, labels)
	}
	p.Ranking, p.Districts = a.result.Publish(&p.Step, a.in), a.result.Districts
	p.Ranking.PublishedAt = c.now.UTC()
	return p
}

func (c *Coordinator) marksToSave() map[string]ranking.Mark {
	marks := map[string]ranking.Mark{}
	for _, peer := range c.peers {
		if peer.maySaveMark() {
			marks[peer.ID] = *peer.mark
		}
	}
	return marks
}

// markAfter returns a producer's mark after a ranking, which may have labelled its reports.
func markAfter(mark ranking.Mark, s *ranking.Step, producer ranking.StepProducer, labelled bool) ranking.Mark {
	if mark.RemembersFrom = cmp.Or(producer.RemembersFrom, mark.RemembersFrom); labelled {
		mark.LastStep = s.Index
	}
	mark.Gaps, mark.Former = fill(mark.Gaps, s.Epoch, producer.Cuts), fillFormer(mark.Former, s.Epoch, producer.Cuts)
	return mark
}

func (c *Coordinator) record(j *job) ranking.Step {
	a := j.attempt
	record := ranking.Step{
		Index: c.steps + 1, Type: ranking.Rank, Epoch: j.epoch, Rules: c.config.Ledger.Version(a.in.Rules),
		Revision:  max(j.revision+1, c.config.Ledger.LeastRevision(j.epoch)),
		Producers: []ranking.StepProducer{}, Missing: []ranking.Missing{}, Prepares: a.in.Prepares, CountsOnly: j.countsOnly,
	}
	if j.learns {
		record.Type, record.Revision, record.Second = ranking.Learn, 0, j.second
	}
	for i := range a.peers {
		producer := a.producer(i)
		if !j.learns {
			a.recordMoves(i, record.Index, &producer)
		}
		record.Producers = append(record.Producers, producer)
	}
	if a.taught != nil {
		record.Teaching = c.teaching(a.taught)
	}
	for _, id := range a.in.Absent {
		missing := c.missing(c.byID[id], j.epoch)
		if slices.Contains(j.full, c.byID[id]) {
			missing.Reason = ranking.Budget
		}
		record.Missing = append(record.Missing, missing)
	}
	return record
}

// producer returns the record of one, but for its moves.
func (a *attempt) producer(i int) ranking.StepProducer {
	p, k := a.peers[i], a.known[i]
	producer := ranking.StepProducer{ID: p.ID, BudgetBytes: p.Budget, Cuts: k.cuts, Hash: k.hash, Doubts: k.doubts}
	if a.job.learns {
		producer.Cut, producer.Hash, producer.Doubts, producer.Excused = producer.LearnCut, 0, ranking.Doubts{}, slices.Contains(a.excused, p)
		if a.job.second {
			producer.Cut = k.lateCut
		}
	}
	producer.Censuses = p.unrecorded(a.counted, producer.Cuts)
	if a.in.Producers[i].Vocabulary != "" {
		producer.Vocabulary = a.c.config.Ledger.Version(k.vocabulary.rules)
	}
	return producer
}

// isBetweenPackets reports whether a cloudlet has been heard since an epoch's end, and within the round trip that its link needs to go on.
func (c *Coordinator) isBetweenPackets(p *peer, epoch int64) bool {
	silence := c.config.Link(p.ID).SilentFor
	return silence < c.now.Sub(c.settings.End(epoch)) && silence < lagAfter+min(p.pace().RoundTrip, patience)
}

// missing says why a cloudlet is not in an epoch's ranking, and since when.
func (c *Coordinator) missing(p *peer, epoch int64) ranking.Missing {
	link := c.config.Link(p.ID)
	silent := p.link == nil || p.lags(c.now) && link.SilentFor >= lagAfter && !c.isBetweenPackets(p, epoch)

	m := ranking.Missing{ID: p.ID, Reason: p.refusal(epoch), Since: c.settings.End(epoch)}
	switch {
	case m.Reason != "":
	case link.OverBudget:
		m.Reason = ranking.Budget
	case silent:
		m.Reason = ranking.Unreachable
	default:
		m.Reason = ranking.Late
	}
	if !p.missingSince.IsZero() && p.missingSince.Before(m.Since) {
		m.Since = p.missingSince
	}
	return m
}

func (a *attempt) holders() (all []Holders) {
	for _, event := range a.result.Shown {
		all = append(all, a.holdersOf(a.result.Scheme.Events[event.Index].ID, event.ShareOf))
	}
	return all
}

// Stale tells the coordinator that the ledger had moved on from the last proposal. That is made again, or dropped.
func (c *Coordinator) Stale() {
	c.committing = nil
	c.again()
}

// Committed tells the coordinator that the last proposal is in the ledger.
func (c *Coordinator) Committed(p *Proposal) {
	j := p.job
	c.noteOutrun(j)
	c.steps, c.state, c.committing = p.Step.Index, p.State, nil
	c.again() // No step goes on while the ledger is written, so that counts as a stall.
	if j.second {
		c.rankAgain()
		return
	}
	if j.learns {
		j.abandon()
		// After a surge, a cloudlet that is asked before Rank has its samples would send all its votes.
		c.dense = c.dense && isDense(c.state, c.state.Stride, c.state.Plan.Guards)
		c.rules, c.regular = p.Rules, &job{epoch: j.epoch, prepares: true, effort: j.effort.afterEnd()}
		return
	}
	for _, producer := range p.Step.Producers {
		// The mark may have moved on during the commit.
		peer := c.byID[producer.ID]
		peer.noteRecorded(producer.Censuses)
		*peer.mark = markAfter(*peer.mark, &p.Step, producer, p.Marks[producer.ID].LastStep == p.Step.Index)
	}
	c.MarksSaved(p.Marks)
	c.endWaits(j)
	c.countings.Add(p.Step.Index, p.counting)
	j.attempt.noteLabels(p.counting)
	if j.epoch == c.state.Epoch {
		for _, peer := range j.attempt.peers {
			peer.missingSince = time.Time{}
		}
		for _, missing := range p.Step.Missing {
			c.byID[missing.ID].missingSince = missing.Since
		}
		c.remember(j.attempt)
	}
	if j.epoch == c.state.Epoch || len(p.Ranking.Changes) > 0 {
		j.attempt.announce()
	}
	j.attempt.tellStandIns()
	if j == c.regular {
		c.noteWaitsInVain(j, &p.Step)
		c.chooseKinds(j.attempt)
		c.releaseSchemes(j.epoch)
		c.regular, c.owedTurn, c.eventful = nil, true, c.eventful || j.recounts && !j.prepares
		c.vocabularies.release(c.peers, c.queuedWords())
		c.grantWay()
		c.nextEpoch(c.now.Sub(c.settings.End(j.epoch)))
	}
	c.keepVotes(j.epoch, !p.Ranking.Complete)
	c.storeVotes(j, !p.Ranking.Complete)
	j.script = j.attempt.nextScript()
	c.reopen(j, &p.Ranking)
}
