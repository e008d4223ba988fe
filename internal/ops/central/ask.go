package central

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// Ask returns the ranking on demand that a cluster gives while the outcome's ranking is its
// latest, if the producers named in without cannot answer.
func (o *Outcome) Ask(q ranking.Query, without []string) (*Outcome, error) {
	of := o.source.in
	q, err := step.CheckQuery(q, of.Rules)
	if err != nil {
		return nil, err
	}
	if answer := o.Ranking.Answer(q, of.Rules.Settings.K); answer != nil {
		return &Outcome{Ranking: *answer, Scheme: o.Scheme, Windows: o.Windows, top: o.top[:len(answer.Events)]}, nil
	}
	in, asked := step.Input{Rules: of.Rules, Archive: of.Archive, Epoch: of.Epoch, Around: step.Around{From: o.snapshot}}, &Outcome{}
	var leftOut []ranking.Missing
	some := &source{fold: o.source.fold}
	for i, p := range of.Producers {
		if slices.Contains(without, p.ID) {
			leftOut = append(leftOut, ranking.Missing{ID: p.ID, Reason: ranking.Unreachable, Since: o.Ranking.EndsAt})
		} else {
			in.Producers, asked.Windows = append(in.Producers, p), append(asked.Windows, o.Windows[i])
			some.readers, some.answers = append(some.readers, o.source.readers[i]), append(some.answers, &answers{samples: map[sampleKey][]tally.Drawn{}})
		}
	}
	for _, missing := range slices.Concat(o.Ranking.Missing, leftOut) {
		in.Absent = append(in.Absent, missing.ID)
	}
	some.in, some.windows = in, asked.Windows
	result, err := step.Ask(in, q, some)
	if err != nil {
		return nil, err
	}
	asked.Ranking, asked.Scheme, asked.top = *result.Answer(q, &o.Ranking, leftOut), result.Scheme, result.Top
	return asked, nil
}
