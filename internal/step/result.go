package step

import (
	"maps"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func (r *run) result() *Result {
	result := &Result{Events: []ranking.Event{}, Changes: []ranking.Change{}, Totals: r.top.Published(r.Rules), Unresolved: r.unresolved, Scheme: r.scheme, Top: r.top.Events}
	ranked := map[catalog.ID]uint64{}
	for i, scored := range r.top.Events {
		id := r.scheme.Events[scored.Index].ID
		ranked[id] = scored.Score
		description, _ := r.catalog.Describe(id, r.Rules)
		result.Events = append(result.Events, ranking.Event{
			Rank: i + 1, ID: id.String(), Score: scored.Score, Reporters: scored.Reporters, Disputed: scored.Disputed, Cloudlets: scored.Cloudlets,
			Trend: r.trend(id, scored.Score), Description: description, Photos: []ranking.Photo{},
		})
	}

	next := *r.State
	next.Catalog, next.Divided = r.catalog, r.crowdedIn
	if !r.reviews() {
		next.Catalog = r.catalog.Publish(func(id catalog.ID) bool { return ranked[id] > 0 && r.State.Ranked[id] == 0 })
	}
	result.State = &next
	if !r.Regular() {
		if next.Catalog == r.State.Catalog && maps.Equal(next.Divided, r.State.Divided) {
			result.State = r.State
		}
		return result
	}

	next.Epoch, next.Quorum = r.Epoch, max(len(r.Producers)/2, r.State.Quorum/2)
	if next.Version != Version {
		next.Version, next.VersionFrom = Version, r.Epoch
	}
	if !r.reviews() {
		return result
	}
	next.Ranked, next.RankedBefore, next.Rulings = ranked, r.State.Ranked, len(r.Rules.Rulings)
	next.Threshold, next.Mass, next.Stride = r.threshold(), r.top.All.Mass, r.nextStride()
	next.Small = r.top.All.Reports <= smallLoad
	next.Vocabulary = r.vocabulary
	if r.State.Vocabulary != "" && r.State.Vocabulary != next.Vocabulary {
		result.Changes = append(result.Changes, ranking.Change{Type: ranking.Rules})
	}
	result.Changes = append(result.Changes, r.changes...)
	for i := range result.Changes {
		next.LastChange++
		result.Changes[i].Seq, result.Changes[i].Epoch = next.LastChange, r.Epoch
	}
	return result
}

// vocabularyOf returns the version of the rules without the rulings, which are
// announced one by one.
func vocabularyOf(r *rules.Rules) string {
	base := *r
	base.Rulings = nil
	return base.Version()
}

// trend calls a change of less than a tenth steady. A late epoch has nothing
// to be compared with.
func (r *run) trend(id catalog.ID, score uint64) ranking.Trend {
	var before uint64
	switch {
	case r.Regular():
		before = r.State.Ranked[id]
	case r.Epoch == r.State.Epoch:
		before = r.State.RankedBefore[id]
	default:
		return ranking.Steady
	}
	switch {
	case before == 0:
		return ranking.New
	case 10*score >= 11*before:
		return ranking.Rising
	case 10*score <= 9*before:
		return ranking.Falling
	}
	return ranking.Steady
}

// Publish returns the ranking of a step, but for the time of its publication.
func (r *Result) Publish(record *ranking.Step, in Input) ranking.Ranking {
	published := ranking.Ranking{
		Epoch: record.Epoch, Revision: record.Revision, EndsAt: in.Rules.Settings.End(record.Epoch),
		Complete: len(record.Missing) == 0, Producers: []ranking.Producer{}, Missing: append([]ranking.Missing{}, record.Missing...),
		Events: r.Events, Changes: r.Changes, Totals: r.Totals, Unresolved: r.Unresolved,
	}
	for _, p := range record.Producers {
		published.Producers = append(published.Producers, ranking.Producer{ID: p.ID, Cut: p.Cut})
	}
	return published
}
