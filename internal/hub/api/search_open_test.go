package api_test

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

func TestASearchFindsALongFadedEventByAnyWordOfItsTitle(t *testing.T) {
	isUnfound := func(later catalog.ID) error {
		made := apitest.New(t, 5)
		e := made.Next(0, 0)
		for id := range later + 1 {
			event := catalog.Event{ID: id + 1, Kind: "fire", Called: "Alder Hotel", FadedAt: 1, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29, -90), RadiusM: 50}}}
			if id == 0 {
				event.Kind, event.Called = "gas", "Heron Market"
			}
			e.State.Catalog.Retired = append(e.State.Catalog.Retired, catalog.Record{ID: event.ID, Event: &event})
		}
		e.State.Catalog.Events, e.State.Catalog.LastID = nil, later+1
		e.Step.Type, e.Step.Revision = ranking.Learn, 0
		lt.Commit(t, made.Ledger, e)
		if found := decode[struct{ Events []struct{ ID string } }](t, serveHub(t, made).get("/v1/search?q=heron+leak")).Events; len(found) != 1 {
			return fmt.Errorf("behind %d later events, a word of the title finds %v", later, found)
		}
		return nil
	}
	if err := isUnfound(10); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "search-misses-old-titles", isUnfound(4100))
}
