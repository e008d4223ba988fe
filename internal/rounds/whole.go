package rounds

import (
	"math"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// When the threshold is only a few reports, a step samples nearly every vote. A
// cloudlet then sends the few that are left in place of its push, and the hub
// answers any further question about that epoch by itself, with the code that
// the cloudlet would run. Unlike sums, those votes stay good when the catalog
// changes, so neither a closer look nor a dropout costs another round trip.

// smallSample is a number of new votes that is never a surge.
const smallSample = 300

// whole is all of one cloudlet's votes in one epoch.
type whole struct {
	window *tally.Window
	sums   map[entries.Digest]*tally.Sums
}

// distinctDevices reports whether the part of each reporter that travels with
// evidence is enough to tell them apart.
func distinctDevices(drawn []tally.Drawn) bool {
	reporters := make(map[uint32]uint64, len(drawn))
	for _, d := range drawn {
		if other, ok := reporters[d.Device()]; ok && other != d.Reporter {
			return false
		}
		reporters[d.Device()] = d.Reporter
	}
	return true
}

// answer takes in the answer that the cloudlet would give. If that contradicts
// one that it has given, it is left out of the epoch. Sums go unanswered for want of a census.
func (k *knowledge) answer(p *peer, held *whole, q *question) {
	window := held.window
	if q.Sample != nil {
		k.loads[q.Sample.At] = window.Load(q.Sample.At)
		k.samples[keyOf(q.Sample, q.under)], _ = window.Sample(q.Sample.Query(q.under), q.Sample.Limit)
		return
	}
	sums := held.sums[q.under.Digest]
	if sums == nil {
		if window.Censuses = p.censuses; len(window.Votes) > 0 && !p.canCount(q.under, k) {
			return
		}
		sums = window.Count(q.under)
		held.sums[q.under.Digest] = sums
	}
	if k.absorbSums(q, bounds.Answer(sums, q.Sums)) != nil {
		k.refusal = ranking.Late
	}
}

// wholeQuestion asks for all of a cloudlet's votes at the epoch's end. It is nil if
// the latest step sampled thinly, if that has been tried, or if the votes that the
// hub lacks would take more than a third of the budget.
func (c *Coordinator) wholeQuestion(p *peer, k *knowledge) *question {
	if _, tried := k.loads[tally.Final]; tried || !c.dense || p.link == nil {
		return nil
	}
	most := int(p.Budget / 3 / voteBytes)
	likely := p.link.unsent + max(min(p.link.newVotes[0], p.link.newVotes[1]), k.likelyLate(c.settings))
	if likely >= most {
		return nil
	}
	sample := &message.Sample{At: tally.Final, Stride: 1, Limit: math.MaxInt32, MostNew: min(most, 2*likely+smallSample)}
	return &question{Question: message.Question{Sample: sample}, replyBytes: (likely + fewVotes) * voteBytes}
}

// likelyLate returns how many reports will follow the learning cut, at the pace of the epoch so far.
func (k *knowledge) likelyLate(s rules.Settings) int {
	if len(k.cuts.Earlier) == 0 || k.cuts.LearnCut < k.cuts.Earlier[0] {
		return 0
	}
	soFar, lead := min(k.cuts.LearnCut-k.cuts.Earlier[0], math.MaxInt32), s.Lead().Milliseconds()
	return int(int64(soFar) * lead / (s.EpochMs - lead))
}

// announce sends a published scheme to the cloudlets that were never asked about
// it, since they find an event's photos by it.
func (a *attempt) announce() {
	for i, p := range a.peers {
		k, epoch := a.known[i], a.in.Epoch
		if k.whole != nil && p.epochs[epoch] == k && p.available(epoch, a.c.now) && p.link.holds(k.vocabulary) && p.asking(epoch, message.OfCut) == nil {
			a.c.outbox.post(p, k, sumsQuestion(a.result.Scheme, &bounds.Request{}), a.c.now)
		}
	}
}
