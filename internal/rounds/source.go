package rounds

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// The methods in this file make an attempt a step.Source. Each uses what the
// cloudlets have already said about the epoch, and asks only for the rest.

// Guesses at the sizes of answers, for their deadlines.
const (
	voteBytes, usualVoteBytes = 40, 16
	sumsBytes                 = 600
	fewVotes                  = 48
)

// Load implements step.Source. The step will most likely go on to ask for a
// sample at the stride that it has, so that comes along unless it is large.
func (a *attempt) Load(at tally.Moment) (total tally.Load, _ error) {
	err := a.gather(forEvidence,
		func(i int) bool { _, ok := a.known[i].loads[at]; return ok },
		func(i int) *question {
			if a.job == a.c.regular && a.pastEnd() {
				if q := a.wholeAtOnce(a.peers[i], a.known[i]); q != nil {
					return q
				}
			}
			return a.c.loadQuestion(a.peers[i], a.in.Rules, tally.Query{At: at, Stride: a.in.Stride()})
		})
	for _, k := range a.known {
		total.Add(k.loads[at])
	}
	return total, err
}

// wholeAtOnce is wholeQuestion for a cloudlet that may not have given its sample. All
// of a small load comes as quickly as that would, and takes the place of the push too.
func (a *attempt) wholeAtOnce(p *peer, k *knowledge) *question {
	whole := a.c.wholeQuestion(p, k)
	if whole == nil {
		return nil
	}
	q := a.c.loadQuestion(p, a.in.Rules, tally.Query{At: tally.Early, Stride: a.in.Stride()})
	if int64(q.replyBytes) >= p.Budget/3 {
		return nil
	}
	whole.Sample.MostNew = max(whole.Sample.MostNew, min(q.Sample.MostNew, q.Sample.Limit))
	whole.replyBytes = max(whole.replyBytes, q.replyBytes)
	return whole
}

func (c *Coordinator) loadQuestion(p *peer, r *rules.Rules, q tally.Query) *question {
	sample := sampleOf(p.Budget, r, q)
	likely, most := c.expectNew(p.link)
	sample.MostNew = most
	return &question{Question: message.Question{Sample: sample}, replyBytes: min(likely, sample.Limit) * voteBytes}
}

// expectNew returns how many new votes a link's uniform sample is likely to bring,
// and how many would mean a surge. On a new link, as after a change of leader,
// the whole sample is new, and the cloudlet may be one of the busiest.
func (c *Coordinator) expectNew(link *session) (likely, most int) {
	const busiest = 30
	if link == nil || len(link.received.votes) == 0 {
		mean := int(c.state.Mass / max(c.state.Stride, 1) / uint64(len(c.peers)))
		return fewVotes + 2*mean, fewVotes + busiest*mean
	}
	usual := fewVotes + 2*max(link.newVotes[0], link.newVotes[1])
	return usual, usual
}

func sampleOf(budget int64, r *rules.Rules, q tally.Query) *message.Sample {
	return &message.Sample{
		At: q.At, Stride: q.Stride, Unmatched: q.Unmatched != nil, Naming: q.Naming, Guards: q.Guards, Districts: q.Districts, PerEvent: q.PerEvent,
		Limit: step.Producer{Budget: budget}.LimitFor(q, r),
	}
}

func sampleQuestion(budget int64, k *knowledge, r *rules.Rules, q tally.Query) *question {
	sample := sampleOf(budget, r, q)
	size := int(min(k.likelyVotes(q), uint64(sample.Limit))) * voteBytes
	if q.Unmatched.Filtered() || q.At == tally.Late { // its limit is tight, so a close guess will do
		size = min(size, sample.Limit*usualVoteBytes)
	}
	return &question{Question: message.Question{Sample: sample}, under: q.Unmatched, replyBytes: size}
}

// Evidence implements step.Source.
func (a *attempt) Evidence(q tally.Query) ([][]tally.Drawn, error) {
	keys := make([]sampleKey, len(a.peers))
	for i := range keys {
		keys[i] = keyOf(sampleOf(a.job.budgetOf(a.peers[i]), a.in.Rules, q), q.Unmatched)
	}
	a.optional = q.Optional && a.job.learns
	excused := func(i int) bool { return a.optional && slices.Contains(a.excused, a.peers[i]) }
	err := a.gather(forEvidence,
		func(i int) bool { return a.known[i].hasSample(keys[i], q) || excused(i) },
		func(i int) *question { return sampleQuestion(a.job.budgetOf(a.peers[i]), a.known[i], a.in.Rules, q) })
	samples := make([][]tally.Drawn, len(a.peers))
	for i, k := range a.known {
		if !excused(i) {
			samples[i] = k.samples[keys[i]]
		}
	}
	if a.optional = false; q.Unmatched == nil {
		a.uniform, a.stride = samples, q.Stride
	}
	if q.At == tally.Early {
		a.sampled.early = append(a.sampled.early, q)
	}
	return samples, err
}
