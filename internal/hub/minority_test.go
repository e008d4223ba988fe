package hub

import (
	"context"
	"fmt"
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
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestDecisionsThatAreNotHomeOutlastTheSettingAsideOfAHubsFolder(t *testing.T) {
	dir := t.TempDir()
	box, err := outbox.Open(dir)
	if err == nil {
		err = box.Put(homeward.Item{Decision: &call.Decision{By: "Ana", Effect: call.Effect{Key: 1}}})
	}
	if err == nil {
		_, err = replaceContents(dir, time.Now())
	}
	if err == nil {
		box, err = outbox.Open(dir)
	}
	if err != nil || box.WaitingDecisions() != 1 {
		t.Errorf("the decision is gone: %v", err)
	}
}

func TestAHubPassesOnItsOwnCallsBeforeItTakesADecision(t *testing.T) {
	h := &hub{outbox: must(outbox.Open(t.TempDir())), node: new(consensus.Node)}
	journal := &deskJournal{desk: &Desk{Outbox: h.outbox}}
	journal.keepCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: call.Batch{Calls: []call.Call{{Key: 7}}}}}})
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, want := range []int{http.StatusServiceUnavailable, http.StatusNotFound} {
		w := httptest.NewRecorder()
		h.onceHome(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequestWithContext(ended, http.MethodPost, "/v1/calls/C-p1-1", nil))
		if err := h.outbox.Hear(homeward.Question{Taken: []uint64{7}}); err != nil || w.Code != want {
			t.Errorf("got %d and %v, want %d", w.Code, err, want)
		}
	}
}

func TestACarriedCallIsLookedUpAroundItsOwnCloudlet(t *testing.T) {
	carried, got := call.Call{Origin: report.OriginID{Producer: "p1"}}, ""
	for home, theirs := range byHome("p2", []call.Call{carried, carried, {}, carried}) {
		got += fmt.Sprintf("%s:%d ", home, len(theirs))
	}
	if got != "p1:2 p2:1 p1:1 " {
		t.Error(got)
	}
}

func TestAPostsDecisionOnSeveralRowsOutlastsTheirCloudletsDisk(t *testing.T) {
	open := func() *deskJournal {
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
