package central

import (
	"fmt"
	"testing"

	"crest/internal/model/ranking"
)

// Among many households, the last of 30 events is far too light for the guards.
func TestALongAnswerLeavesNothingUnexamined(t *testing.T) {
	for _, households := range []int{3000, 30_000} {
		var lines []string
		tell := func(text string, place int) {
			lines = append(lines, fmt.Sprintf(`{"producer": "p1", "id": "%[1]d", "reporter": "%[1]d", "received": "2027-01-05T10:01:00Z", "text": %q, "location": {"lat": %f, "lon": %f}}`+"\n",
				len(lines), text, 28+float64(place/200)/50, -92+float64(place%200)/50))
		}
		for i := range 40 {
			for range map[bool]int{true: 200, false: 4}[i < 25] {
				tell("the school is on fire", i*5)
			}
		}
		for i := range households {
			tell([]string{"need insulin", "roof torn off", "no power", "need drinking water"}[i*7/3%4], 400+i)
		}
		var answer *Outcome
		if err := Rank(fileOf(lines...), rulesOf(t, "6"), nil, func(o *Outcome) (err error) {
			answer, err = o.Ask(ranking.Query{K: 30}, nil)
			return err
		}); err != nil {
			t.Fatal(err)
		}
		// An event of four reporters has a score of 24. It is ranked, or else weighed and listed.
		got := answer.Ranking.Unresolved
		allRanked, listed := len(answer.Ranking.Events) == 30 && len(got) == 0, len(got) == 1 && got[0].Guard == "more" && got[0].Score >= 24
		if !allRanked && (households == 3000 || !listed) {
			t.Errorf("among %d households, %d events leave %v", households, len(answer.Ranking.Events), got)
		}
	}
}
