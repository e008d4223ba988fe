package rounds

import (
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
		if weak := cuts.Weak(); gap.After < weak {
			left = append(left, ranking.Gap{After: gap.After, Through: min(gap.Through, weak), Epoch: min(gap.Epoch, cuts.Older)})
		}
		if gap.Through > cuts.Cut && gap.Epoch > epoch {
			left = append(left, ranking.Gap{After: max(gap.After, cuts.Cut), Through: gap.Through, Epoch: gap.Epoch})
		}
	}
	return left
}

func (p *peer) hasGapIn(epoch int64) bool {
	return p.mark != nil && slices.ContainsFunc(p.mark.Gaps, func(gap ranking.Gap) bool { return p.epochFor(gap) == epoch })
}

// epochFor returns the epoch to revise for a gap. One that ends while the
// cloudlet was retired may begin before that.
func (p *peer) epochFor(gap ranking.Gap) int64 {
	if p.LastServed == nil {
		return gap.Epoch
	}
	return p.LastServed(gap.Epoch)
}

// queueGaps returns the past epochs in which cloudlets that can be reached have gaps,
// and makes sure that each has a job.
func (c *Coordinator) queueGaps() (wanted map[int64]bool, err error) {
	wanted = map[int64]bool{}
	for _, p := range c.peers {
		if !p.linked() || p.lost {
			continue
		}
		for _, gap := range p.mark.Gaps {
			if gap.Epoch >= c.state.Epoch {
				continue
			}
			fillable, err := c.queueGap(p, gap)
			if err != nil {
				return nil, err
			}
			if fillable {
				wanted[p.epochFor(gap)] = true
			} else {
				p.mark.Gaps = slices.DeleteFunc(slices.Clone(p.mark.Gaps), func(other ranking.Gap) bool { return other == gap })
			}
		}
	}
	return wanted, nil
}

// queueGap reports false if no ranking of the epoch can count more of the cloudlet: it was not
// yet enrolled, or it was counted there under an earlier mark.
func (c *Coordinator) queueGap(p *peer, gap ranking.Gap) (fillable bool, _ error) {
	epoch := p.epochFor(gap)
	if epoch == 0 || !p.serves(epoch) {
		return false, nil
	}
	at, found := c.find(epoch)
	if !found {
		j := &job{epoch: epoch}
		published, err := c.config.Ledger.Revisable(epoch)
		if err != nil {
			return false, err
		}
		if published != nil {
			c.follow(j, published)
		}
		c.enqueue(j)
	}
	cut, counted := c.queue[at].counted[p]
	if counted && epoch == gap.Epoch && cut < gap.Through { // a clone answered for the epoch, with a log that has been given up
		delete(c.queue[at].counted, p)
		return true, nil
	}
	return !counted, nil
}
