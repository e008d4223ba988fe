package rounds

// holdBackReturning leaves a cloudlet that has just come back out of each step until its carried reports are its own
// again. A phone would otherwise count twice: by a copy at the carrier, and by a later report at home.
// It waits no longer than the hubs should take to settle that.
func (c *Coordinator) holdBackReturning() {
	if c.config.Returning == nil {
		return
	}
	for _, p := range c.heldBack {
		p.heldBack = false
	}
	c.heldBack = c.heldBack[:0]
	for _, id := range c.config.Returning() {
		if p := c.byID[id]; p != nil && !c.reached(c.calledAt[p].Add(recent+2*c.settings.Epoch())) {
			p.heldBack, c.heldBack = true, append(c.heldBack, p)
		}
	}
}
