package rounds

import (
	"cmp"
	"math"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/step/tally"
)

// Which busy cloudlets get parts. A part costs a round trip whenever a vote touches a new event.
// So a link gets whole schemes unless those would come too late, or parts save many bytes.

const (
	// Parts must save worthParts bytes an epoch, or one part in partsShare of the budget.
	worthParts, partsShare = 4000, 8
	// Until they have been measured, an epoch's touches and parts are taken to cost partsBytes, and usualTouchCost for each new vote.
	partsBytes, usualTouchCost = 400, 12
)

// partsCost returns about how many bytes a link's touches and parts take in an epoch.
func (c *Coordinator) partsCost(p *peer) uint64 {
	return cmp.Or(slices.Min(p.link.parts.bytes[1:]), partsBytes+c.newVotes(p)*usualTouchCost)
}

// partsSave reports whether parts save so many percent of what makes them worth while.
func (c *Coordinator) partsSave(p *peer, percent uint64) bool {
	return p.link.mayGetParts() && c.partsCost(p)+min(worthParts, uint64(p.Budget/partsShare))*percent/100 < c.standIns.perEpoch
}

func (s *session) mayGetParts() bool { return s.hello.TakesParts && !s.parts.areTooDear }

// chooseParts follows a regular ranking of a busy cloudlet.
func (c *Coordinator) chooseParts(p *peer) {
	const toBegin, toGoOn = 100, 50
	ps := &p.link.parts
	fits := c.standIns.whole <= uint64(p.Budget/4)
	wanted := c.partsSave(p, toBegin) || ps.areSent && (c.partsSave(p, toGoOn) || !fits)
	ps.bytes = [3]uint64{0, ps.bytes[0], ps.bytes[1]}
	c.setParts(p, wanted && (!p.link.hello.IsPost || !fits), c.standIns.whole)
}

// partsInHaste comes before each question. It turns to parts if the update of a whole scheme would not arrive in time for the ranking, or fit the budget.
func (c *Coordinator) partsInHaste(p *peer, q *question, now time.Time) {
	link, scheme := p.link, cmp.Or(q.under, c.committedScheme())
	if link.standIn != nil || link.parts.areSent || !link.mayGetParts() || scheme == nil || slices.Contains(link.schemes.digests[:], scheme.Digest) {
		return
	}
	change, _ := c.outbox.leastChange(&link.schemes, scheme.Digest, scheme.Entries)
	bytes, left := uint64(change.added)/codedShare, max(c.settings.End(q.Epoch).Sub(now), 0)
	// Each vote may bring new touches. That is worth the risk only if the update has no room beside the rest of an epoch.
	isCheaper := max(link.window, tally.EarlySize(q.into.cuts))*usualTouchCost < bytes
	trip := cmp.Or(max(p.roundTrip(), p.pace().RoundTrip), lagAfter)
	takes := p.crossing(int(bytes)) + trip*windowsOf(int(bytes))
	isLate := isCheaper && takes > left+patience // Parts take a round trip more, and bytes of their own.
	isDear := isCheaper && bytes > uint64(p.Budget/3) || bytes > uint64(p.Budget*2/3)
	if isLate || isDear || c.config.Parts != nil && !link.parts.haveBegun {
		c.setParts(p, isLate || isDear, uint64(entries.Added(nil, scheme.Entries))/codedShare)
	}
}

// setParts is given the bytes of a whole scheme, which no update of the touches need exceed.
func (c *Coordinator) setParts(p *peer, wanted bool, whole uint64) {
	if c.config.Parts != nil {
		wanted = c.config.Parts(p.ID, wanted)
	}
	ps := &p.link.parts
	if ps.areSent = wanted && p.link.mayGetParts(); ps.areSent {
		ps.haveBegun, ps.site, ps.isLean, ps.held = true, c.rules.Site(p.ID), c.config.Parts != nil, &p.heldParts
		ps.mostBytes = int(min(max(whole, firstWindow/2), math.MaxInt32))
	}
}

// holdsWhole reports whether a busy cloudlet keeps up with whole schemes.
func (c *Coordinator) holdsWhole(link *session) bool {
	return link.standIn == nil && !link.parts.areSent && slices.ContainsFunc(link.schemes.digests[:], c.outbox.sets.Contains)
}
