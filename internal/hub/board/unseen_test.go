package board_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/incident"
)

// noteOn records a colleague's note, after all else that an incident has.
func noteOn(t *testing.T, h *apitest.Hub, event, note string) {
	t.Helper()
	in, _ := h.Ledger.Incident(event)
	if err := h.Ledger.Handle(incident.Handling{Events: in.Events, Note: note, By: "ben", At: in.History[in.Version-1].At.Add(time.Microsecond)}, nil); err != nil {
		t.Fatal(err)
	}
}

func TestNeitherAnUpdateNorARestoreClosesAnIncidentUnseen(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	hub := api.New(h.Options)
	asAdmin(t, hub, http.MethodPost, "/v1/rulings", `{"action": "resolve", "events": ["E-2"], "by": "ana"}`)
	asAdmin(t, hub, http.MethodPost, "/v1/rulings", `{"action": "undo", "undoes": 1, "by": "ana"}`)
	noteOn(t, h, "E-1", "child still in the basement")
	noteOn(t, h, "E-2", "child still in the basement")
	b := openAt(t, serve(t, hub).URL, apitest.CommanderToken)
	for _, c := range []struct{ event, page, row, label, refusal, done string }{
		{"E-1", "#/incidents", "E-1", "Update", "since", "is closed"},
		{"E-2", "#/rulings", "ruling 2", "Restore", "since you read it", "is undone"},
	} {
		try := func(note string, meanwhile func()) {
			b.click(fmt.Sprintf("[data-key=%q] button", c.row), c.label)
			b.sees("#question", note)
			b.screenshot("closing-" + c.label + ".png")
			b.until("((status) => !status || (status.value = 'closed'))($('#question [name=status]'))")
			meanwhile()
			b.click("#question button", c.label)
		}
		b.visit(c.page)
		try("child still in the basement", func() { noteOn(t, h, c.event, "and a dog") })
		b.until("!$('#question').open")
		b.sees("#toast", c.refusal)
		if in, _ := h.Ledger.Incident(c.event); in.Status == incident.Closed {
			t.Fatalf("%s is closed unseen", c.event)
		}
		try("and a dog", func() {})
		b.sees("#toast", c.done)
	}
}

func TestARefusedUpdateIsKeptOnlyForItsOwnIncidentAndNotForLong(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 2)
	e := h.Next(0, 0)
	e.Ranking.Events[1].Title = e.Ranking.Events[0].Title
	h.Publish(e)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/incidents")
	update := func(event, owner string) {
		t.Helper()
		b.until("($('#question').close(), true)")
		b.click("[data-key="+event+"] button", "Update")
		b.sees("#question h2", e.Ranking.Events[0].Title)
		if got := b.value("document.querySelector('#question[open] [name=owner]').value"); got != owner {
			t.Fatalf("the owner of %s begins as %q, and should as %q", event, got, owner)
		}
	}
	refuse := func(owner string) {
		b.until("$('#question [name=owner]').value = %q", owner)
		noteOn(t, h, "E-1", "meanwhile")
		b.click("#question button", "Update")
		b.sees("#toast", "Kept for your next try: "+owner)
	}
	update("E-1", "")
	refuse("Engine 4")
	update("E-2", "")
	update("E-1", "Engine 4")
	refuse("Engine 5")
	b.until("((now) => (performance.now = () => now() + 3600e3))(performance.now.bind(performance))")
	update("E-1", "")
}
