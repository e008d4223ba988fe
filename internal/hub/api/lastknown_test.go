package api_test

import (
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func TestEveryFormatHasTheLastKnownEventsAsFarAsItsReaderMaySee(t *testing.T) {
	h := newHub(t)
	e := lt.Next(h.ledger, lt.Epoch)
	e.Ranking.Complete, e.Ranking.Missing = false, []ranking.Missing{{ID: "p0", Reason: ranking.Unreachable, Since: e.Ranking.EndsAt}}
	e.Ranking.LastKnown = []ranking.LastKnown{{Missing: []string{"p0"}, Event: ranking.Event{
		ID: "E-7", Rank: 1, Trend: ranking.Unknown, Photos: []ranking.Photo{},
		Description: ranking.Description{Title: "Fire at 4821 Birch Street", Location: &ranking.Location{Lat: 29.95123, Lon: -90.07456}},
	}}}
	h.Publish(e)
	for _, format := range []string{"", ".csv", ".geojson", ".cap"} {
		path := "/v1/rankings/latest" + format
		if got := h.getAs(apitest.CommanderToken, path); !strings.Contains(got, "4821 Birch") {
			t.Errorf("%s lacks the event: %s", path, got)
		}
		if got := h.getAs(apitest.ViewerToken, path); !strings.Contains(got, "E-7") || strings.Contains(got, "4821 Birch") || strings.Contains(got, "29.95123") {
			t.Errorf("a viewer reads %s as %s", path, got)
		}
	}
}
