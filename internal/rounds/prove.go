package rounds

import (
	"math"

	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Latest implements step.Source. The sample rides with the push.
func (a *attempt) Latest(s *tally.Scheme, stride uint64, districts tally.Strides, f step.Forecast) ([][]tally.Drawn, error) {
	push := a.firstPush(s, f)
	a.askMovesAhead(s)
	a.sampled.latest = &bounds.Draw{Stride: stride, Districts: districts}
	draw := func(i int) bounds.Draw { return *a.peers[i].drawOf(a.sampled.latest, a.in.Rules) }
	err := a.gather(forPush,
		func(i int) bool { p := a.known[i].partials[s.Digest]; return p != nil && p.Latest(draw(i)) != nil },
		func(i int) *question {
			request := *push()
			request.Latest = new(draw(i))
			return a.c.pushQuestion(a.peers[i], a.known[i], s, &request)
		})
	if err != nil {
		return nil, err
	}
	query := tally.Query{At: tally.Final, Stride: stride}
	if districts != "" {
		query.Unmatched, query.Districts = s, districts
	}
	samples := make([][]tally.Drawn, len(a.known))
	parallel.For(len(samples), func(i int) {
		k := a.known[i]
		sample := k.partials[s.Digest].Latest(draw(i))
		window := tally.Window{Site: a.in.Rules.Site(a.peers[i].ID), Cuts: k.cuts, Votes: tally.After(sample.Votes, k.cuts.LearnCut)}
		samples[i] = window.SampleFrom(query, sample.Floor)
	})
	return samples, nil
}

// drawOf returns a Draw, which may be nil, with the cloudlet's own limit.
func (p *peer) drawOf(d *bounds.Draw, r *rules.Rules) *bounds.Draw {
	if d == nil {
		return nil
	}
	return &bounds.Draw{Stride: d.Stride, Districts: d.Districts, Limit: step.Producer{Budget: p.Budget}.LatestLimit(r.Settings)}
}

// Top implements step.Source.
func (a *attempt) Top(s *tally.Scheme, k int, f step.Forecast) (step.Top, error) {
	push := a.firstPush(s, f)
	a.counted = append(a.counted, s)
	a.askMovesAhead(s)
	err := a.gather(forPush,
		func(i int) bool { return a.known[i].partials[s.Digest] != nil },
		func(i int) *question { return a.c.pushQuestion(a.peers[i], a.known[i], s, push()) })
	if err != nil {
		return step.Top{}, err
	}
	return prove(a, s, func(partials []*bounds.Partial) (step.Top, []*bounds.Request) { return bounds.ProveTop(partials, k, f) })
}

// Districts implements step.Source.
func (a *attempt) Districts(s *tally.Scheme, q step.Quota) ([][]step.Scored, error) {
	return prove(a, s, func(partials []*bounds.Partial) ([][]step.Scored, []*bounds.Request) {
		return bounds.ProveDistricts(partials, q)
	})
}

// Guards implements step.Source.
func (a *attempt) Guards(s *tally.Scheme, least uint64, limit int) ([]guard.Sum, error) {
	a.least = least
	return prove(a, s, func(partials []*bounds.Partial) ([]guard.Sum, []*bounds.Request) {
		return bounds.ProveGuards(partials, least, limit)
	})
}

// prove pulls until the proof asks for nothing more, which takes at most two pulls
// whatever the cloudlets say: a reply that leaves something open is refused.
func prove[T any](a *attempt, s *tally.Scheme, proof func([]*bounds.Partial) (T, []*bounds.Request)) (T, error) {
	partials := a.partials(s)
	for {
		result, pulls := proof(partials)
		if pulls == nil {
			return result, nil
		}
		replies := make([]int, len(partials))
		for i, p := range partials {
			if replies[i] = p.Replies; pulls[i] != nil {
				a.effort.Pulled += len(pulls[i].Events) + len(pulls[i].Buckets)
			}
		}
		err := a.gather(forPull,
			func(i int) bool { return pulls[i] == nil || partials[i].Replies > replies[i] },
			func(i int) *question { return sumsQuestion(s, pulls[i]) })
		if err != nil {
			return result, err
		}
	}
}

func (a *attempt) partials(s *tally.Scheme) []*bounds.Partial {
	partials := make([]*bounds.Partial, len(a.known))
	for i, k := range a.known {
		partials[i] = k.partials[s.Digest]
	}
	return partials
}

// Generous sizes for the parts of a reply, for its deadline.
const (
	eventBytes   = 4
	bucketBytes  = 10
	ceilingBytes = 2
)

func (c *Coordinator) pushQuestion(p *peer, k *knowledge, s *tally.Scheme, push *bounds.Request) *question {
	censusBytes := int(min(p.Budget/censusShare, math.MaxInt32))
	if q := c.wholeQuestion(p, k); q != nil {
		if !p.canCount(s, k) {
			q.under, q.Sample.ToCount, q.CensusBytes = s, true, censusBytes
		}
		return q
	}
	q := sumsQuestion(s, push)
	if k.whole != nil || k.fetched != nil && s.Filtered() {
		q.CensusBytes = censusBytes
	}
	if link := p.link; link != nil && link.summary != nil {
		q.replyBytes += ceilingBytes * len(link.summary.Buckets)
	}
	return q
}

func sumsQuestion(s *tally.Scheme, request *bounds.Request) *question {
	size := sumsBytes + eventBytes*len(request.Events) + bucketBytes*len(request.Buckets)
	return &question{Question: message.Question{Sums: request}, under: s, replyBytes: size}
}
