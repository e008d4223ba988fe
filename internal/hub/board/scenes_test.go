package board_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/ops/netem"
)

// elmStreet has five phones that plead for number 12, one of them for its father too, and a nursing home.
func elmStreet(t *testing.T) *apitest.Hub {
	h := storm(t, 2)
	for seq := range uint64(5) {
		h.Call("p0", apitest.AtElm(seq+1, 12))
	}
	father, home := apitest.Hurry(6, apitest.AtElm(1, 12), "My father cannot walk"), apitest.AtElm(7, 90)
	father.Says = call.Danger
	home.Text, home.Place, home.House, home.Name = "64 residents are trapped at Oak Manor", "Oak Manor", "", "manor oak"
	home.Plight = plight.Plight{Signs: plight.Trapped | plight.Frail, People: 64}
	h.Call("p0", father, home, apitest.AtElm(8, 20))
	return h
}

func (b *tab) assign(owner string) {
	b.t.Helper()
	b.until("((input) => input && (input.value = %q))($('#question[open] [name=owner]'))", owner)
	b.until("((list) => (list.onscroll(), list.scrollTop + list.clientHeight >= list.scrollHeight - 1 || void list.scrollBy(0, 60)))($('.covered'))")
	b.click("#question button", "Assign")
}

func (b *tab) report(scene, label string) {
	b.t.Helper()
	b.click(`[data-key="`+scene+`"] button`, label)
	b.screenshot("crew-" + strings.Fields(label)[0] + ".png")
	b.until("((list) => (list?.scrollBy(0, 60), !$('#question').innerText.includes('Scroll to add')))($('.covered'))")
	b.click("#question button", label)
}

// aShiftWithACrew has two commanders and a crew work through a cut, a failover, and the loss of the hubs' majority.
func aShiftWithACrew(r *rig) {
	leader := r.leader()
	ana, ben := r.open(leader, "ana", "commander"), r.open((leader+1)%3, "ben", "commander")
	crew := r.newToken("Boat 3", "crew")
	for i, plea := range []string{"We are trapped at 12 Elm Street", "trapped in the attic, 12 elm st", "We are trapped at 40 Oak Avenue"} {
		r.says(fmt.Sprint("phone-", i), plea, true)
	}
	ana.visit("#/scenes/S-north-1")
	ana.sees(".scene", "2 calls")
	ana.click(".scene button", "Assign")
	ana.assign("Boat 3")
	phone := openAt(r.T, r.Hubs[leader].URL, crew)
	phone.sees("main", "in the attic")

	r.links[north].Set(netem.Shape{Cut: true})
	r.says("phone-1", "There is a second child in the attic", false)
	r.Hubs[leader].Kill()
	phone.report("S-north-1", "Rescued")
	phone.sees("main", "No scene is given")
	r.links[north].Set(netem.Shape{})
	ben.visit("#/scenes/show=news")
	ben.sees(".scene", "12 Elm St", "Boat 3", "News in")
	phone.sees("main", "a second child")

	ana.visit("#/scenes/S-north-3")
	ana.click(`.scene[data-key="S-north-3"] button`, "Assign")
	ana.assign("Boat 3")
	last := (leader + 1) % 3
	phone = openAt(r.T, r.Hubs[last].URL, crew)
	phone.sees("main", "40 Oak Avenue")
	r.Hubs[(leader+2)%3].Kill()
	phone.click("#to-local a", "by itself")
	phone.sees("#alarm", "can tell by itself")
	phone.report("S-north-3", "Nobody found")
	phone.sees("#toast", "Handed back")
	r.Hubs[leader].Revive()
	ben.visit("#/scenes/show=unowned")
	ben.sees(".scene", "40 Oak Avenue", "The crew found nobody")
}

func TestFivePhonesMakeOneSceneAndASecondBoatIsWarnedOf(t *testing.T) {
	t.Parallel()
	h := elmStreet(t)
	url := serve(t, api.New(h.Options)).URL
	b := openAt(t, url, apitest.CommanderToken)
	b.click("nav a", "Scenes")
	b.until("[...document.querySelectorAll('.scene h3 a')].map((a) => a.innerText).join() === 'Oak Manor,12 Elm Street,20 Elm Street'")
	b.screenshot("scenes.png")
	b.click(".scene a", "6 calls")
	b.sees(".households", "says phone F", "My father cannot walk", "It gives no place")
	b.until("$('.households').innerText.split('My father cannot walk').length === 2")
	b.click(".scene button", "Assign")
	b.sees("#question", "This covers 6 calls")

	colleague := openAt(t, url, apitest.AdminToken)
	colleague.until("sessionStorage['crest-author'] = 'Lee'")
	colleague.visit("#/scenes/C-p0-3")
	colleague.click(".scene button", "Assign")
	colleague.assign("Boat 3")
	colleague.sees("#toast", "6 calls given to Boat 3")

	b.assign("Boat 5")
	b.sees("#toast", "has been given to Boat 3")
	b.click(".scene button", "Assign")
	b.sees("#question .warning", "Boat 3 has this scene already")
	b.screenshot("second-team.png")
	b.click("#question button", "Cancel")

	h.Call("p0", apitest.AtElm(9, 12))
	b.sees(".scene", "Boat 3", "News in 1 call")
	b.screenshot("scene.png")
	b.click(".scene button", "Close all")
	b.sees("#question", "This covers 6 calls")
	h.Call("p0", apitest.AtElm(10, 12))
	b.click("#question button", "Close the calls")
	b.sees("#toast", "6 calls closed")
	b.until("[...document.querySelectorAll('.households > li')].map((li) => li.dataset.key).sort().join() === 'C-p0-10'")
	b.visit("#/scenes/show=owned")
	b.sees(".scene", "My father cannot walk")
}

