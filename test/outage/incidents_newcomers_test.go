package outage

import (
	"net/http"
	"testing"
)

func (r *rig) closeMarketIncident() (path string, reporters []string) {
	r.settled() // or they could leave the window while the cluster starts
	reporters = r.tell(near, market, 6)
	closed := r.await("the fire is ranked", func(p published) bool { return p.at(market).Reporters == 6 })
	path = "/v1/incidents/" + closed.at(market).ID
	r.request(http.MethodPost, path, `{"status": "closed"}`)
	return path, reporters
}

func (r *rig) repeatMarket(cloudlet int, reporters []string, epochs int64) {
	first := r.settled().Epoch
	for epoch := first; epoch < first+epochs; {
		for _, reporter := range reporters {
			r.send(cloudlet, market, reporter, false)
		}
		epoch = r.await("another epoch is ranked", func(p published) bool { return p.Epoch > epoch }).Epoch
	}
}

func (r *rig) incidentMustBe(path, status string) {
	r.Helper()
	if got := get[struct{ Status string }](r, path); got.Status != status {
		r.Errorf("the incident is %s", got.Status)
	}
}

func TestNewReportersAtACutOffCloudletReopenAnIncident(t *testing.T) {
	r := start(t, plan{window: "10"})
	path, _ := r.closeMarketIncident()
	heal := cut(r, far)
	newcomers := r.tell(far, market, 3)
	for range 3 {
		r.without(far)
	}
	heal()
	r.repeatMarket(far, newcomers, 9)
	r.incidentMustBe(path, "open")
}

func TestAReporterWhoWasSilentForAWindowReopensNoIncident(t *testing.T) {
	r := start(t, plan{window: "8"})
	path, earlier := r.closeMarketIncident()
	r.repeatMarket(near, earlier[1:], 8)
	r.repeatMarket(near, earlier, 2)
	r.incidentMustBe(path, "closed")
}

func TestOneReportJustAfterTheClosingReopensAnIncidentThatStaysRanked(t *testing.T) {
	r := start(t, plan{window: "8"})
	path, earlier := r.closeMarketIncident()
	r.tell(far, market, 1)
	r.repeatMarket(near, earlier[2:], 12)
	r.incidentMustBe(path, "open")
}
