package rounds

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// Rankings on demand share the votes that the hub holds. Once a cloudlet's would cost no more than an epoch's requests
// have cost its link, the hub fetches them all, and answers for it in every later request. No other cloudlet can be
// left unasked: any of its reports may name an event in the area. journal/on-demand.md has the figures.

const (
	// mostFetched bounds the votes that the hub holds for one epoch's requests, and so its memory and its time.
	mostFetched = 250_000
	// fetchTime is the longest that the next request may have to wait for one cloudlet's votes.
	fetchTime = time.Second
)

// window returns how many reports the epoch's window has.
func (k *knowledge) window() int { return int(k.cuts.Cut - tally.Start(k.cuts)) }

// fetchVotes follows a ranking on demand. It asks for all the votes of the producers for which that is the cheaper way, the smallest first.
func (a *attempt) fetchVotes() {
	var candidates []int
	room := mostFetched
	for i, k := range a.known {
		if _, tried := k.samples[keyOf(allVotes.Sample, nil)]; tried || k.whole != nil {
			room -= k.window()
		} else if p := a.peers[i]; p.available(k.epoch, a.c.now) && p.link.holds(k.vocabulary) && p.asking(k.epoch, message.OfCut) == nil {
			candidates = append(candidates, i)
		}
	}
	slices.SortStableFunc(candidates, func(i, j int) int { return cmp.Compare(a.known[i].window(), a.known[j].window()) })
	for _, i := range candidates {
		p, k := a.peers[i], a.known[i]
		held := len(tally.After(p.link.received.votes, tally.Start(k.cuts))) - len(tally.After(p.link.received.votes, k.cuts.Cut))
		bytes := (k.window() - held) * usualVoteBytes
		if k.window() <= room && bytes <= k.requestsCost && p.crossing(bytes) <= fetchTime && a.c.hasRoom(p, 0, 2*bytes) {
			a.c.outbox.post(p, k, &question{Question: message.Question{Sample: new(*allVotes.Sample)}, replyBytes: sumsBytes + 2*bytes, aside: true}, a.c.now)
			room -= k.window()
		}
	}
}
