package test

import (
	"encoding/json"
	"net/http"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"crest/internal/hub/inquiry"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/photo/phototest"
)

// withPhotoToWithdraw has three people report a fire, and gives the report that takes back the one with the photo.
func withPhotoToWithdraw(t *testing.T, window string) (*running, *scene, *report.Report) {
	t.Parallel()
	r, s := lay(t, 1, "--epoch", "1s", "--window", window), &scene{text: "Fire at the market", lat: 29.3}
	r.up()
	r.send(0, s.report(5, s.text))
	r.send(0, s.report(6, s.text))
	r.photograph(0, s, 1)
	r.await("with the photo", showing(s))
	return r, s, &report.Report{Reporter: s.report(0, "").Reporter, Corrects: 3, Withdraws: true}
}

func TestNoRankingShowsAWithdrawnPhotoEvenForAMoment(t *testing.T) {
	r, s, withdrawal := withPhotoToWithdraw(t, "all")
	r.send(0, withdrawal)
	for {
		got, err := r.hub.Latest(t.Context())
		r.must(err)
		if event := s.in(got); event.Reporters == 2 {
			if len(event.Photos) > 0 {
				t.Errorf("the first ranking without the report shows %v", event.Photos)
			}
			return
		}
	}
}

func TestMissedEpochsShowNoPhotoThatWasWithdrawnDuringTheOutage(t *testing.T) {
	const window = 12
	r, s, withdrawal := withPhotoToWithdraw(t, strconv.Itoa(window))
	r.Supervisor.Hubs[0].Kill()
	r.send(0, withdrawal)
	epoch := time.Now().Unix() + 1
	time.Sleep((window + 1) * time.Second)
	r.Supervisor.Hubs[0].Revive()
	var missed ranking.Event
	r.await("after the missed epochs", func(*ranking.Ranking) bool {
		got, err := r.hub.Ranking(t.Context(), epoch)
		if err == nil {
			missed = s.in(got)
		}
		return missed.Reporters == 2
	})
	if len(missed.Photos) > 0 {
		t.Error("a missed epoch shows the photo of a report that it does not count")
	}
}

func TestAnEventsReportsNameACloudletThatHasLostThem(t *testing.T) {
	t.Parallel()
	r, s := start(t, 2), &scene{text: "Fire at the market", lat: 29.3}
	for i := range 3 {
		r.send(1, s.report(i, s.text))
	}
	event := s.in(r.await("with the fire", func(got *ranking.Ranking) bool { return s.in(got).Reporters == 3 })).ID
	r.Supervisor.Cloudlets[1].Kill()
	r.must(os.RemoveAll(r.Cluster.Cloudlets[1].Dir))
	r.Supervisor.Cloudlets[1].Revive()
	r.await("without its log", func(got *ranking.Ranking) bool {
		return len(got.Missing) == 1 && got.Missing[0].Reason == ranking.DataLost
	})
	for i := range 4 {
		r.send(1, s.report(10+i, s.text))
	}
	for _, when := range []string{"before", "after"} {
		var page inquiry.Page
		r.must(json.Unmarshal([]byte(r.read("/v1/events/"+event+"/reports")), &page))
		if page.Complete || len(page.Reports) > 0 || !slices.Equal(page.Missing, []inquiry.Absent{{ID: "p1", Reason: ranking.DataLost}}) {
			t.Errorf("%s the loss is accepted, the list is %+v", when, page)
		}
		if when == "before" {
			r.Supervisor.Cloudlets[1].Pause() // so that no ranking counts the new log
			_, err := r.hub.AcceptLoss(t.Context(), "p1", "ops", "")
			r.must(err)
		}
	}
	r.Supervisor.Cloudlets[1].Resume()
}

func TestAFullSizePhotoComesFromAnyHolderOrFailsWithTheLast(t *testing.T) {
	t.Parallel()
	r := start(t, 3)
	fire, leak := &scene{text: "Fire at the market", lat: 29.3}, &scene{text: "Gas leak at the school", lat: 29.9}
	r.photograph(0, fire, 1)
	r.await("with the photo", showing(fire))
	twice := phototest.JPEG(uint64(fire.lat*1000), 120, 90)
	body, _ := json.Marshal(leak.report(1, leak.text))
	r.uploadTo(1, "/v1/reports", twice, map[string]string{"report": string(body)})
	leak.photos = []string{fire.photos[0]}
	r.await("with its copy", showing(fire, leak))
	r.photograph(1, leak, 1)
	r.await("with a photo that only p1 has", showing(fire, leak))

	r.Supervisor.Cloudlets[1].Kill()
	_, err := r.hub.Retire(t.Context(), "p1", 0, "ops", "")
	r.must(err)
	for url, want := range map[string]int{leak.photos[0]: http.StatusOK, leak.photos[1]: http.StatusBadGateway} {
		r.expect(http.StatusAccepted, "POST", url+"/full")
		r.awaitStatus(want, url+"/full")
	}
}
