package board_test

import (
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

func TestACrewsPageKeepsItsNoteAndSaysWhatHasChanged(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	hub := api.New(h.Options)
	h.Call("p0", apitest.AtElm(1, 12), apitest.AtElm(2, 40))
	decide := func(id, body string) { asAdmin(t, hub, http.MethodPost, "/v1/calls/"+id, body) }
	decide("C-p0-1", `{"state": "acknowledged", "owner": "Boat 3"}`)
	decide("C-p0-2", `{"state": "acknowledged", "owner": "Boat 3"}`)
	phone := openAt(t, serve(t, hub).URL, h.Crew("Boat 3"))
	phone.do(chromedp.EmulateViewport(360, 740))
	phone.click("[data-key=S-p0-1] button", "Rescued")
	phone.until("!$('main .mark') && ($('#question [name=note]').value = 'Two taken to the school')")

	// The message stays marked for the crew, although a commander has read it.
	h.Call("p0", apitest.Hurry(3, apitest.AtElm(1, 12), "Use the back door"))
	decide("C-p0-1", `{"state": "acknowledged", "note": "Dog at the gate"}`)
	decide("C-p0-2", `{"state": "acknowledged", "owner": "Truck 1"}`)
	phone.click("#question button", "Rescued")
	phone.sees("#toast", "Not recorded", "Your note is kept")
	phone.sees("[data-key=S-p0-1] p:has(.mark)", "Use the back door", "Dog at the gate")
	phone.sees("main > :first-child", "No longer listed", "40 Elm Street")
	phone.until("document.querySelectorAll('[data-key=S-p0-1] .mark').length === 2")
	phone.screenshot("crew-news.png")
	phone.click("main > :first-child button", "I have read this")
	phone.click("[data-key=S-p0-1] button", "I have read this")
	phone.until("!$('main .mark')")

	// What the crew itself closes is no news to it.
	phone.click("[data-key=S-p0-1] button", "Rescued")
	phone.until("$('#question[open] [name=note]').value === 'Two taken to the school'")
	phone.until("($('.covered').scrollBy(0, 60), $('.covered').onscroll(), !$('#question').innerText.includes('Scroll to add'))")
	phone.click("#question button", "Rescued")
	phone.sees("main", "No scene is given")
	phone.until("!$('main .card')")
}
