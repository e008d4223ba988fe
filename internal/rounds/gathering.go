package rounds

import (
	"slices"
	"time"
)

// A hub that has just started waits for its cloudlets, so that a restart does not
// publish a ranking without anybody in it. It waits for gatherFor, twice that
// while fewer than half are linked, and four times while none is. Once most are,
// a pause in their calls ends the wait: gatherPause at first, and the shorter the fewer are left.
// The longer waits end waitBy after an epoch's end, which leaves time for two exchanges and a commit, or once a hub that started before then has had waitAtLeast.
// That is for the deadline of a failover. A lone hub has none, and its start may have taken most of that time, so it gets twice gatherFor.
// But no wait ends while many are awaited and calls keep coming, for up to gatherAtMost: the hub or its line is then only behind.
const (
	gatherFor    = 5 * time.Second
	gatherPause  = 1500 * time.Millisecond
	gatherBy     = 8 * time.Second
	gatherAtMost = time.Minute

	waitBy, waitAtLeast = 7 * time.Second, 3500 * time.Millisecond
)

type gathering struct {
	// from is when the hub started, and zero once it has stopped waiting.
	from time.Time
	// linked is the most cloudlets that have been linked, first at linkedAt.
	linked   int
	linkedAt time.Time
	// copies counts the cloudlets whose copies have been taken.
	copies int
	// uncalled are those of them that have yet to say Hello, and to be named by Urgent.
	uncalled []*peer
}

func (g *gathering) gathers() bool { return !g.from.IsZero() }

// gather ends the wait when it is time. It does not wait for cloudlets that the latest ranking
// lacked, unless they are most of the fleet: so many are more often restarting than gone.
func (c *Coordinator) gather(epoch int64) {
	g := &c.gathering
	if !g.gathers() || c.isUnderstudy {
		return
	}
	linked, copied, awaited, lacked := 0, 0, 0, 0
	for _, p := range c.peers {
		switch {
		case p.linked() && p.link.inherits && !p.link.hasCalled:
			copied++
		case p.linked():
			linked++
		case !p.serves(epoch):
		case p.missingSince.IsZero() && !c.fellSilentAtTheCut(p, epoch):
			awaited++
		default:
			lacked++
		}
	}
	if c.awaitsSwitch(epoch) {
		c.noteOwnLine(c.now)
		return
	}
	if linked > g.linked {
		// A fleet that notices a new leader late does so all at once, so a late
		// first link renews half of the wait.
		if renewed := c.now.Add(-gatherFor / 2); g.linked == 0 && renewed.After(g.from) {
			g.from = renewed
		}
		g.linked, g.linkedAt = linked, c.now
	}

	latest := c.config.Ledger.Latest()
	mostLacked := latest != nil && len(latest.Missing) > len(latest.Producers)
	pause := gatherPause
	if !mostLacked && awaited < linked {
		pause = max(gatherPause*time.Duration(awaited)/time.Duration(linked), grace)
	}
	var over bool
	switch {
	case copied > 0 && awaited == 0 && !mostLacked:
		over = true
	case linked == 0 && copied > 0:
		over = c.reached(g.from.Add(gatherFor))
	case linked == 0:
		over = c.reached(g.from.Add(4 * gatherFor))
	case awaited > few && !c.reached(g.linkedAt.Add(pause)) && !c.reached(g.from.Add(gatherAtMost)):
		return
	case linked < awaited:
		over = c.reached(g.from.Add(2 * gatherFor))
	default:
		over = awaited == 0 && (lacked == 0 || !mostLacked) || c.reached(g.from.Add(gatherFor)) || c.reached(g.linkedAt.Add(pause))
	}
	due, atLeast := c.settings.End(epoch).Add(waitBy), waitAtLeast
	if c.config.Alone {
		atLeast = 2 * gatherFor
	}
	if over || g.from.Before(due) && c.reached(later(due, g.from.Add(atLeast))) {
		g.from = time.Time{}
	}
}

// awaitsSwitch reports whether some cloudlet is still being heard on its way into an operation that the hub has just begun. Each must link,
// be told, start again and link once more. That takes eight round trips, and is the hub's doing. One that was missing before may be deaf, and call for ever.
func (c *Coordinator) awaitsSwitch(epoch int64) bool {
	const longestSilence, longestSwitch = 4 * time.Second, 20 * time.Second
	if isFirstStep := c.steps == 0 && c.state.Epoch > 0 && c.config.WasCountedAtTheSwitch != nil && !c.config.CutOff; !isFirstStep || c.reached(c.startedAt.Add(longestSwitch)) {
		return false
	}
	return slices.ContainsFunc(c.peers, func(p *peer) bool {
		link := c.config.Link(p.ID)
		return p.link == nil && p.serves(epoch) && link.WasHeard && c.config.WasCountedAtTheSwitch(p.ID) && !c.reached(c.now.Add(longestSilence-link.SilentFor))
	})
}

// fellSilentAtTheCut reports whether a cloudlet has not been heard since an epoch's end, although a live one would have been:
// it was to answer with a copy, it had a way to this hub, and most of the fleet has taken this hub for the successor.
func (c *Coordinator) fellSilentAtTheCut(p *peer, epoch int64) bool {
	end := c.settings.End(epoch)
	if latest := c.config.Ledger.Latest(); latest == nil || 2*c.copies <= len(latest.Producers) || !c.reached(end.Add(copyWithin)) {
		return false
	}
	link := c.config.Link(p.ID)
	return c.now.Add(-link.SilentFor).Before(end) && c.config.StandsBy(p.ID) && c.owesCopy(p, epoch)
}
