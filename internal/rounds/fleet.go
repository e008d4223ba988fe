package rounds

import (
	"cmp"
	"math"
	"slices"

	"crest/internal/model/config"
	"crest/internal/model/ranking"
)

// Member is a cloudlet of the fleet, with its declared link.
type Member struct {
	ID     string
	Kbps   float64
	Budget int64
	// Terminal is zero unless it shares one.
	Terminal config.Terminal
	// Serves reports whether an epoch's ranking accounts for the cloudlet. If it
	// is nil, all do.
	Serves func(epoch int64) bool
	// LastServed, if set, returns the highest such epoch up to the given one, or 0.
	LastServed func(epoch int64) int64
	// Pace, if set, returns what its link has measured.
	Pace func() Pace
}

func (m Member) serves(epoch int64) bool { return m.Serves == nil || m.Serves(epoch) }

// mayCount reports whether an epoch's ranking may count the cloudlet. A revision does so
// for the reports that it saved while it was out of the fleet, once it is back.
func (m Member) mayCount(epoch int64) bool {
	return m.serves(epoch) || m.LastServed != nil && m.LastServed(math.MaxInt64) > epoch
}

// SetFleet adds the members that are new, and updates the others. A cloudlet that
// has been retired stays a member, since earlier epochs still account for it.
func (c *Coordinator) SetFleet(fleet []Member) {
	c.Close() // a step depends on who is absent, and on its producers' budgets
	c.spanned = map[int64][]string{}
	for _, member := range fleet {
		p := c.byID[member.ID]
		if p == nil {
			p = &peer{epochs: map[int64]*knowledge{}, isSpannedIn: c.spans(member.ID)}
			c.peers, c.byID[member.ID] = append(c.peers, p), p
		}
		p.Member = member
	}
	slices.SortFunc(c.peers, byID)
}

func byID(a, b *peer) int { return cmp.Compare(a.ID, b.ID) }

// recall takes what the ledger knows of the cloudlets.
func (c *Coordinator) recall(marks map[string]ranking.Mark, latest *ranking.Ranking) {
	for _, p := range c.peers {
		if mark, ok := marks[p.ID]; mark.Accepted {
			p.accepted = &mark
		} else if ok {
			p.mark, p.markSaved, p.saved = &mark, true, identityOf(&mark)
		}
		if c.config.CutOff && latest == nil {
			p.missingSince = c.now
		}
	}
	if latest == nil {
		return
	}
	for _, missing := range latest.Missing {
		if p := c.byID[missing.ID]; p != nil {
			p.missingSince, p.lost = missing.Since, missing.Reason == ranking.DataLost && p.markSaved
		}
	}
}

// SetMarks takes the ledger's marks. Where an operator has removed one, accepting
// a loss, the cloudlet starts afresh: its link, if returned, must be closed.
func (c *Coordinator) SetMarks(saved map[string]ranking.Mark) (restart []string) {
	for _, p := range c.peers {
		if mark, ok := saved[p.ID]; p.markSaved && (!ok || mark.Accepted) {
			p.accepted, p.instances, p.saved = p.mark, nil, identity{}
			p.mark, p.markSaved, p.lost, p.link = nil, false, false, nil
			clear(p.epochs)
			restart = append(restart, p.ID)
		}
	}
	return restart
}
