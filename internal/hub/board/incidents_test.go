package board_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

func (r *rig) leader() int {
	var status struct{ Leader string }
	for status.Leader == "" && r.Context().Err() == nil {
		r.call(http.MethodGet, "/v1/status", "", &status)
	}
	return slices.IndexFunc(r.Hubs, func(p *cluster.Process) bool { return p.ID == status.Leader })
}

// It outlasts its reports, a failover and a cut link.
func anIncident(r *rig) {
	leader := r.leader()
	b := r.open((leader+1)%len(r.Hubs), "ana", "commander")
	r.tell(south, 20, "People trapped at Magnolia Nursing Home", 29.21, -90.01, nil)
	b.sees("#incidents-panel", "1 open incident no longer ranked")
	b.click("#incidents a", "Magnolia")
	b.click("#view button", "Update")
	b.do(chromedp.SendKeys(chromedp.CSS("#question [name=ticket]"), "CAD-77"), chromedp.SendKeys(chromedp.CSS("#question [name=owner]"), "Engine <4>\r"))
	b.sees("#view", "owner: Engine <4> · ticket: CAD-77 · by ana")

	r.Hubs[leader].Kill()
	r.links[south].Set(netem.Shape{Cut: true})
	r.await("a partial ranking", func(latest *ranking.Ranking) bool { return !latest.Complete })
	b.click("nav a", "Live")
	b.sees("#incidents-panel", "assigned · Engine <4> · ticket CAD-77")
	b.screenshot("incident-live.png")
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Open incidents", "Engine <4>")
	b.click("nav a", "Incidents")
	b.sees("#view", "1 incident")
	b.screenshot("incidents.png")
	b.click("#view button", "Close incident")
	b.click("#question button", "Close incident")
	b.sees("#view", "0 incidents")
	b.sees("#toast", "is closed") // The last one has an "Undo" too.
	b.click("#toast button", "Undo")
	b.sees("#view", "1 incident", "assigned · Engine <4>")
}

func pinsAndWeights(r *rig) {
	r.tell(north, 30, "Power is out at Juniper Depot", 29.41, -90.02, nil)
	r.tell(north, 20, "Tree down at Tarpon Market", 29.45, -90.1, nil)
	r.tell(north, 12, "People trapped at Heron School", 29.35, -90.01, nil)
	leader := r.leader()
	b, engineer := r.open(leader, "ana", "commander"), r.open((leader+1)%len(r.Hubs), "Engineer 2", "responder")
	b.sees(".event:nth-child(2)", "Tarpon Market", "20")
	b.visit("#/find/q=heron")
	b.click("#view a", "Heron School")
	b.until("$('.heading a[href^=\"geo:29.35\"]')")
	b.click("#view button", "Pin")
	b.click("#view button", "Mark verified")
	engineer.sees(".pinned", "Heron School", "verified", "not ranked")

	r.links[south].Set(netem.Shape{Cut: true})
	r.Hubs[leader].Kill()
	b.until("$('#alarm').hidden && !$('#source').innerText.includes('hub %s')", r.Hubs[leader].ID)
	r.await("a partial ranking", func(latest *ranking.Ranking) bool { return !latest.Complete })
	engineer.do(chromedp.EmulateViewport(390, 844))
	engineer.click("nav button", "File a report")
	engineer.do(chromedp.SendKeys(chromedp.CSS("#question [name=lat]"), "29.25"), chromedp.SendKeys(chromedp.CSS("#question [name=lon]"), "-90.05"),
		chromedp.SendKeys(chromedp.CSS("#question [name=text]"), "Levee <breached> at mile 7\r"))
	engineer.sees("#toast", "is filed")
	engineer.sees(".pinned", "Levee <breached>")
	engineer.until("$('#weights').disabled && document.documentElement.scrollWidth <= innerWidth")
	engineer.screenshot("responder.png")
	b.click("nav a", "Live")
	b.sees(".card.pinned", "Levee <breached>", "Report from Engineer 2", "Heron School")
	b.sees(".event:first-child", "Juniper Depot", "30")

	b.click("#weights", "all kinds alike")
	b.click("#question button", "Put lives first")
	b.sees(".event:first-child", "Heron School", "verified")
	b.until("$('#weights').innerText === 'Weights: lives first'")
	b.screenshot("pins.png")
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Weights: lives first", "Levee <breached>", "pinned, verified")
	b.click(".briefing a", "Levee")
	b.click("#view button", "Close incident")
	b.click("#question button", "Close incident")
	engineer.sees(".card.pinned", "1 pinned incident")
}

func TestEveryPageOfIncidentsCanBeRead(t *testing.T) {
	t.Parallel()
	hub := api.New(storm(t, 2).Options)
	for mile := range 12 {
		filing := httptest.NewRequest(http.MethodPost, "/v1/incidents", strings.NewReader(fmt.Sprintf(`{"id": "%d", "text": "Breach at mile %d."}`, mile, mile)))
		filing.Header.Set("Authorization", "Bearer "+apitest.CommanderToken)
		hub.ServeHTTP(httptest.NewRecorder(), filing)
	}
	shortPages := func(w http.ResponseWriter, r *http.Request) {
		if query := r.URL.Query(); r.URL.Path == "/v1/incidents" {
			query.Set("limit", "10")
			r.URL.RawQuery = query.Encode()
		}
		hub.ServeHTTP(w, r)
	}
	b := openAt(t, serve(t, http.HandlerFunc(shortPages)).URL, apitest.CommanderToken)
	b.sees(".card.pinned", "12 pinned incidents")
	b.click("nav a", "Briefing")
	b.sees(".briefing", "Open incidents: 37, of which 12 pinned or taken up", "2 more not shown")
	b.click("nav a", "Incidents")
	for _, last := range []string{"Breach", "E-8 ", "E-18 "} {
		b.sees("#view", "10 of 37 incidents", last)
		b.click("#view a", "Older incidents")
	}
	b.sees("#view", "7 of 37 incidents", "E-25 ", "The newest incidents")
}

func TestRankingsThatComeFasterThanRepliesPileUpNoRequests(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/event/E-1")
	b.sees("#view", "Incident")
	b.until(`(window.stalled = 0, ((real) => window.fetch = (url, options) => url.endsWith("/v1/incidents/E-1") ? new Promise(() => stalled++) : real(url, options))(fetch))`)
	for n := range 5 {
		h.Publish(h.Next(int64(2+n), 1+n))
		b.sees("#coverage", fmt.Sprint(399-n, " of 400"))
	}
	b.until("stalled > 0")
	if waiting := run(b, chromedp.Evaluate[int]("stalled")); waiting > 2 { // one may be the visit's own
		t.Errorf("%d requests for one page wait", waiting)
	}
}
