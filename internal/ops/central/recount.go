package central

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/parallel"
)

// Recount counts the last of some steps from its raw reports, under the catalog that its ranking had. The earlier steps need only their censuses.
// It returns the rows and totals that the published ranking must have, with only their IDs and counts. Which closed events are back is taken on trust.
func Recount(reports Reports, steps *ranking.Steps, snapshot *step.Snapshot, scopes []step.Scopes) (*ranking.Ranking, error) {
	f := NewFold(reports, steps.Rules)
	for i := range steps.Steps {
		f.closings.note(&steps.Steps[i])
	}
	for _, s := range scopes {
		f.closings.scopes[s.Epoch] = s
	}
	s, err := f.sourceFor(&steps.Steps[len(steps.Steps)-1])
	if err != nil {
		return nil, err
	}
	rules := s.in.Rules
	scheme, err := snapshot.Scheme(rules)
	if err != nil {
		return nil, err
	}
	top, err := s.Top(scheme, len(scheme.Events), step.Forecast{})
	if err != nil {
		return nil, err
	}
	open := slices.DeleteFunc(top.Events, func(e step.Scored) bool {
		event := scheme.Events[e.Index]
		return event.ClosedBy != 0 && snapshot.Plan.Scores[event.ID] == 0
	})
	rows := func(events []step.Scored) (rows []ranking.Event) {
		for i, e := range events {
			rows = append(rows, ranking.Event{Rank: i + 1, ID: scheme.Events[e.Index].ID.String(), Score: e.Score, Reporters: e.Reporters, Disputed: e.Disputed, Cloudlets: len(e.Holders)})
		}
		return rows
	}
	top.Events = open[:min(rules.Settings.K, len(open))]
	counted := &ranking.Ranking{Events: rows(top.Events), Totals: top.Published(rules)}
	if rules.Districts != nil {
		describer, all := snapshot.Catalog.Describer(rules), rules.Districts.All()
		homes := parallel.Map(scheme.Events, func(e catalog.ViewEvent) int { return describer.Home(e.ID) })
		for d, leaders := range (step.Quota{Homes: homes, Districts: len(all), K: rules.DistrictK}).Fill(open) {
			counted.Districts = append(counted.Districts, ranking.District{ID: all[d].ID, Events: rows(leaders)})
		}
	}
	return counted, nil
}
