package rounds

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/rounds/replica"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// Some seconds before an epoch's end, the stand-ins hold nearly all of its votes. A ranking of those is never
// published. It only lets the hub send most of the real one ahead, so it asks no cloudlet, and may be wrong in any way.

// leastRehearsalLead is the time that a rehearsal must have left to reach the other hubs.
const leastRehearsalLead = 5 * time.Second

// Rehearsal returns a function that guesses the next ranking, at most once an epoch, or else nil. Call it between Advance and Outbox. The function may run on any goroutine.
func (c *Coordinator) Rehearsal() func() (*Proposal, error) {
	j := c.regular
	if !c.reviewed || j == nil || j.learns || j.rehearsed || j.attempt == nil || c.committing != nil || j.attempt.in.State != c.state {
		return nil
	}
	if cut, learnsAgain := c.settings.LearnAgainAt(j.epoch); learnsAgain && !c.reached(later(cut.Add(patience), j.lateSampleBy)) {
		return nil
	}
	if j.rehearsed = true; c.settings.End(j.epoch).Sub(c.now) < leastRehearsalLead {
		return nil
	}
	a, held := j.attempt, 0
	p := &Proposal{Rules: a.in.Rules, Marks: c.marksToSave(), Step: ranking.Step{Index: c.steps + 1, Type: ranking.Rank, Epoch: j.epoch, Revision: 1, Prepares: a.in.Prepares}}
	windows := make([]*tally.Window, len(a.peers))
	for i, peer := range a.peers {
		var hash uint64
		if windows[i], hash = peer.heldSoFar(j.epoch); windows[i] != nil {
			held++
		} else {
			windows[i] = a.sampledSoFar(i)
		}
		mark := p.Marks[peer.ID]
		mark.Hash = cmp.Or(hash, mark.Hash)
		producer := ranking.StepProducer{ID: peer.ID, BudgetBytes: peer.Budget, Hash: mark.Hash, LastStep: mark.LastStep, Cuts: windows[i].Cuts}
		mark.Cut = producer.Cut
		p.Step.Producers, p.Marks[peer.ID] = append(p.Step.Producers, producer), markAfter(mark, &p.Step, producer, producer.Cut > tally.Start(producer.Cuts))
	}
	if 2*held <= len(a.peers) {
		return nil
	}
	for _, id := range a.in.Absent {
		p.Step.Missing = append(p.Step.Missing, c.missing(c.byID[id], j.epoch))
	}
	in := a.in
	in.Outset, in.Learnt, in.Taught, in.Producers = nil, nil, nil, slices.Clone(in.Producers)
	return func() (*Proposal, error) {
		result, err := step.Rank(in, &heldSource{in: in, windows: windows})
		if err != nil {
			return nil, err
		}
		p.State, p.Snapshot, p.Ranking, p.Districts = result.State, result.Snapshot, result.Publish(&p.Step, in), result.Districts
		return p, nil
	}
}

// heldSoFar returns an epoch's votes up to the last cut that a quiet cloudlet has affirmed, or nil. hash is zero unless it came with that.
func (p *peer) heldSoFar(epoch int64) (_ *tally.Window, hash uint64) {
	if p.link == nil || p.link.standIn == nil || p.link.standIn.standing == nil {
		return nil, 0
	}
	log, f := &p.link.standIn.log, p.link.standIn.standing
	for _, at := range []tally.Moment{tally.Late, tally.Early} {
		cut, votes := log.cuts[cutKey{cutName{epoch, at}, f.frame}], log.votes[f.votesKey()]
		if cut == nil || cut.refusal != "" || votes == nil || len(votes.Lacks(replica.SpanOf(cut.cuts, at))) > 0 {
			continue
		}
		window := votes.Window(f.Reader.Rules.Site(p.ID), cut.cuts)
		window.Cuts.Cut, window.Censuses = tally.Stop(cut.cuts, at), maps.Clone(log.censuses)
		return window, cut.hash
	}
	return nil, 0
}

// sampledSoFar returns the votes that Learn has sampled of a producer.
func (a *attempt) sampledSoFar(i int) *tally.Window {
	p := a.peers[i]
	window := &tally.Window{Site: a.in.Rules.Site(p.ID), Cuts: a.known[i].cuts, Censuses: maps.Clone(p.censuses)}
	if window.Cuts.Cut = window.Cuts.LearnCut; i < len(a.uniform) {
		for _, drawn := range a.uniform[i] {
			window.Votes = append(window.Votes, *drawn.Vote)
		}
	}
	slices.SortFunc(window.Votes, func(a, b tally.Vote) int { return cmp.Compare(a.Seq, b.Seq) })
	return window
}
