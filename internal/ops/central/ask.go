package central

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
)

// Ask returns the ranking on demand that a cluster gives while the outcome's ranking is its
// latest, if the producers named in without cannot answer.
func (o *Outcome) Ask(q ranking.Query, without []string) (*Outcome, error) {
	q, err := step.CheckQuery(q, o.in.Rules)
	if err != nil {
		return nil, err
	}
	if answer := o.Ranking.Answer(q, o.in.Rules.Settings.K); answer != nil {
		return &Outcome{Ranking: *answer, Scheme: o.Scheme, Windows: o.Windows, top: o.top[:len(answer.Events)]}, nil
	}
	in, asked := step.Input{Rules: o.in.Rules, Epoch: o.in.Epoch, Around: step.Around{From: o.snapshot}}, &Outcome{}
	var leftOut []ranking.Missing
	for i, p := range o.in.Producers {
		if slices.Contains(without, p.ID) {
			leftOut = append(leftOut, ranking.Missing{ID: p.ID, Reason: ranking.Unreachable, Since: o.Ranking.EndsAt})
		} else {
			in.Producers, asked.Windows = append(in.Producers, p), append(asked.Windows, o.Windows[i])
		}
	}
	result, err := step.Ask(in, q, newSource(in, asked.Windows))
	if err != nil {
		return nil, err
	}
	asked.Ranking, asked.Scheme, asked.top = *result.Answer(q, &o.Ranking, leftOut), result.Scheme, result.Top
	return asked, nil
}
