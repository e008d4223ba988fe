package board_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/district/districttest"
	"crest/internal/model/report"
)

func TestNoPageSaysThatNoCallIsOpenWhilePossiblePleasWait(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	unread, unlikely, likely := apitest.Attic(1), apitest.Attic(2), apitest.Attic(3)
	unread.Says, unread.Kind, unread.Text = call.FollowUp, call.UnreadKind, "wir sitzen auf dem dach"
	unlikely.Says, unlikely.Kind, unlikely.Text, unlikely.PleaChance = call.FollowUp, call.DoubtfulKind, "it is dark here", 2
	likely.Says, likely.Kind, likely.Text, likely.PleaChance = call.FollowUp, call.DoubtfulKind, "it is up to the second step", 8
	h.Call("p20", unread, unlikely, likely)
	stub := call.Stub{Origin: report.OriginID{Producer: "p0", Boot: 1, Counter: 1}, PleaChance: 5}
	must(h.Ledger.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p0", Batch: call.Batch{Stubs: call.Stubs{stub}}}}}))
	b := open(t, h, apitest.CommanderToken)
	for _, page := range []string{"Live", "Briefing", "Calls"} {
		b.click("nav a", page)
		b.sees("nav [aria-current]", page)
		b.sees("#calls-count", "3 possible pleas · 1 unread text")
		b.until("!document.body.innerText.includes('No open calls')")
	}
	b.visit("#/briefing")
	b.sees(".briefing", "3 possible pleas · 1 unread text")
	b.visit("#/find/q=dach")
	b.sees("#view", "3 possible pleas", "1 text that crest cannot read")
	b.click("#view a", "Search the calls")
	b.sees("#view", unread.Text, "still at the cloudlets: 1 possible plea")

	b.click("#view a", "3 possible pleas")
	b.sees("#view", "Still at the cloudlets: 1 possible plea")
	b.until("[...document.querySelectorAll('.call .why')].map((n) => n.innerText).join() === 'Chance of a plea: 8 of 9,Chance of a plea: 2 of 9'")
	b.screenshot("possible-pleas.png")
	b.click(".call button", "Acknowledge")
	b.sees("#calls-count", "1 acknowledged · 2 possible pleas")
}

func TestASilentDistrictsCallsAreUnknown(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 1)
	must(h.Ledger.SetRules(ledger.RulesChange{By: "ops", At: h.Now(), Districts: districttest.Strips(1, 28, -91, 3, 3)}))
	h.Publish(h.Next(0, 1))
	b := open(t, h, apitest.CommanderToken)
	b.sees("#calls-count", "Open calls unknown · 1 district silent")
	b.click("nav a", "Districts")
	b.sees("#view td a", "unknown")
}

func TestARefusedAssignmentNeverReplacesAColleaguesOwner(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Call("p0", apitest.Attic(1))
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.click(".call button", "Assign")
	b.fill("#question [name=owner]", "Boat 1")
	if err := h.Calls.Decide(t.Context(), call.Decision{ID: "C-p0-1", Owner: new("Boat 2"), By: "colleague"}, h.Now()); err != nil {
		t.Fatal(err)
	}
	b.click("#question button", "Assign")
	b.sees("#toast", "Kept for your next try", "Boat 1")
	b.sees(".call", "Owner: Boat 2")
	b.click(".call button", "Assign")
	b.sees("#question", "“Owner” has changed since you tried", "Boat 1")
	b.until("$('#question [name=owner]').value === 'Boat 2'")
	b.click("#question button", "Cancel")
	b.click(".call button", "Assign")
	b.fill("#question[open] [name=note]", "Dog in the yard")
	b.until("!$('#question').innerText.includes('Boat 1')")
	b.click("#question button", "Assign")
	b.sees(".call", "Dog in the yard", "Owner: Boat 2")
}

func TestAnAnswerWhoseReplyWasLostIsConfirmedByItsRetry(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	plea := apitest.Attic(1)
	plea.Origin = report.OriginID{Producer: "p0", Boot: 1, Counter: 1}
	h.Call("p0", plea)
	var posts atomic.Int32
	hub := api.New(h.Options)
	b := openAt(t, serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost || posts.Add(1) > 1 {
			hub.ServeHTTP(w, r)
			return
		}
		hub.ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusBadGateway)
	})).URL, apitest.CommanderToken)
	b.click("a", "1 open call")
	b.click(".call button", "Answer")
	b.fill("#question [name=answer]", "A boat is coming")
	b.click("#question button", "Answer")
	b.sees("#question", "may or may not have been recorded")
	b.click("#question button", "Answer")
	b.sees("#toast", "The answer to C-p0-1 is recorded")
	b.sees(".call", "A boat is coming")
	if row := b.text(".call"); strings.Count(row, "A boat is coming") != 1 {
		t.Error("the row says", row)
	}
}
