package outage

import (
	"bytes"
	"net/http"
	"slices"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// While a cloudlet is away, one rule gives a carrier all its reports from the first copy to the last. No ranking may count that cloudlet by it.
func TestReportsBetweenCarriedOnesCountOnceTheirCloudletIsBack(t *testing.T) {
	const window = 8
	r := start(t, plan{window: "8"})
	heal := cut(r, far)
	before := r.without(far).Epoch
	r.tell(far, market, 1)
	r.tell(far, depot, 3)
	r.tell(far, market, 1)
	sent := r.without(far).Epoch

	home, carrier := r.layout.Cloudlets[far], r.layout.Cloudlets[near]
	_, export := exchange(http.MethodGet, home.URL+"/v1/export", http.Header{"Authorization": {"Bearer " + home.Token}}, nil)
	lines := slices.DeleteFunc(slices.Collect(bytes.Lines(export)), func(line []byte) bool { return bytes.Contains(line, []byte(depot.text)) })
	if status, reply := exchange(http.MethodPut, carrier.URL+"/v1/transfer", http.Header{"Authorization": {"Bearer " + carrier.Token}}, bytes.Join(lines, nil)); status != http.StatusOK {
		t.Fatalf("the carrier answers %d: %s", status, reply)
	}
	r.await("the copies count", func(p published) bool { return p.at(market).Reporters == 2 })
	r.until("the rules have forgotten them", func() bool {
		all := get[struct {
			Steps []ranking.Step
			Rules map[string]rules.Rules
		}](r, "/v1/steps")
		return len(all.Rules[all.Steps[len(all.Steps)-1].Rules].Carried) == 0
	})

	heal()
	r.settled()
	r.wantText("/v1/status", `"backlog":{"epochs":0,"cloudlets":[]}`)
	for _, p := range r.history(sent) {
		if hasAll := slices.Contains(p.Producers, ranking.Producer{ID: home.ID, Cut: 5}); hasAll && p.Epoch <= before+window {
			if p.at(depot).Reporters != 3 || p.at(market).Reporters != 2 {
				t.Errorf("%v counts %s", p, home.ID)
			}
		}
	}
	if !slices.ContainsFunc(r.history(before), func(p published) bool { return p.at(depot).Reporters == 3 }) {
		t.Error("no ranking counts those reports")
	}
}
