package step

import (
	"slices"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

func TestAnEventIsNewInTheRankingThatItEnters(t *testing.T) {
	snapshot := func(epoch int64, events ...Shares) *Snapshot {
		return &Snapshot{Epoch: epoch, Producers: []string{"p"}, Events: events}
	}
	event := func(id catalog.ID, district string, score uint64) Shares {
		return Shares{ID: id, District: district, Holders: []int{0}, Scores: []uint64{score}}
	}
	r := &run{Input: Input{State: Start(), Around: Around{Before: snapshot(1, event(1, "city", 90), event(2, "city", 80), event(3, "marsh", 50))}}}
	now := snapshot(2, event(3, "marsh", 100), event(2, "city", 85), event(1, "city", 60))
	for _, c := range []struct {
		district string
		k        int
		want     []ranking.Trend
	}{
		{"", 2, []ranking.Trend{ranking.New, ranking.Steady}},
		{"marsh", 1, []ranking.Trend{ranking.Rising}},
		{"city", 1, []ranking.Trend{ranking.New}},
	} {
		if got := r.trends(now.of(c.district, c.k), r.Before.of(c.district, c.k), overlapOf(now, r.Before), c.k); !slices.Equal(got, c.want) {
			t.Errorf("the top %d of %q has the trends %v, want %v", c.k, c.district, got, c.want)
		}
	}
}
