package desk

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"crest/internal/cloudlet/outbox"
	"crest/internal/model/call"
)

func TestARefusedRequestCountsAsNoLook(t *testing.T) {
	j := journalWithAnasCall(t, "h0", must(outbox.Open(t.TempDir())))
	hearAna(t, j, 2, "The baby is cold")
	register := j.desk.Calls
	ofACutOffHub := must(register.Row(anasCall, 0, 0)).Version
	handler := checkingVersions(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			w.WriteHeader(http.StatusGone)
		} else if register.Decide(r.Context(), call.Decision{ID: anasCall, By: "ops", State: call.Closed, Seen: ofACutOffHub}, time.Now()) != nil {
			w.WriteHeader(http.StatusConflict)
		}
	}), 0, func(context.Context) bool { return false })
	ask := func(method, path string) int {
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), method, path, nil))
		return reply.Code
	}
	if status := ask(http.MethodPost, "/v1/calls/"+anasCall); status != http.StatusConflict {
		t.Fatalf("a closing without any look gets %d", status)
	}
	ask(http.MethodGet, "/v1/calls?since=1")
	var wrong error
	if ask(http.MethodPost, "/v1/calls/"+anasCall) == http.StatusOK {
		wrong = errors.New("the call is closed by somebody who has not seen its second message")
	}
	if wrong != nil {
		t.Error(wrong)
	}
}
