package desk

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/api"
	"crest/internal/hub/consensus"
	"crest/internal/hub/homecoming"
	"crest/internal/hub/ledger"
	"crest/internal/hub/membership"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/rules"
)

func TestAHubPassesOnItsOwnCallsBeforeItTakesADecision(t *testing.T) {
	h := &Minority{Outbox: must(outbox.Open(t.TempDir())), Members: &membership.Service{Node: new(consensus.Node)}}
	j := &journal{desk: &Desk{Outbox: h.Outbox}}
	j.keepCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{{Key: 7}}}}}})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusNotFound} {
		for _, path := range []string{"/v1/calls/C-p1-1", "/v1/calls", "/v1/scenes/S-p1-1"} {
			w := httptest.NewRecorder()
			if h.onceHome(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequestWithContext(ended, http.MethodPost, path, nil)); w.Code != want {
				t.Errorf("%s gets %d, want %d", path, w.Code, want)
			}
		}
		if err := h.Outbox.Hear(homeward.Question{Taken: []uint64{7}}); err != nil {
			t.Error(err)
		}
	}
}

func TestAPostsDecisionOnSeveralRowsOutlastsTheirCloudletsDisk(t *testing.T) {
	open := func() *journal {
		d := &Desk{Dir: t.TempDir(), Seed: ledger.Seed{Rules: rules.Default()}, Outbox: must(outbox.Open(t.TempDir())), API: api.Options{Hub: "p1"}}
		j := must(d.openCalls())
		var following sync.WaitGroup
		following.Go(func() { _ = d.Calls.Follow(t.Context()) })
		t.Cleanup(func() { following.Wait(); _ = j.Close() })
		return j
	}
	post, hubs := open(), open()
	pleas := []call.Call{{Seq: 1, Key: 1, Reporter: "ana", Text: "help"}, {Seq: 2, Key: 2, Reporter: "ben", Text: "help"}}
	must(post.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: pleas}}}}))
	rows := []call.Sight{{ID: "C-p2-1", Seen: 1}, {ID: "C-p2-2", Seen: 1}}
	must(post.desk.Calls.RuleOnAll(t.Context(), call.Decision{By: "Ana", Owner: new("Boat 3")}, rows, time.Now()))
	must(homecoming.Hall{Ledger: hubs.Ledger, Calls: hubs.desk.Calls, Now: time.Now}.Take(t.Context(), "p1", post.desk.Outbox.Waiting()))
	behind := hubs.desk.Calls.CatchUp(t.Context(), time.Minute)
	for _, seen := range rows {
		if row, err := hubs.desk.Calls.Row(seen.ID, 0, 0); row.Owner != "Boat 3" {
			t.Errorf("%s has the owner %q, after %v and %v", seen.ID, row.Owner, behind, err)
		}
	}
}
