package outage

import (
	"errors"
	"net/http"
	"testing"

	"crest/internal/base/knownbug"
)

func (r *rig) closeMarketIncident() (path string, reporters []string) {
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

func (r *rig) unlessIncidentIs(path, status string) error {
	if got := get[struct{ Status string }](r, path); got.Status != status {
		return errors.New("it is " + got.Status)
	}
	return nil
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
	knownbug.Sometimes(t, "missed-newcomers-leave-incident-closed", r.unlessIncidentIs(path, "open"))
}

func TestAReporterWhoWasSilentForAWindowReopensNoIncident(t *testing.T) {
	r := start(t, plan{window: "8"})
	path, earlier := r.closeMarketIncident()
	r.repeatMarket(near, earlier[1:], 8)
	r.repeatMarket(near, earlier, 2)
	knownbug.Sometimes(t, "old-reporter-reopens-incident", r.unlessIncidentIs(path, "closed"))
}
