package rounds

import (
	"cmp"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/rounds/message"
	"crest/internal/step"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Top implements step.Source.
func (a *attempt) Top(s *tally.Scheme, k int, f step.Forecast) (step.Top, error) {
	a.scheme, a.expected = s, f
	outlook := a.outlook(s, f)
	push := bounds.FirstPush(outlook)
	err := a.gather(forPush,
		func(i int) bool { return a.known[i].partials[s.Digest] != nil },
		func(i int) *question { return cmp.Or(a.wholeQuestion(a.peers[i], a.known[i]), sumsQuestion(s, push)) })
	if err != nil {
		return step.Top{}, err
	}
	return prove(a, s, func(partials []*bounds.Partial) (step.Top, []*bounds.Request) {
		top, pulls := bounds.ProveTop(partials, len(s.Events), k)
		bounds.LookAhead(pulls, partials, outlook)
		return top, pulls
	})
}

// Guards implements step.Source.
func (a *attempt) Guards(s *tally.Scheme, least uint64, limit int) ([]guard.Sum, error) {
	return prove(a, s, func(partials []*bounds.Partial) ([]guard.Sum, []*bounds.Request) {
		return bounds.ProveGuards(partials, least, limit)
	})
}

// maxPulls is far more than honest bounds need. It keeps one cloudlet with wild
// ones from holding up the rest.
const maxPulls = 40

// prove pulls, round after round, until the proof asks for nothing more.
func prove[T any](a *attempt, s *tally.Scheme, proof func([]*bounds.Partial) (T, []*bounds.Request)) (T, error) {
	partials := a.partials(s)
	for round := 0; ; round++ {
		result, pulls := proof(partials)
		if pulls == nil {
			return result, nil
		}
		if round == maxPulls {
			a.dropLoosest(partials)
			return result, errStopped
		}
		replies := make([]int, len(partials))
		for i, p := range partials {
			if replies[i] = p.Replies; pulls[i] != nil {
				a.effort.Pulled += len(pulls[i].Events) + len(pulls[i].Guards) + len(pulls[i].Pages)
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

// dropLoosest leaves a cloudlet out of the epoch for good, or each revision would
// spend everybody's budget on the same pulls.
func (a *attempt) dropLoosest(partials []*bounds.Partial) {
	slacks := make([]uint64, len(partials))
	for i, p := range partials {
		slacks[i] = p.Slack()
	}
	i := slices.Index(slacks, slices.Max(slacks))
	a.known[i].refusal, a.dropped = ranking.Late, append(a.dropped, a.peers[i])
}

func (a *attempt) partials(s *tally.Scheme) []*bounds.Partial {
	partials := make([]*bounds.Partial, len(a.known))
	for i, k := range a.known {
		partials[i] = k.partials[s.Digest]
	}
	return partials
}

func sumsQuestion(s *tally.Scheme, request *bounds.Request) *question {
	return &question{Question: message.Question{Sums: request}, under: s, replyBytes: sumsBytes + 2*len(request.Events)}
}
