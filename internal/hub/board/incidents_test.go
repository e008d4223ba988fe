package board_test

import (
	"net/http"
	"slices"

	"github.com/chromedp/chromedp"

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
