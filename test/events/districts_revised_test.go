package events

import (
	"encoding/json"
	"testing"

	"crest/internal/model/district/districttest"
	"crest/internal/model/ranking"
)

func TestAStragglersRevisionLeavesTheDistrictsReportsToTheNextLearn(t *testing.T) {
	t.Parallel()
	s := newScene(t, 3)
	s.rules().Districts, s.rules().Settings.K, s.rules().DistrictK = districttest.Strips(2, 29, -90.75, 2, 0.5), 1, 10
	s.others(10, 30)
	revision := s.step(ranking.Rank)
	revision.Revision = 2
	var trails []int
	for _, record := range []*ranking.Step{s.step(ranking.Learn), s.step(ranking.Rank, "p2"), revision} {
		if _, err := s.fold.Next(record); err != nil {
			t.Fatal(err)
		}
		trail, _ := json.Marshal(s.fold.State().Counted.Trail)
		trails = append(trails, len(trail))
	}
	if trails[2] > 2*trails[1] {
		t.Errorf("after Learn, the ranking and its revision, the trail takes %v bytes", trails)
	}
}
