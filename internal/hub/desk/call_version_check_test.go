package desk

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/api"
	"crest/internal/hub/calls"
	"crest/internal/hub/ledger"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

const anasCall = "C-p1-1"

// journalWithAnasCall returns the calls of a node that works by itself.
func journalWithAnasCall(t *testing.T, node string, box *outbox.Box) *journal {
	d := &Desk{Dir: t.TempDir(), Seed: ledger.Seed{Rules: rules.Default()}, Outbox: box, API: api.Options{Hub: node}}
	j := must(d.openCalls())
	var following sync.WaitGroup
	following.Go(func() { _ = d.Calls.Follow(t.Context()) })
	t.Cleanup(func() { following.Wait(); _ = j.Close() })
	hearAna(t, j, 1, "We are trapped in the attic")
	return j
}

func hearAna(t *testing.T, j *journal, seq uint64, text string) {
	batch := call.Batch{Calls: []call.Call{{Seq: seq, Key: seq, Reporter: "ana", Text: text}}}
	must(j.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p1", Batch: batch}}}))
	if err := j.desk.Calls.CatchUp(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}
}

func TestAColleaguesListLetsNoVersionOfACutOffHubCloseAnUnseenMessage(t *testing.T) {
	closes := func(colleaguesToken, colleaguesHost string, saysWhere bool) bool {
		alone := journalWithAnasCall(t, "h2", must(outbox.Open(t.TempDir()))).desk.Calls
		must(alone.Rule(t.Context(), call.Decision{ID: anasCall, By: "ops", State: call.Acknowledged}, time.Now()))
		seen := must(alone.Row(anasCall, 0, 0)).Version

		var seenOf *uint64
		if saysWhere {
			seenOf = &alone.Offset
		}
		others := journalWithAnasCall(t, "h0", must(outbox.Open(t.TempDir())))
		hearAna(t, others, 2, "The baby is cold")
		register := others.desk.Calls
		if theirs := must(register.Row(anasCall, 0, 0)).Version; theirs != seen {
			t.Fatalf("the two sides have the versions %d and %d", seen, theirs)
		}
		handler := checkingVersions(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				_, err := register.Rule(r.Context(), call.Decision{ID: anasCall, By: "ops", State: call.Closed, Seen: seen, SeenOf: seenOf}, time.Now())
				t.Logf("after a list for %q, the closing gets: %v", colleaguesToken, err)
			} else {
				calls.NoteShown(r.Context(), []calls.Row{must(register.Row(anasCall, 0, 0))})
			}
		}), 0, func(context.Context) bool { return false })
		ask := func(token, host, method, path string) {
			r := httptest.NewRequestWithContext(t.Context(), method, path, nil)
			r.RemoteAddr = host + ":4000"
			r.Header.Set("Authorization", "Bearer "+token)
			handler.ServeHTTP(httptest.NewRecorder(), r)
		}
		ask(colleaguesToken, colleaguesHost, http.MethodGet, "/v1/calls")
		ask("ours", "192.0.2.1", http.MethodPost, "/v1/calls/"+anasCall)
		return must(register.Row(anasCall, 0, 0)).State == call.Closed
	}
	if closes("theirs", "192.0.2.1", false) || closes("ours", "192.0.2.2", false) {
		t.Fatal("a token or a machine that has read nothing at this hub closed the call")
	} else if closes("ours", "192.0.2.1", true) {
		t.Fatal("a version that is said to be of another hub closed the call")
	}
	var wrong error
	if closes("ours", "192.0.2.1", false) {
		wrong = errors.New("the call is closed by somebody who has not seen its second message")
	}
	knownbug.Always(t, "version-without-seen-of", wrong)
}
