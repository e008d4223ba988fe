package rounds

import (
	"errors"
	"slices"

	"crest/internal/model/ranking"
)

// Every saved report must count in some ranking. So each cloudlet's mark lists the
// stretches of its log that none has counted. An answer that reaches further adds
// one, and a ranking takes out what it counts. What is left names the epoch to
// revise next, so a long cut is worked off from its end, and quiet stretches cost nothing.

// reach moves a mark on to an epoch's cut. A gap names an epoch that counts its last report.
func reach(mark *ranking.Mark, epoch int64, cuts ranking.Cuts, hash uint64) {
	if cuts.Weak() == cuts.Cut {
		epoch = cuts.Older
	}
	gap, gaps := ranking.Gap{After: mark.Cut, Through: cuts.Cut, Epoch: epoch}, slices.Clip(mark.Gaps)
	if last := len(gaps) - 1; last >= 0 && gaps[last].Through == gap.After {
		gap.After, gaps = gaps[last].After, slices.Clip(gaps[:last])
	}
	mark.Cut, mark.Hash, mark.Gaps = cuts.Cut, hash, append(gaps, gap)
}

// fill returns the gaps that are left after a ranking of an epoch with these cuts.
func fill(gaps []ranking.Gap, epoch int64, cuts ranking.Cuts) (left []ranking.Gap) {
	for _, gap := range gaps {
		if weak := cuts.Weak(); gap.After < weak && cuts.Older != 0 { // No epoch holds the reports of an ended operation.
			left = append(left, ranking.Gap{After: gap.After, Through: min(gap.Through, weak), Epoch: min(gap.Epoch, cuts.Older)})
		}
		if gap.Through > cuts.Cut && gap.Epoch > epoch {
			left = append(left, ranking.Gap{After: max(gap.After, cuts.Cut), Through: gap.Through, Epoch: gap.Epoch})
		}
	}
	return left
}

// fillFormer is fill for the gaps that end in the epochs which the ranking counts. The seqs of any other may be another log's.
func fillFormer(former []ranking.Gap, epoch int64, cuts ranking.Cuts) (left []ranking.Gap) {
	for _, gap := range former {
		if cuts.Older < gap.Epoch && gap.Epoch <= epoch && gap.Through <= cuts.Cut {
			left = append(left, fill([]ranking.Gap{gap}, epoch, cuts)...)
		} else {
			left = append(left, gap)
		}
	}
	return left
}

// dropForeignGaps removes the gaps that end in an epoch by whose cut this log had none of their reports. They were an earlier log's.
func (p *peer) dropForeignGaps(epoch int64, cut uint64) {
	if p.hasGapIn(epoch) {
		p.mark.Gaps = slices.DeleteFunc(slices.Clone(p.mark.Gaps), func(gap ranking.Gap) bool { return gap.Epoch == epoch && gap.After >= cut })
	}
}

func (p *peer) hasGapIn(epoch int64) bool {
	return p.mark != nil && slices.ContainsFunc(p.mark.Gaps, func(gap ranking.Gap) bool { return gap.Epoch == epoch })
}

// endWaits follows a job's ranking. A cloudlet's wait begins anew once it owes no past reports, or a revision for it has kept every producer.
func (c *Coordinator) endWaits(j *job) {
	keptAll := j.epoch < c.state.Epoch && !slices.ContainsFunc(without(c.peers, j.attempt.peers), j.counts)
	for _, p := range j.attempt.peers {
		if len(p.mark.Gaps) == 0 || keptAll && !j.counts(p) {
			p.heldUpFor = 0
		}
	}
}

// queueGaps returns the past epochs in which cloudlets that can be reached have gaps, and makes sure
// that each has a job. A gap goes only when its reports have counted, so the status shows any other.
func (c *Coordinator) queueGaps() (wanted map[int64]bool, err error) {
	wanted = map[int64]bool{}
	for _, p := range c.peers {
		if !p.linked() || p.lost || c.config.CutOff {
			continue
		}
		for _, gap := range p.mark.Gaps {
			if gap.Epoch == 0 || gap.Epoch >= c.state.Epoch || !p.mayCount(gap.Epoch) {
				continue
			}
			j, err := c.jobFor(gap.Epoch)
			if err == nil {
				err = c.settleCounted(j, p, gap)
				wanted[gap.Epoch] = wanted[gap.Epoch] || p.hasGapIn(gap.Epoch)
			}
			if err != nil && !errors.Is(err, ranking.ErrUnreadable) { // That epoch cannot be revised, so its gap stays.
				return nil, err
			}
		}
	}
	return wanted, nil
}

