package verify

import (
	"testing"

	"crest/internal/model/ranking"
)

// An earlier release last counted two of the reports of E-1.
func TestAnUpgradeExcusesOnlyTheMovesOfTheReportsThatItLeftUnsure(t *testing.T) {
	type moves = []ranking.Move
	move := func(from, to string, reports uint64) ranking.Move {
		return ranking.Move{From: from, To: to, Reports: reports}
	}
	right := moves{move("E-3", "E-1", 10), move("E-3", "E-2", 5)}
	for name, c := range map[string]struct {
		published moves
		excused   bool
	}{
		"two more":             {moves{move("E-3", "E-1", 12), right[1]}, true},
		"two fewer":            {moves{move("E-3", "E-1", 8), right[1]}, true},
		"two from elsewhere":   {moves{move("E-3", "E-1", 8), right[1], move("E-4", "E-1", 2)}, true},
		"three more":           {moves{move("E-3", "E-1", 12), right[1], move("E-4", "E-1", 1)}, false},
		"none":                 {moves{right[1]}, false},
		"all from elsewhere":   {moves{move("E-4", "E-1", 10), right[1]}, false},
		"a move twice":         {moves{right[0], right[0], right[1]}, false},
		"one to another event": {moves{right[0], move("E-3", "E-2", 6)}, false},
	} {
		with := func(region, district moves) ranking.Ranking {
			return ranking.Ranking{Moved: region, Districts: []ranking.District{{Moved: district}}}
		}
		for _, published := range []ranking.Ranking{with(c.published, right), with(right, c.published)} {
			err := compare(&published, withUnsureMovesOf(&published, with(right, right), map[string]uint64{"E-1": 2}), nil, nil)
			if (err == nil) != c.excused {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}
