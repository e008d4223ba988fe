package api_test

import (
	"net/http"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

func TestOneNewReporterReopensAnIncidentWhoseCountAtItsClosingIsUnknown(t *testing.T) {
	for _, how := range []string{"ranked", "unranked", "parted"} {
		h, epoch := newHub(t), int64(lt.Epoch)
		publish := func(change func(*ledger.Entry), titles ...string) {
			e := lt.Next(h.ledger, epoch, titles...)
			if epoch++; change != nil {
				change(&e)
			}
			h.Publish(e)
		}
		both, one := []string{"E-1", "E-2"}, []string{"E-1"}
		publish(nil, "Fire", "Flood")
		switch how {
		case "unranked":
			publish(nil)
		case "parted":
			publish(func(e *ledger.Entry) {
				e.State.Catalog.Orders = []catalog.Order{{Seq: 1, Action: rules.Merge, Events: []catalog.ID{1, 2}}}
				e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: e.Step.Epoch, Type: ranking.Merge, From: both, To: one}}
			}, "Fire")
		}
		h.do(http.MethodPost, "/v1/incidents/E-1", `{"status": "closed"}`)
		epoch = h.ledger.FirstRules().Settings.EpochOf(h.Now())
		publish(func(e *ledger.Entry) {
			if how == "parted" {
				e.Ranking.Changes = []ranking.Change{{Seq: 2, Epoch: e.Step.Epoch, Type: ranking.Split, From: one, To: both, Ruling: 2}}
			}
		}, "Fire", "Flood")
		status := func() string { return decode[struct{ Status string }](t, h.get("/v1/incidents/E-1")).Status }
		if status() != "closed" {
			t.Errorf("%s: it reopens with nobody new", how)
		}
		publish(func(e *ledger.Entry) {
			for _, due := range h.ledger.DueIn(h.ledger.Latest()) {
				e.Found = append(e.Found, incident.Finding{Shut: due.Shut, RankedIn: e.Step.Epoch - 1})
			}
		})
		if isOpen := status() == "open"; isOpen == (how == "ranked") {
			t.Errorf("%s: with a new reporter it is %s", how, status())
		}
	}
}

func TestAResolvedPartKeepsNoIncidentFromReopening(t *testing.T) {
	h := newHub(t)
	h.Publish(lt.Next(h.ledger, lt.Epoch, "Fire", "Blaze"))
	h.do(http.MethodPost, "/v1/incidents/E-1", `{"status": "closed"}`)
	if w := h.do(http.MethodPost, "/v1/rulings", `{"action": "resolve", "events": ["E-2"]}`); w.Code != http.StatusCreated {
		t.Fatal(w.Body)
	}
	for i, want := range []string{"closed", "open"} {
		e := lt.Next(h.ledger, lt.Epoch+2+int64(i), "Fire")
		if e.State.Catalog.Orders = []catalog.Order{{Seq: 2, Action: rules.Merge, Events: []catalog.ID{1, 2}}}; i == 0 {
			e.Ranking.Changes = []ranking.Change{{Seq: 1, Epoch: e.Step.Epoch, Type: ranking.Merge, From: []string{"E-1", "E-2"}, To: []string{"E-1"}}}
		} else {
			e.Ranking.Events[0].Reporters *= 3
		}
		h.Publish(e)
		if got := decode[struct{ Status string }](t, h.get("/v1/incidents/E-1")).Status; got != want {
			t.Errorf("ranking %d leaves it %s", i, got)
		}
	}
}
