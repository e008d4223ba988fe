package outage

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"crest/internal/hub/inquiry"
	"crest/internal/ops/netem"
)

// largeCatalog has a thousand ranked events, none of them far's. Their catalog takes about 20 KB on a link.
func (r *rig) largeCatalog() (fires []scene) {
	random := rand.New(rand.NewPCG(1, 1))
	word := func() string {
		letters := []byte{byte('A' + random.IntN(26))}
		for range 4 {
			letters = append(letters, "aeiou"[random.IntN(5)], "bdfgklmnprtvz"[random.IntN(13)])
		}
		return string(letters)
	}
	var reports []map[string]any
	for i := range 1000 {
		fires = append(fires, scene{fmt.Sprintf("Fire at %s %s Market", word(), word()), 30 + float64(i/40)/30, -90.5 + float64(i%40)/30})
		for range 3 {
			report, _ := r.compose(fires[i], fmt.Sprint("phone-", len(r.sent)))
			reports = append(reports, report)
		}
	}
	for i, receipt := range saveAtOnce(r, near, reports) {
		r.keep(reports[i], receipt)
	}
	r.await("the fires are ranked", func(p published) bool { return p.Complete && len(p.Events) >= 990 })
	return fires
}

func TestASurgeAtAQuietCloudletNeedsOnlyItsPartOfTheCatalog(t *testing.T) {
	r := start(t, plan{epoch: "3s", k: "1000", slowBudget: 12_000, districts: halves(market.lat + 0.0008)})
	fire := r.largeCatalog()[500]
	r.settled()
	began := time.Now()
	r.tellAtOnce(far, fire, 600)
	surged := r.await("the surge counts", func(p published) bool { return p.Complete && p.at(fire).Reporters == 603 })
	if sent := r.links[far][0].Offered(netem.Down, began, time.Now()); sent > 10_000 {
		t.Errorf("its link has carried %d bytes down", sent)
	}

	// After a restart it lists the event's reports, and takes a census to close them, all under parts.
	event := surged.at(fire).ID
	kill(r, far)()
	r.settled()
	var page inquiry.Page
	r.until("the event's reports are listed", func() bool {
		_, body := r.request(http.MethodGet, "/v1/events/"+event+"/reports?limit=2", "")
		return json.Unmarshal(body, &page) == nil && page.Complete
	})
	if page.Total != 603 {
		t.Errorf("the list has %d reports", page.Total)
	}
	r.rule("resolve", event)
	r.await("the event is closed", func(p published) bool { return p.Complete && p.at(fire).ID != event })
}