func (c *Coordinator) jobFor(epoch int64) (*job, error) {
	if at, found := c.find(epoch); found {
		return c.queue[at], nil
	}
	j, err := c.newJob(epoch)
	if err == nil {
		c.enqueue(j)
	}
	return j, err
}

// newJob returns a job that follows the epoch's newest revision, if it has one.
func (c *Coordinator) newJob(epoch int64) (*job, error) {
	j := &job{epoch: epoch}
	published, err := c.config.Ledger.Revisable(epoch)
	if err != nil {
		return nil, err
	}
	if published != nil {
		c.follow(j, published)
	}
	return j, nil
}

// settleCounted deals with a gap in an epoch whose ranking has counted the cloudlet already, before a loss was
// accepted. That was either this log or a clone's, and then the job takes the cloudlet in anew.
func (c *Coordinator) settleCounted(j *job, p *peer, gap ranking.Gap) error {
	cut, counted := j.counted[p]
	if !counted {
		return c.settleCountedLater(j, p, gap)
	}
	if gap.Through <= min(cut, p.sharedWithFormer()) { // it is what is left of the log that was counted
		p.strikeOff(gap.Epoch)
		return nil
	}
	was, err := c.formerly(j, p)
	if err != nil {
		return err
	}
	j.doubted[p] = was
	delete(j.counted, p)
	j.abandon()
	return nil
}

// sharedWithFormer returns the seq up to which a cloudlet's log is the one whose loss was accepted.
func (p *peer) sharedWithFormer() uint64 { return max(p.link.inherited, p.mark.Shared) }

// settleCountedLater strikes off a gap whose own epoch lacks the cloudlet, if a later epoch's ranking gave the gap's last report its weight before the loss.
func (c *Coordinator) settleCountedLater(j *job, p *peer, gap ranking.Gap) error {
	if gap.Through > p.sharedWithFormer() || slices.Contains(j.owedTo, p) {
		return nil
	}
	last := min(j.epoch+int64(c.config.Ledger.RulesFor(j.epoch).Settings.Window-1)/2, c.state.Epoch)
	for epoch := j.epoch + 1; epoch <= last; epoch++ {
		later, err := c.newJob(epoch)
		if err != nil {
			return err
		}
		if !later.counts(p) {
			continue
		}
		was, err := c.formerly(later, p)
		if err != nil {
			return err
		}
		if was.Weak() < gap.Through && gap.Through <= was.Cut {
			p.strikeOff(j.epoch)
			return nil
		}
	}
	j.owedTo = append(j.owedTo, p)
	return nil
}

// clearDoubts strikes off the gaps of the cloudlets whose answers show the very log that a job's ranking has counted.
func (j *job) clearDoubts() {
	for i, p := range j.attempt.peers {
		was, doubted := j.doubted[p]
		// A step of an earlier release has no hash.
		if k := j.attempt.known[i]; doubted && was.Cut == k.cuts.Cut && (was.Hash == k.hash || was.Hash == 0) {
			j.counted[p] = was.Cut
			delete(j.doubted, p)
			p.strikeOff(j.epoch)
		}
	}
}

// strikeOff removes the gaps that end in an epoch for which this log has been counted under an earlier
// mark. What is owed from before that epoch is then just what the earlier mark left.
func (p *peer) strikeOff(epoch int64) {
	var owed, former []ranking.Gap
	for _, gap := range p.mark.Former {
		if gap.Epoch < epoch {
			owed = append(owed, gap)
		} else {
			former = append(former, gap)
		}
	}
	others := slices.DeleteFunc(slices.Clone(p.mark.Gaps), func(gap ranking.Gap) bool { return gap.Epoch == epoch })
	p.mark.Gaps, p.mark.Former = append(owed, others...), former
}
