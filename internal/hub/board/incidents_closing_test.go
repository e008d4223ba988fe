package board_test

import (
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/incident"
)

func TestNobodyClosesAnIncidentWithoutSeeingItsOwnerAndNotes(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.CommanderToken)
	b.sees(".event", "E-1")
	for _, c := range []struct{ event, page, button, label, done string }{
		{"E-1", "#/event/E-1", ".heading button", "Resolve", "Ruling 1 is recorded"},
		{"E-2", "#/incidents", "[data-key=E-2] button", "Close incident", "is closed"},
	} {
		b.visit(c.page)
		b.sees("#view", c.event)
		b.click(c.button, c.label)
		b.sees("#question", c.label)
		in, _ := h.Ledger.Incident(c.event)
		word := incident.Handling{Events: in.Events, Owner: new("Line crew " + c.event), Note: "live wire still down", By: "ben", At: in.FirstRanked.Add(time.Second)}
		if err := h.Ledger.Handle(word, nil); err != nil {
			t.Fatal(err)
		}
		b.click("#question button", c.label)
		b.sees("#toast", "since you read it")
		if in, _ := h.Ledger.Incident(c.event); in.Status == incident.Closed {
			t.Fatalf("%s is closed unseen", c.event)
		}
		b.sees("#view", *word.Owner)
		b.click(c.button, c.label)
		b.sees("#question", *word.Owner, word.Note)
		b.click("#question button", c.label)
		b.sees("#toast", c.done)
	}
}
