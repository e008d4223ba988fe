package rulings

import (
	"bytes"
	"encoding/json"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

func TestAnEmptyRankingHasTotals(t *testing.T) {
	published, err := json.Marshal(newStory(t, 3).next().Ranking)
	if err != nil || !bytes.Contains(published, []byte(`"totals":{}`)) {
		t.Fatalf("got %s, %v", published, err)
	}
}

func TestTotalsTellClosedReportsFromUnrankedOnes(t *testing.T) {
	s := newStory(t, 3)
	s.tell(school, market).next()
	s.rule(rules.Resolve, "E-1")
	got := s.tell(school.named(school.name, 5)).next().Ranking.Totals["fire"]
	if want := (ranking.Total{Reports: 45, Ranked: 10, Closed: 35}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