func TestACrewReportsFromAPhone(t *testing.T) {
	t.Parallel()
	h := elmStreet(t)
	url := serve(t, api.New(h.Options)).URL
	b, phone := openAt(t, url, apitest.CommanderToken), openAt(t, url, h.Crew("Boat 3"))
	phone.do(chromedp.EmulateViewport(360, 740))
	phone.sees("main", "No scene is given to Boat 3")
	for _, id := range []string{"S-p0-1", "S-p0-8"} {
		b.visit("#/scenes/" + id)
		b.click(`.scene[data-key="`+id+`"] button`, "Assign")
		b.assign("Boat 3")
		b.sees(".scene .state", "Boat 3")
	}
	phone.sees("main", "12 Elm Street", "20 Elm Street", "My father cannot walk", "504-555-0002")
	phone.screenshot("crew.png")
	phone.until("!$('main').innerText.includes('Oak Manor') && document.documentElement.scrollWidth <= innerWidth")
	phone.report("S-p0-8", "Arrived")
	phone.sees("main", "You have arrived")
	b.sees(".scene", "On scene")
	phone.report("S-p0-8", "Nobody found")
	b.sees(".scene", "Nobody has it", "The crew found nobody")
	b.sees(".households", "Nobody found, as reported by Boat 3")

	h.Call("p0", apitest.Hurry(9, apitest.AtElm(2, 12), "A neighbour is in our shed"))
	phone.sees("main", "A neighbour is in our shed")
	phone.report("S-p0-1", "Rescued")
	phone.sees("#toast", "a commander will close that call")
	b.visit("#/scenes/show=news")
	b.sees(".scene", "12 Elm Street", "Rescued, says the crew", "News in 1 call")
	b.until("document.querySelectorAll('.scene').length === 1")
	phone.until("!$('main').innerText.includes('says phone F')")
}

func TestANoteAndAnUndoShowAsSuchAndAPhoneSavesCSV(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	h.Call("p0", apitest.AtElm(1, 12))
	b := open(t, h, apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(360, 740))
	b.visit("#/calls")
	b.click(".call button", "Note")
	b.until("$('#question [name=note]').value = 'Dog at the gate'")
	b.click("#question button", "Add a note")
	b.sees(".call.open", "Note by sector-4: Dog at the gate")
	b.click(".call button", "Acknowledge")
	b.click("#toast button", "Undo")
	b.sees(".call.open", "Undone, and so open again, by sector-4")
	b.until("!$('.call').innerText.includes('opened by')")
	b.screenshot("phone-calls.png")

	b.until("HTMLAnchorElement.prototype.click = function () { window.saved = this.download }")
	for _, page := range []string{"Life-safety calls", "Scenes"} {
		b.sees("#view h2", page)
		b.click("#view .saving button", "CSV")
		b.until("window.saved === 'crest-calls.csv' && delete window.saved")
		b.visit("#/scenes")
	}
	b.screenshot("phone-scenes.png")
}

func TestANoteOnAWholeSceneIsShownOnce(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	h.Call("p0", apitest.AtElm(1, 12), apitest.AtElm(2, 12), apitest.AtElm(3, 12))
	r := region{&apitest.Region{Hub: h}}
	r.post(t, "/v1/scenes/S-p0-1", `{"note": "Dog at the gate", "calls": [{"id": "C-p0-1", "seen": 1}, {"id": "C-p0-2", "seen": 1}, {"id": "C-p0-3", "seen": 1}]}`)
	r.post(t, "/v1/calls/C-p0-2", `{"note": "Needs a stretcher"}`)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/scenes/S-p0-1")
	b.sees(".scene", "Dog at the gate")
	b.sees(".households .call", "Needs a stretcher", "1 note on the whole scene, above")
	b.until("['Dog at the gate', 'Needs a stretcher'].every((note) => $('#view').innerText.split(note).length === 2)")
	b.screenshot("scene-note.png")
}
