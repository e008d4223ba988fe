package central

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"crest/internal/model/ranking"
)

func TestOneRankingAfterAStepCountsAnEventsEarlierReportsForGood(t *testing.T) {
	var lines []string
	for i := range 10 {
		lines = append(lines, line("p1", fmt.Sprint(i), fmt.Sprint("phone-", i), "10:00:00", i+1))
	}
	file := fileOf(lines...)
	file.Numbered = true
	fold := NewFold(file, Under(rulesOf(t, "all")))
	producers := []ranking.StepProducer{{ID: "p1", Cuts: ranking.Cuts{Cut: 10, LearnCut: 10}}}
	for i := range uint64(4) {
		if _, err := fold.Next(&ranking.Step{Index: i + 1, Epoch: 5997144 + int64(i), Revision: 1, Producers: producers}); err != nil {
			t.Fatal(err)
		}
		const since = 2
		var want []uint64
		if i <= since {
			want = []uint64{5}
		}
		if got := fold.NotCountedSince(since, map[string]uint64{"p1": 5}); !slices.Equal(slices.Collect(maps.Values(got)), want) {
			t.Errorf("after step %d: %v", i+1, got)
		}
		if got := fold.NotCountedSince(since, nil); len(got) > 0 {
			t.Errorf("after step %d, with no earlier report: %v", i+1, got)
		}
	}
}
