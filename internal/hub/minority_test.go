package hub

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/consensus"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/report"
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
