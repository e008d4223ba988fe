package rounds

import (
	"time"

	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// The methods in this file make an attempt a step.Source. Each uses what the
// cloudlets have already said about the epoch, and asks only for the rest.

// Guesses at the sizes of answers, for their deadlines.
const (
	voteBytes = 40
	sumsBytes = 600
	fewVotes  = 48
)

// Load implements step.Source. The step will most likely go on to ask for a
// sample at the stride that it has, so that comes along unless it is large.
func (a *attempt) Load(at tally.Moment) (total tally.Load, _ error) {
	err := a.gather(forEvidence,
		func(i int) bool { _, ok := a.known[i].loads[at]; return ok },
		func(i int) *question { return a.loadQuestion(i, a.known[i], at) })
	for _, k := range a.known {
		total.Add(k.loads[at])
	}
	return total, err
}

func (a *attempt) loadQuestion(i int, k *knowledge, at tally.Moment) *question {
	if q := a.wholeQuestion(a.peers[i], k); q != nil && (at == tally.Final || a.c.settings.Epoch() < step.ShortEpoch) {
		return q
	}
	sample := a.sample(i, tally.Query{At: at, Stride: max(a.in.State.Stride, 1)})
	likely, most := a.expectNew(a.peers[i].link)
	sample.MostNew = most
	return &question{Question: message.Question{Sample: sample}, replyBytes: min(likely, sample.Limit) * voteBytes}
}

// askAhead sends the first question of each later step that will soon be due. With
// short epochs, steps that follow one another thus spare a round trip each.
func (a *attempt) askAhead() {
	const notice, most = time.Second, 6
	for a.askedAhead < a.in.Epoch+most && a.c.reached(a.c.settings.LearnAt(a.askedAhead+1).Add(-notice)) {
		a.askedAhead++
		a.askFirst(a.askedAhead)
	}
}

func (a *attempt) askFirst(epoch int64) {
	for i, p := range a.peers {
		if k := p.about(epoch, a.reader); len(k.loads) == 0 && p.asking(epoch) == nil && p.available(epoch, a.c.now) {
			// A link keeps its order, so a long sample for a later epoch would hold up
			// the answers that this one waits for, and the cloudlet would seem to lag.
			q := a.loadQuestion(i, k, a.in.FirstMoment())
			long := q.At() == tally.Early && float64(q.replyBytes)*8/p.Kbps > float64(lagAfter.Milliseconds())
			if epoch == a.in.Epoch || !long {
				a.c.outbox.post(p, epoch, k, q, a.c.now)
			}
		}
	}
}

// expectNew returns how many new votes a link's uniform sample is likely to bring,
// and how many would mean a surge. On a new link, as after a change of leader,
// the whole sample is new, and the cloudlet may be one of the busiest.
func (a *attempt) expectNew(link *session) (likely, most int) {
	const busiest = 30
	if state := a.in.State; link == nil || len(link.received.votes) == 0 {
		mean := int(state.Mass / max(state.Stride, 1) / uint64(len(a.c.peers)))
		return fewVotes + 2*mean, fewVotes + busiest*mean
	}
	usual := fewVotes + 2*max(link.newVotes[0], link.newVotes[1])
	return usual, usual
}

func (a *attempt) sample(i int, q tally.Query) *message.Sample {
	return &message.Sample{
		At: q.At, Stride: q.Stride, Unmatched: q.Unmatched != nil, Guards: q.Guards,
		Limit: a.in.Producers[i].Limit(a.in.Rules.Settings),
	}
}

// Evidence implements step.Source.
func (a *attempt) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	keys := make([]sampleKey, len(a.peers))
	for i := range keys {
		keys[i] = keyOf(a.sample(i, q), q.Unmatched)
	}
	err := a.gather(forEvidence,
		func(i int) bool { _, ok := a.known[i].samples[keys[i]]; return ok || a.known[i].provesEmpty(q) },
		func(i int) *question {
			sample := a.sample(i, q)
			votes := min(a.known[i].likelyVotes(q), uint64(sample.Limit))
			return &question{Question: message.Question{Sample: sample}, under: q.Unmatched, replyBytes: int(votes) * voteBytes}
		})
	samples := make([][]tally.Drawn, len(a.peers))
	for i, k := range a.known {
		samples[i] = k.samples[keys[i]]
	}
	if q.Unmatched == nil {
		a.uniform, a.stride = samples, q.Stride
	}
	return samples, err
}
