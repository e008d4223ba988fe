package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// trends compares each event of one ranking of k places, a district's or else the whole region's, with that ranking
// in the epoch before. It goes by the producers that both have, so that a cloudlet's leaving or returning is no trend.
func (r *run) trends(all *Snapshot, district string, k int) []ranking.Trend {
	before, now := r.Before.of(district, k), all.of(district, k)
	if before == nil && len(r.State.Ranked) == 0 {
		return slices.Repeat([]ranking.Trend{ranking.New}, len(now.Events))
	}
	trends := slices.Repeat([]ranking.Trend{ranking.Unknown}, len(now.Events))
	if before == nil || before.Epoch != now.Epoch-1 {
		return trends
	}
	earlier := map[catalog.ID]Shares{}
	for _, e := range before.Events {
		earlier[e.ID] = e
	}
	sameProducers := slices.Equal(before.Producers, now.Producers)
	stayed, remains := alsoIn(now.Producers, before.Producers), alsoIn(before.Producers, now.Producers)
	for i, e := range now.Events {
		was, ranked := earlier[e.ID]
		score, old := e.from(stayed), was.from(remains)
		switch {
		case slices.Contains(now.Reshaped, e.ID.String()), 2*score < e.total(), 2*old < was.total():
		case !ranked && !sameProducers && score < before.threshold(k): // It may have been there, unranked.
		case !ranked, e.ClosedBy != was.ClosedBy:
			trends[i] = ranking.New
		case 10*score >= 11*old:
			trends[i] = ranking.Rising
		case 10*score <= 9*old:
			trends[i] = ranking.Falling
		default:
			trends[i] = ranking.Steady
		}
	}
	return trends
}

// alsoIn tells which of some producers are among others. Both rise.
func alsoIn(producers, others []string) []bool {
	found := make([]bool, len(producers))
	for i, id := range producers {
		for len(others) > 0 && others[0] < id {
			others = others[1:]
		}
		found[i] = len(others) > 0 && others[0] == id
	}
	return found
}

// from returns the part of an event's score that is from some of its snapshot's producers.
func (e Shares) from(producers []bool) (score uint64) {
	for i, holder := range e.Holders {
		if producers[holder] {
			score += e.Scores[i]
		}
	}
	return score
}

func setTrends(rows []ranking.Event, trends []ranking.Trend) {
	for i, trend := range trends {
		rows[i].Trend = trend
	}
}
