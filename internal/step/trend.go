package step

import (
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// overlap tells which producers of a ranking the one before had too, and which of that one's remain.
type overlap struct {
	stayed, remains []bool
	isWhole         bool
}

// overlapOf is given a ranking, and the one before it, which may be nil.
func overlapOf(now, before *Snapshot) overlap {
	if before == nil {
		return overlap{}
	}
	return overlap{alsoIn(now.Producers, before.Producers), alsoIn(before.Producers, now.Producers), slices.Equal(before.Producers, now.Producers)}
}

// trends compares each event of one ranking of k places, a district's or else the whole region's, with that ranking
// in the epoch before. It goes by the producers that both have, so that a cloudlet's leaving or returning is no trend.
func (r *run) trends(now, before *Snapshot, both overlap, k int) []ranking.Trend {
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
	for i, e := range now.Events {
		was, ranked := earlier[e.ID]
		score, old := e.from(both.stayed), was.from(both.remains)
		switch {
		case slices.Contains(now.Reshaped, e.ID.String()), 2*score < e.total(), 2*old < was.total():
		case !ranked && !both.isWhole && score < before.threshold(k): // It may have been there, unranked.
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
