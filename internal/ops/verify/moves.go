package verify

import (
	"slices"

	"crest/internal/model/ranking"
)

// withUnsureMovesOf returns a recomputed ranking with each list of moves of the published one that may be right too.
// unsure has, for each event, how many of its reports an earlier release may have counted elsewhere.
func withUnsureMovesOf(published *ranking.Ranking, recomputed ranking.Ranking, unsure map[string]uint64) *ranking.Ranking {
	if differOnlyBy(unsure, published.Moved, recomputed.Moved) {
		recomputed.Moved = published.Moved
	}
	recomputed.Districts = slices.Clone(recomputed.Districts)
	for i, district := range recomputed.Districts {
		if i < len(published.Districts) && differOnlyBy(unsure, published.Districts[i].Moved, district.Moved) {
			recomputed.Districts[i].Moved = published.Districts[i].Moved
		}
	}
	return &recomputed
}

// differOnlyBy reports whether each of two lists has at most an event's unsure reports moving to it in a way that the other lacks.
func differOnlyBy(unsure map[string]uint64, a, b []ranking.Move) bool {
	return fitsIn(unsure, a, b) && fitsIn(unsure, b, a)
}

func fitsIn(unsure map[string]uint64, moves, others []ranking.Move) bool {
	spare, extra := map[[2]string]uint64{}, map[string]uint64{}
	for _, m := range others {
		spare[[2]string{m.From, m.To}] += m.Reports
	}
	for _, m := range moves {
		way := [2]string{m.From, m.To}
		shared := min(m.Reports, spare[way])
		spare[way] -= shared
		if extra[m.To] += m.Reports - shared; extra[m.To] > unsure[m.To] {
			return false
		}
	}
	return true
}
