package rounds

import (
	"slices"
	"time"

	"crest/internal/model/ranking"
)

// holdBackReturning leaves a cloudlet that has just come back out of each step until its carried reports are its own
// again. A phone would otherwise count twice: by a copy at the carrier, and by a later report at home.
// It waits no longer than the hubs should take to settle that.
func (c *Coordinator) holdBackReturning() {
	clear(c.spanned)
	if c.config.Returning == nil {
		return
	}
	returning := c.config.Returning()
	for _, p := range c.heldBack {
		if p.heldBack = ""; !slices.Contains(returning, p.ID) {
			p.awayAt = time.Time{}
		}
	}
	c.heldBack = c.heldBack[:0]
	for _, id := range returning {
		p := c.byID[id]
		if p == nil {
			continue
		}
		c.heldBack = append(c.heldBack, p)
		link := c.config.Link(id)
		if p.lost || link.OverBudget || link.SilentFor > c.settings.Epoch() || p.awayAt.IsZero() || c.calledAt[p].After(p.awayAt) {
			p.awayAt = c.now
		}
		if link.OverBudget {
			p.heldBack = ranking.Budget
		} else if !c.reached(p.awayAt.Add(recent + 2*c.settings.Epoch())) {
			p.heldBack = ranking.Unreachable
		}
	}
}

// spans returns a test for the epochs whose rules give a carrier more of a cloudlet's reports than that holds. The cloudlet
// is missing from those however long the hubs take to settle it, since the reports between the copies would count nowhere.
func (c *Coordinator) spans(id string) func(epoch int64) bool {
	return func(epoch int64) bool {
		spanned, isKnown := c.spanned[epoch]
		if !isKnown {
			spanned = c.config.Ledger.RulesFor(epoch).Spanned()
			c.spanned[epoch] = spanned
		}
		return slices.Contains(spanned, id)
	}
}
