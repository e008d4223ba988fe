package rounds

import (
	"time"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// Which cloudlets are quiet. The hub compares what a cloudlet's votes cost its link with what the catalog and the questions
// would. No ranking depends on that choice, so a link may change at any time. journal/quiet-cloudlets.md has the figures.

const (
	// mostQuiet bounds a quiet cloudlet's window, and so the hub's memory and time for it.
	mostQuiet = 4096
	// A supply may always bring fewAtOnce votes, since changing over takes a round trip and the catalog.
	fewAtOnce = 400
	// A vote costs its link usualVoteCost both ways until that has been measured. Its results take resultBytes of that.
	usualVoteCost, resultBytes = 30, 5
	// A link that has turned busy stays so for settleEpochs, since it has just paid for the catalog.
	settleEpochs = 3
	// An update takes about one part in codedShare of the entries that it adds.
	codedShare = 4
)

// catalogCost is about how many bytes a busy cloudlet is sent of the catalog: in an epoch, and when it has none.
type catalogCost struct {
	perEpoch, whole uint64
	of              entries.Set
	hasEvents       bool
}

func (c *catalogCost) follow(s *tally.Scheme) {
	if s == nil {
		return
	}
	changed := uint64(entries.Added(c.of, s.Entries)) / codedShare
	if c.whole = uint64(entries.Added(nil, s.Entries)) / codedShare; c.of == nil {
		const usualShare = 8
		c.perEpoch, changed = changed/usualShare, changed/usualShare
	}
	c.perEpoch, c.of, c.hasEvents = (3*c.perEpoch+changed)/4, s.Entries, len(s.Events) > 0
}

// fleetLoad is how many votes are in the windows of the latest ranking's cloudlets. It is zero before this hub has made one.
type fleetLoad struct{ votes, cloudlets uint64 }

// voteCost is how many bytes a cloudlet's latest supplies have taken, for how many reports.
type voteCost struct{ bytes, reports uint64 }

func (v *voteCost) add(s *message.Supply, size int) {
	const fewest, remembered = 16, 2048
	var reports uint64
	for _, run := range s.Runs {
		reports += run.Len()
	}
	if v.reports > remembered {
		*v = voteCost{v.bytes / 2, v.reports / 2}
	}
	if reports >= fewest {
		*v = voteCost{v.bytes + uint64(size), v.reports + reports}
	}
}

func (v voteCost) each() uint64 {
	if v.reports == 0 {
		return usualVoteCost
	}
	return v.bytes/v.reports + resultBytes
}

// mostHeld returns the most votes that a stand-in fetches at once. More would cost its link over half the budget, and more than the catalog.
func (c *Coordinator) mostHeld(p *peer) uint64 {
	return min(max(max(uint64(p.Budget/2), c.standIns.whole)/p.voteCost.each(), 2*tally.LightVotes), mostQuiet)
}

// largestWindow returns the most votes that a cloudlet may have and be quiet. A new leader that was not briefed needs all of them, which may hold
// up its first ranking. So they must leave without waiting for an acknowledgement, or for one where a successor is briefed and that is
// rare. Or they must be no more than a few epochs' changes to the catalog.
func (c *Coordinator) largestWindow(p *peer) uint64 {
	const fewEpochs = 4
	if c.config.Brief != nil && c.dense { // A busy one's votes are then all asked for too, and no successor has them.
		return c.mostHeld(p)
	}
	bytes := uint64(firstWindow * 2 / 3)
	if c.config.Brief != nil {
		bytes = 2 * firstWindow
	}
	return min(max(bytes, fewEpochs*c.standIns.perEpoch)/p.voteCost.each(), c.mostHeld(p))
}

// mostAtOnce returns how many new votes at one cut mean a surge, for which the catalog is the cheaper way.
// They may take a third of the budget, which calls and revisions need too. A light cloudlet's always fit.
func (c *Coordinator) mostAtOnce(p *peer) uint64 {
	const budgetShare = 3
	affordable := uint64(p.Budget/budgetShare) / p.voteCost.each()
	if c.rules.Districts != nil {
		affordable = max(affordable, 2*tally.LightVotes)
	}
	return min(max(fewAtOnce, c.standIns.whole/p.voteCost.each()), c.mostHeld(p), affordable)
}

// newVotes returns about how many a cloudlet has in an epoch.
func (c *Coordinator) newVotes(p *peer) uint64 {
	if c.settings.Window == rules.WindowAll {
		return 0
	}
	return p.link.window / uint64(c.settings.Window)
}

// shouldBeQuiet compares a link's costs. Votes may take so many percent of what being asked would.
func (c *Coordinator) shouldBeQuiet(p *peer, percent uint64) bool {
	window, perEpoch, catalog, largest := p.link.window, c.newVotes(p), c.standIns.perEpoch, c.largestWindow(p)
	getsParts := c.partsSave(p, 100)
	if getsParts {
		catalog = c.partsCost(p)
	}
	asked := catalog + sumsBytes + min(perEpoch, window/max(c.state.Stride, 1))*usualVoteBytes
	if c.isLightFleet(percent) {
		asked, largest = max(asked, uint64(p.Budget/4)), c.mostHeld(p)
	}
	if uint64(p.Budget/4) > catalog {
		asked = min(asked, uint64(p.Budget/4)) // which leaves the rest to calls and photos
	}
	isCheaper := 100*perEpoch*p.voteCost.each() <= percent*asked && 100*window <= min(percent, 100)*largest
	// A surge may touch much of the catalog. A link whose budget has no room for all of that keeps up with its changes, if those are cheap.
	keepsUp := c.standIns.whole > uint64(p.Budget/4) && c.holdsWhole(p.link) && !getsParts
	// Before the first event there is no catalog to spare a link, and nothing to tell its load by.
	isTooSoon := !c.standIns.hasEvents && p.link.standIn == nil
	if isCheaper = isCheaper && !keepsUp && !isTooSoon; c.config.Quiet != nil {
		isCheaper = c.config.Quiet(p.ID, isCheaper)
	}
	return isCheaper && c.canBeQuiet(p)
}

// isLightFleet reports whether a successor is briefed, and the mean window is within so many percent of a light producer's. A few busy cloudlets
// would then save few of the fleet's bytes, while a new leader would wait for their links. So each is quiet if its budget allows.
func (c *Coordinator) isLightFleet(percent uint64) bool {
	load := c.standIns.load
	return c.config.Brief != nil && c.rules.Districts != nil && load.cloudlets > 0 && 100*load.votes <= percent*tally.LightVotes*load.cloudlets
}

// mustBeQuiet reports whether a cloudlet's window is within so many percent of a light producer's, in a fleet whose steps spare those no change of the catalog.
func (c *Coordinator) mustBeQuiet(p *peer, window, percent uint64) bool {
	return c.rules.Districts != nil && c.config.Quiet == nil && c.canBeQuiet(p) && 100*window <= percent*tally.LightVotes
}

// likelyWindow returns the size of the window with some cuts, or what that will be if a load that has just begun goes on.
func likelyWindow(cuts ranking.Cuts) uint64 {
	window := replica.SpanOf(cuts, tally.Final).Len()
	if len(cuts.Earlier) == 0 || tally.Start(cuts) < cuts.Earlier[0] {
		return window
	}
	return window * uint64(len(cuts.Earlier)) // All of it is of this epoch.
}

// chooseAtHello gives a new link its kind. One that has resumed a question keeps the kind that it had.
func (c *Coordinator) chooseAtHello(p *peer, hello message.Hello, now time.Time) {
	link, resumed := p.link, hello.Resumed
	link.canBeQuiet, link.window = hello.CanBeQuiet, hello.Window
	held, briefed := p.heldLog, c.briefingsOf(p)
	p.heldLog = nil
	switch wasQuiet := resumed != nil && resumed.Fetch != nil; {
	case wasQuiet:
		s := newStandIn(p, c.settings.EpochOf(now)+1)
		switch link.standIn = s; {
		case resumed.ID != 0 || !c.resumeStanding(s, resumed, now):
			s.unsent.Restart = true
			c.standIns.markDue(s)
		case held != nil && held.isOf(hello) && held.reach.Cut > 0:
			s.log.earlier = held
		case briefed != nil && newHeldLog(briefed.hello).isOf(hello):
			s.briefings = briefed
		}
	case resumed != nil:
	case c.mustBeQuiet(p, hello.Window, 100) || c.state.Epoch >= max(p.keepsKindUntil, 1) && c.shouldBeQuiet(p, 100): // Before any ranking, no load is known.
		link.standIn = newStandIn(p, c.settings.EpochOf(now)+1)
	}
	if link.standIn != nil {
		c.findExcerpt(link.standIn, held, hello.Committed)
	}
}

// chooseKinds follows a regular ranking.
func (c *Coordinator) chooseKinds(a *attempt) {
	c.standIns.follow(a.result.Scheme)
	c.outbox.sets.Add(a.result.Scheme.Digest, a.result.Scheme.Entries) // A post may hold it.
	c.standIns.release()
	c.standIns.load = fleetLoad{cloudlets: uint64(len(a.known))}
	for _, k := range a.known {
		c.standIns.load.votes += likelyWindow(k.cuts)
	}
	for i, p := range a.peers {
		if p.link != nil {
			c.chooseKind(p, a.known[i].cuts)
		}
	}
	// A quiet cloudlet may be missing just because its votes fill its link.
	for _, p := range without(c.peers, a.peers) {
		if p.link != nil && p.link.standIn != nil && p.link.standIn.log.newestCuts.Cut > 0 {
			c.chooseKind(p, p.link.standIn.log.newestCuts)
		}
	}
}

func (c *Coordinator) chooseKind(p *peer, cuts ranking.Cuts) {
	const toBecomeQuiet, toStayQuiet = 75, 150
	isQuiet, percent := p.link.standIn != nil, uint64(toBecomeQuiet)
	if isQuiet {
		percent = toStayQuiet
	}
	isLight := c.mustBeQuiet(p, replica.SpanOf(cuts, tally.Final).Len(), max(percent, 100))
	p.link.window = likelyWindow(cuts)
	mayChange := isLight || isQuiet || c.state.Epoch >= p.keepsKindUntil || c.config.Quiet != nil
	if mayChange && (isLight || c.shouldBeQuiet(p, percent)) != isQuiet {
		c.planSwitch(p)
	} else if !isQuiet {
		c.chooseParts(p)
	}
}

// planSwitch has a link change its kind once its queued questions have left.
func (c *Coordinator) planSwitch(p *peer) {
	if c.standIns.switching == nil {
		c.standIns.switching = map[*session]*peer{}
	}
	c.standIns.switching[p.link] = p
}

// switchOver changes a link's kind. What has been answered still holds. The other questions are void, and the steps put them again.
func (c *Coordinator) switchOver(p *peer, now time.Time) (messages []Message) {
	link, restart := p.link, message.Results{Restart: true}
	if s := link.standIn; s == nil {
		link.parts.areSent = false
		link.standIn = newStandIn(p, max(c.settings.EpochOf(now), c.askedAhead)+1)
	} else {
		if untaken := s.responder.notes; len(untaken) > 0 {
			link.noted = tally.Stamp{}
			if last := c.countingOf(untaken[0].Follows, p); last != nil {
				link.noted = last.stamp
			}
		}
		messages, link.standIn, p.heldLog = c.sendResults(s), nil, nil
		if c.chooseParts(p); link.mayGetParts() && s.log.excerpt.Entries != nil && !c.holdsWhole(link) {
			held := heldSet{s.log.excerpt.Entries, s.log.excerpt.Entries.Digest()}
			restart.KeepsExcerpt, link.schemes.digests[0], p.heldParts[0] = true, held.digest, held
		}
		p.briefed.restart(nil)
		c.sendBriefings(p)
	}
	link.voidThrough, link.asked, link.checked = link.lastID, nil, false
	link.reading, link.summary, link.lacks = reading{}, nil, nil
	p.keepsKindUntil, c.wake = c.state.Epoch+settleEpochs, now
	return append(messages, Message{To: p.ID, Data: restart.Encode()})
}

// Quiet returns how many cloudlets have a stand-in.
func (c *Coordinator) Quiet() (cloudlets int) {
	return len(c.where(func(p *peer) bool { return p.link != nil && p.link.standIn != nil }))
}
