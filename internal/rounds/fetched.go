package rounds

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/model/config"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// Rankings on demand share the votes that the hub holds. Once a cloudlet's would cost its link no more than an epoch's
// requests do, the hub fetches them all, and answers for it in every request. No other cloudlet can be
// left unasked: any of its reports may name an event in the area. journal/on-demand.md has the figures.

const (
	// mostFetched bounds the votes that the hub holds for one epoch's requests, and so its memory and its time.
	mostFetched = 250_000
	// A request that has yet to ask a cloudlet is expected to cost its link requestBytes.
	requestBytes = 1500
	// One cloudlet's votes may take fetchTime to cross its link, and fetchTimeEach more for each
	// request that has not waited for any.
	fetchTime, fetchTimeEach = time.Second, 65 * time.Millisecond
	// fetchTrack carries them.
	fetchTrack = message.Tracks
)

// window returns how many reports the epoch's window has.
func (k *knowledge) window() int { return int(k.cuts.Cut - tally.Start(k.cuts)) }

// lacks returns about how many of those the hub lacks.
func (p *peer) lacks(k *knowledge) int {
	votes := p.link.received.votes
	return k.window() - len(tally.After(votes, tally.Start(k.cuts))) + len(tally.After(votes, k.cuts.Cut))
}

// votesOf returns all of a producer's votes, if the hub holds them for the attempt.
func (a *attempt) votesOf(k *knowledge) *whole {
	if a.job.demand != nil {
		return cmp.Or(k.whole, k.fetched)
	}
	return k.whole
}

// fetching returns the unanswered question for all of the peer's votes, if any.
func (p *peer) fetching(epoch int64) *question { return p.asking(epoch, message.OfCut+fetchTrack) }

// awaitVotes fetches the votes that the waiting requests should share, and pauses the step while any are on their way. It
// asks the other producers for a sample meanwhile, if it is given one. A lone request fetches none until it has been answered.
func (a *attempt) awaitVotes(sample *tally.Query) (err error) {
	var deferred map[*peer]bool
	owed := func(i int) *question {
		p, k := a.peers[i], a.known[i]
		if a.votesOf(k) != nil || deferred[p] {
			return nil
		}
		if q := p.fetching(k.epoch); q != nil || sample == nil || k.hasSample(keyOf(sampleOf(a.job.budgetOf(p), a.in.Rules, *sample), sample.Unmatched), *sample) {
			return q
		}
		return sampleQuestion(a.job.budgetOf(p), k, a.in.Rules, *sample)
	}
	began, waits := a.c.now, false
	for more := true; more && err == nil; more = len(deferred) > 0 {
		if deferred = nil; len(a.c.asked) > 1 {
			deferred = a.fetchVotes()
		}
		waits = waits || slices.ContainsFunc(a.peers, func(p *peer) bool { return p.fetching(a.in.Epoch) != nil })
		err = a.gather(forEvidence, func(i int) bool { return owed(i) == nil }, owed)
	}
	for _, j := range a.c.asked {
		j.demand.heldUp = j.demand.heldUp || err == nil && waits && a.c.now.Sub(began) > pullTime+fetchTime
	}
	return err
}

// unfetched returns the producers whose votes can be asked for, the smallest first, and how many more votes the hub may hold.
func (a *attempt) unfetched() (producers []int, room int) {
	room = mostFetched
	for i, k := range a.known {
		_, tried := k.samples[keyOf(allVotes.Sample, nil)]
		switch p := a.peers[i]; {
		case !k.hasCut:
		case tried || a.votesOf(k) != nil || p.fetching(k.epoch) != nil:
			room -= k.window()
		case p.available(k.epoch, a.c.now) && p.link.holds(k.vocabulary) && !k.relinked:
			producers = append(producers, i)
		}
	}
	slices.SortStableFunc(producers, func(i, j int) int { return cmp.Compare(a.known[i].window(), a.known[j].window()) })
	return producers, room
}

// fetchVotes asks for all the votes of the producers for which that is the cheaper way. It returns those that must wait until their terminal is free.
func (a *attempt) fetchVotes() (deferred map[*peer]bool) {
	c, longest := a.c, fetchTime
	for _, j := range c.asked {
		if j != a.job && !j.demand.heldUp {
			longest = min(longest+fetchTimeEach, mostQueued)
		}
	}
	// busy is for how long each terminal carries votes.
	busy, deferred := map[config.Terminal]time.Duration{}, map[*peer]bool{}
	for i, p := range a.peers {
		if q := p.fetching(a.in.Epoch); q != nil && a.votesOf(a.known[i]) == nil {
			busy[p.Terminal] += p.crossingTerminal(q.flight.up / 2)
		}
	}
	producers, room := a.unfetched()
	for _, i := range producers {
		p, k := a.peers[i], a.known[i]
		bytes := p.lacks(k) * usualVoteBytes
		own, before := flight{up: 2 * bytes, upTime: p.crossing(bytes)}, p.requestsInFlight()
		if mayComeLast := p.Terminal.Cloudlets > 0; mayComeLast {
			own.upTime = longest
		}
		all := before.plus(own)
		isCheaper := bytes <= k.requestsCost+(len(c.asked)-1)*requestBytes && p.crossing(bytes) <= longest
		isInTime := all.takes() <= fetchTime && c.clearFor(patience+2*fetchTime) || !c.racing(c.settings.Lead()+pullTime+2*all.takes())
		switch {
		case k.window() > room || !isCheaper || !isInTime || !c.hasRoomForRequest(p, all.down, all.up):
		case busy[p.Terminal] > 0 && busy[p.Terminal]+p.crossingTerminal(bytes) > longest:
			deferred[p] = true
		default:
			q := &question{Question: message.Question{Track: fetchTrack, Sample: new(*allVotes.Sample)}, replyBytes: sumsBytes + own.up, aside: true, bulk: true}
			p.queue(q, own, before)
			c.outbox.post(p, k, q, c.now)
			busy[p.Terminal] += p.crossingTerminal(bytes)
			room -= k.window()
		}
	}
	return deferred
}

// detached returns a sample whose votes keep no version of a pool alive.
func detached(drawn []tally.Drawn) []tally.Drawn {
	for i := range drawn {
		drawn[i].Vote = new(*drawn[i].Vote)
	}
	return drawn
}
