package board_test

import (
	"github.com/chromedp/chromedp"

	"crest/internal/ops/netem"
)

func aShelter(r *rig) {
	r.twoEvents()
	r.links[north].Set(netem.Shape{Cut: true})
	r.says("gym", "Man not breathing in the shelter gym", true)
	staff := openAt(r.T, r.Cloudlets[north].URL+"/local", r.Cloudlets[north].Token)
	staff.sees("#provisional", "PROVISIONAL", "only north")
	staff.sees("#coverage", "Provisional: 1 of 2")
	staff.sees(".event", "Pelican Bridge")
	staff.until("!$('#rulings-link').checkVisibility()")
	staff.screenshot("staff.png")
	staff.click(".event a", "Pelican Bridge")
	staff.sees("#view", "Pelican Bridge is down")
	for _, page := range []string{"Find", "Past", "Briefing", "Status", "Calls"} {
		staff.click("nav a", page)
		staff.sees("#provisional", "PROVISIONAL")
	}
	staff.sees(".call.open", "shelter gym")
	staff.until("((n) => (n?.click(), n))(%s)", buttonOf(".call.open", "shelter gym"))
	staff.sees("#question", "Your name")
	staff.do(chromedp.SendKeys(chromedp.CSS("#question [name=by]"), "Nurse\r"))
	staff.sees(".call.acknowledged", "shelter gym")
	staff.screenshot("staff-calls.png")

	r.links[north].Set(netem.Shape{})
	commander := r.open(0, "ana", "commander")
	commander.click("nav a", "Calls")
	commander.sees(".call.acknowledged", "shelter gym", "Nurse at north")
}

func aConflictAcrossACut(r *rig) {
	r.says("gym", "Man not breathing in the shelter gym", true)
	commander := r.open(0, "ana", "commander")
	commander.click("nav a", "Calls")
	commander.sees(".call.open", "shelter gym")
	r.links[north].Set(netem.Shape{Cut: true})
	staff := openAt(r.T, r.Cloudlets[north].URL+"/local", r.Cloudlets[north].Token)
	staff.sees("#provisional", "PROVISIONAL")
	staff.click("nav a", "Calls")
	for i, b := range []*tab{staff, commander} {
		b.click(".call button", "Assign")
		b.until("($('#question [name=by]') ?? {}).value = 'Nurse', $('#question [name=owner]').value = 'Boat %d'", i+1)
		b.click("#question button", "Assign")
		b.sees("#toast", "is given to")
	}
	r.links[north].Set(netem.Shape{})
	commander.sees(".call", "across a cut link conflict", "given to Boat 1", "given to Boat 2")
}

func aHubInAMinority(r *rig) {
	r.twoEvents()
	b := r.open(0, "ana", "commander")
	b.sees(".event", "Pelican Bridge")
	r.Hubs[1].Kill()
	r.Hubs[2].Kill()
	r.tell(south, 40, "Gas leak at Juniper Depot", 29.25, -90.05, nil)
	b.click("#to-local a", "by itself")
	b.sees("#provisional", "PROVISIONAL", "h0")
	b.sees(".event", "Juniper Depot", "P-")
	r.Hubs[1].Revive()
	b.sees("#coverage", "Complete")
	b.until("!$('#provisional').checkVisibility()")
}
