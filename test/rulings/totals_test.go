package rulings

import (
	"bytes"
	"encoding/json"
	"testing"
)

func TestAnEmptyRankingHasTotals(t *testing.T) {
	published, err := json.Marshal(newStory(t, 3).next().Ranking)
	if err != nil || !bytes.Contains(published, []byte(`"totals":{}`)) {
		t.Fatalf("got %s, %v", published, err)
	}
}
