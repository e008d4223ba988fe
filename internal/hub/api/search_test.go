package api_test

import (
	"net/url"
	"testing"

	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestASearchFindsAnEventByWhatItWasBeforeRulings(t *testing.T) {
	made := apitest.New(t, 5)
	e := made.Next(0, 0)
	called := func(id catalog.ID, name string) catalog.Event {
		return catalog.Event{ID: id, Kind: "fire", Called: name, Names: []catalog.Name{{Key: "key " + id.String(), Text: name}}}
	}
	e.State.Catalog.Events = []catalog.Event{called(1, "Cypress School"), called(2, "Alder Hotel"), called(4, "Heron Market")}
	e.State.Catalog.Merged = map[catalog.ID]catalog.ID{3: 1}
	e.State.Catalog.Orders = []catalog.Order{
		{Seq: 1, Action: rules.Merge, Events: []catalog.ID{1, 2}}, {Seq: 2, Action: rules.Rename, Events: []catalog.ID{1}, Title: "Sector blaze"},
	}
	made.Publish(e)
	h := serveHub(t, made)
	for text, want := range map[string]string{
		"cypress": "E-1", "alder": "E-1", "sector": "E-1", "E-2": "E-1", "e-3": "E-1", "E-1 fire": "E-1", "fire, E-4": "E-4", "E-4 cypress": "",
	} {
		got := ""
		for _, found := range decode[struct{ Events []struct{ ID string } }](t, h.get("/v1/search?q="+url.QueryEscape(text))).Events {
			got += found.ID
		}
		if got != want {
			t.Errorf("%q finds %q, want %q", text, got, want)
		}
	}
}

func TestASearchFindsAnEventThatWasRetiredLongAgo(t *testing.T) {
	const later = 5000
	made := apitest.New(t, 5)
	e := made.Next(0, 0)
	for id := range catalog.ID(later + 1) {
		event := catalog.Event{ID: id + 1, Kind: "fire", Called: "Alder Hotel", FadedAt: 1, Shape: []catalog.Disc{{Centre: geo.FromDegrees(29, -90), RadiusM: 50}}}
		if id == 0 {
			event.Called, event.Shape[0].Centre = "Heron Market", geo.FromDegrees(29.9, -89.5)
		}
		e.State.Catalog.Retired = append(e.State.Catalog.Retired, catalog.Record{ID: event.ID, Event: &event})
	}
	e.State.Catalog.Events, e.State.Catalog.LastID = nil, later+1
	e.Step.Type, e.Step.Revision = ranking.Learn, 0
	lt.Commit(t, made.Ledger, e)
	h := serveHub(t, made)
	for _, text := range []string{"heron", "Fire Heron Market", "E-1", "29.9000, -89.5000"} {
		if found := decode[struct{ Events []struct{ ID string } }](t, h.get("/v1/search?q="+url.QueryEscape(text))).Events; len(found) != 1 || found[0].ID != "E-1" {
			t.Errorf("%q finds %v", text, found)
		}
	}
}

func TestASearchIgnoresAccentsAndFollowsEachNewCatalog(t *testing.T) {
	h := serveHub(t, apitest.New(t, 5))
	for after, name := range []string{"Puente Águila", "Puente Aguila", "Heron Market"} {
		e := h.Next(int64(after), 0)
		e.State.Catalog.Events = []catalog.Event{{ID: 1, Kind: "fire", Called: name}}
		h.Publish(e)
		for _, text := range []string{"AGUILA", "águil"} {
			if got := decode[struct{ Total int }](t, h.get("/v1/search?q="+url.QueryEscape(text))).Total; (got == 1) != (name != "Heron Market") {
				t.Errorf("%q finds %d events beside %q", text, got, name)
			}
		}
	}
}
