package central

import (
	"fmt"
	"testing"
)

func TestReportsByOneLandmarkAreRankedThereAndKeepTheirOwnPlaces(t *testing.T) {
	var lines []string
	for i, said := range [][2]string{
		{"Road is washed out", "past the big oak tree"}, {"Fire", "Tern Church"}, {"Fire", "Gull School"}, {"We are trapped", "12 Elm St"}, {"Gas leak", "dock 4"},
	} {
		lines = append(lines, fmt.Sprintf(`{"producer": "p1", "id": "%d", "received": "2027-01-05T10:00:00Z", "text": %q, "place": %q,`+
			` "landmark": {"name": "Heron Market", "lat": 29.4112, "lon": -89.8212}}`+"\n", i, said[0], said[1]))
	}
	err := Rank(fileOf(lines...), rulesOf(t, "all"), nil, func(o *Outcome) error {
		if len(o.Ranking.Events) != len(lines) {
			t.Errorf("the events are %+v", o.Ranking.Events)
		}
		for _, e := range o.Ranking.Events {
			if e.Location == nil {
				t.Errorf("%q has no position", e.Title)
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
