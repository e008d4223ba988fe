package board_test

import (
	"fmt"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestAFloodDoesNotCoverAHouseholdOnTheMap(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	flood := apitest.Attic(2)
	flood.Flood, flood.Reporter, flood.House, flood.At = true, "flooder", "", flood.At.Move(-400, -400)
	h.Call("p0", apitest.Attic(1), flood)
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "2 open calls")
	b.until("+$('.pin.repeated')?.style.zIndex < +$('.pin.help:not(.repeated)')?.style.zIndex")
}

func TestALongListOfCallsHoldsStillAndCanBeNarrowed(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	var many []call.Call
	for seq := range uint64(300) {
		many = append(many, apitest.Attic(seq+1))
	}
	h.Call("p0", many...)
	b := open(t, h, apitest.CommanderToken)
	b.click("a", "300 open calls")
	b.click("#view a", "Newest first")
	b.sees("#view [aria-current]", "Newest first")
	b.sees(".call", "C-p0-300")
	for seq := uint64(301); seq <= 306; seq++ {
		b.keepUsing()
		h.Call("p0", apitest.Attic(seq))
		b.sees("#calls-count", fmt.Sprint(seq, " open calls"))
		b.until("!$('#held').hidden && !$('#view').innerText.includes('C-p0-301')")
	}
	b.screenshot("long-calls.png")
	b.click("#view button", "Renew it now")
	b.sees(".call", "C-p0-306")

	b.click("#view a", "Longest waiting first")
	b.sees(".call", "C-p0-1 ")
	b.click("#view button", "Only the map's view")
	b.sees("#view", "Only one area is listed")
	b.visit("#/calls/bbox=-90,29.25,-89,29.28")
	b.until("document.querySelectorAll('.call').length === 3")
}

func TestACallShowsOnEveryPageUntilItIsClosed(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	b := open(t, h, apitest.CommanderToken)
	b.sees("#calls-count", "No open calls")
	h.Call("p0", apitest.Attic(1))
	b.sees("#calls-count", "1 open call")

	b.click("a", "1 open call")
	safe, placeless := apitest.Attic(1), call.Call{Seq: 3, Key: 3, Received: h.Now(), Ticked: true}
	safe.Seq, safe.Key, safe.Says, safe.Text = 2, 2, call.AllClear, "<b>we are safe</b>"
	h.Call("p0", safe, placeless)
	if _, err := h.Ledger.AddCalls(&call.Entry{Waiting: map[string]int{"p7": 41}}); err != nil {
		t.Fatal(err)
	}
	b.sees("#view", "trapped in the attic", "Contact: Ana", "the danger is over", "<b>we are safe</b>", "no position, sent from p0", "41 at p7")
	b.until("document.querySelectorAll('.pin.help').length === 2")

	b.click(".call button", "Acknowledge")
	b.sees("#view", "acknowledged by sector-4")
	b.click(".call button", "Close")
	b.click("#question button", "Close")
	b.sees("#calls-count", "1 acknowledged · 41 waiting")
	b.sees("#toast", "is closed")
	b.click("#toast button", "Undo")
	b.sees("#calls-count", "1 open call")

	b.visit("#/event/E-1")
	b.click("#view button", "Fetch the reports")
	b.sees("#view", "Addresses: 12 Oak Street (1)", "Water at the door", "Not heard: p1")
}
