package sim

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/ops/central"
	"crest/internal/step/tally"
)

// SharedWithCold returns how many of the last ranking's events a step with no
// history also ranks, at the same cuts. Two events are the same if they share
// more than half of the reports of the larger.
func (r *Result) SharedWithCold() (shared int, _ error) {
	last := r.judge.last
	record := ranking.Step{Epoch: last.Step.Epoch, Producers: last.Step.Producers}
	cold, err := central.NewFold(r.judge, central.Under(last.Rules)).Next(&record)
	if err != nil {
		return 0, err
	}
	warmRank, coldRank := ranks(r.Last), ranks(cold)
	warmSize, coldSize, both := map[int]int{}, map[int]int{}, map[[2]int]int{}
	for _, window := range cold.Windows {
		for vote := range window.Newest(tally.Final) {
			w := warmRank[r.Last.Scheme.Match(&vote.Features, window.Site)]
			c := coldRank[cold.Scheme.Match(&vote.Features, window.Site)]
			warmSize[w]++
			coldSize[c]++
			both[[2]int{w, c}]++
		}
	}
	for pair, reports := range both {
		if w, c := pair[0], pair[1]; w > 0 && c > 0 && 2*reports > max(warmSize[w], coldSize[c]) {
			shared++
		}
	}
	return shared, nil
}

// ranks gives the rank of each ranked event, by its index in the scheme.
func ranks(o *central.Outcome) map[int]int {
	byIndex := map[int]int{}
	for index, event := range o.Scheme.Events {
		byIndex[index] = 1 + slices.IndexFunc(o.Ranking.Events, func(e ranking.Event) bool { return e.ID == event.ID.String() })
	}
	return byIndex
}
