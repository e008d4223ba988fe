package board_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/netem"
)

// says sends one message to the northern cloudlet.
func (r *rig) says(reporter, text string, danger bool) {
	r.Helper()
	reply, err := http.Post(r.Cloudlets[north].URL+"/v1/reports", "application/json", bytes.NewReader(must(json.Marshal(report.Report{Reporter: reporter, Text: text, Danger: danger}))))
	r.check(err)
	if reply.Body.Close(); reply.StatusCode != http.StatusCreated {
		r.Fatal(reply.Status)
	}
}

func callGoesOn(r *rig) {
	b := r.open(0, "ana", "commander")
	b.click("nav a", "Calls")
	r.says("elm", "We are trapped at 12 Elm Street", true)
	// The first of these heads a row of its own, which is closed here. The row with the address must open each time too.
	for _, plea := range []string{"help", "still waiting", "Please come back, you missed us", "Where is the boat?? 3 kids here"} {
		b.click(".call.open button", "Close")
		b.click("#question button", "Close")
		b.sees("#view", "There are no such calls")
		r.says("elm", plea, false)
		b.sees("#calls-count", "2 open calls")
		b.until(`((n) => (n?.click(), n))([...document.querySelectorAll(".call.open button")].find((n) => n.innerText == "Close" && !n.closest(".call").innerText.includes("C-north-1 ·")))`)
		b.click("#question button", "Close")
		b.sees("#calls-count", "1 open call")
		b.sees(".call.open", plea)
		b.sees(".call.open", "C-north-1 · 12 Elm Street")
	}

	b.click(".call.open button", "Close")
	b.sees("#question button", "Close")
	r.says("elm", "They took me but my two children are still trapped", true)
	other := r.open(0, "ben", "commander")
	other.click("nav a", "Calls")
	other.sees(".call.open", "my two children")
	b.click("#question button", "Close")
	b.until("!$('#question').open") // The hub has answered, and the danger is open, on this row or its own.
	b.sees(".call.open", "my two children")

	other.until("((n) => (n?.click(), n))(%s)", buttonOf(".call.open", "my two children"))
	other.sees(".call.acknowledged", "my two children")
	r.says("elm", "The baby is not breathing", false)
	other.sees(".call.open", "The baby is not breathing")
}

func longestWait(r *rig) {
	b := r.open(0, "ana", "commander")
	b.visit("#/calls/order=oldest")
	for i, street := range []string{"Elm", "Oak", "Ash"} {
		r.says(street, "We are trapped at 12 "+street+" Street", true)
		b.sees("#view", fmt.Sprint(i+1, " open"))
	}
	b.click(".call button", "Acknowledge")
	b.sees("#view", "1 acknowledged")
	b.click("#toast button", "Undo")
	b.sees("#view", "3 open")
	b.until("$('.call').innerText.includes('12 Elm Street')")
}

func callsAtAHungHub(r *rig) {
	leader := r.leader()
	b := r.open(leader, "ana", "commander")
	b.click("nav a", "Calls")
	r.says("elm", "We are trapped at 12 Elm Street", true)
	b.sees(".call", "12 Elm Street")
	r.Hubs[leader].Pause()
	defer r.Hubs[leader].Resume()
	b.click("#view a", "Longest waiting first") // which that hub never answers
	r.says("oak", "We are trapped at 40 Oak Avenue", true)
	b.until("$('#alarm').hidden && !$('#source').innerText.includes('hub %s')", r.Hubs[leader].ID)
	b.sees(".call", "40 Oak Avenue")
	b.sees("#calls-count", "2 open calls")
}

func closingDuringACut(r *rig) {
	r.twoEvents()
	b := r.open(0, "ana", "commander")
	b.click(".event a", "Heron School")
	r.links[south].Set(netem.Shape{Cut: true})
	r.await("a partial ranking", func(latest *ranking.Ranking) bool { return !latest.Complete })
	b.click(".heading button", "Resolve")
	b.click("#question button", "Resolve")
	b.sees("#toast", "Ruling 1 is recorded")
	r.links[south].Set(netem.Shape{})
	back := r.await("a complete ranking", func(latest *ranking.Ranking) bool { return latest.Complete })
	r.await("the revisions", func(latest *ranking.Ranking) bool {
		var status struct{ Backlog ranking.Backlog }
		r.call(http.MethodGet, "/v1/status", "", &status)
		return latest.Epoch > back.Epoch+2 && status.Backlog.Epochs == 0 && len(status.Backlog.Cloudlets) == 0
	})
	after := r.open(0, "ben", "commander")
	after.sees(".event", "Pelican Bridge")
	after.click("nav a", "Briefing")
	after.sees(".briefing", "Resolved by ana")
	if text := after.text(".briefing"); strings.Contains(text, "Reported late") {
		r.Errorf("the briefing says %s", text)
	}
	after.click("nav a", "Live")
	after.until("document.querySelectorAll('.event').length === 1 && !$('.card.late')")
}
