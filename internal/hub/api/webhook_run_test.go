package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/model/push"
)

// lead runs the webhooks until the test ends.
func (h *hub) lead() {
	ctx, stop := context.WithCancel(h.t.Context())
	var running sync.WaitGroup
	running.Go(func() { api.NewPusher(h.Options).Run(ctx) })
	h.t.Cleanup(func() { stop(); running.Wait() })
}

// awaitPushes waits for the newest webhook's.
func (h *hub) awaitPushes(areAsWanted func(push.Sending) bool) {
	for all := h.ledger.Tokens(); ; {
		changed := h.ledger.Changed()
		if areAsWanted(h.ledger.Sending(all[len(all)-1].Hash)) {
			return
		}
		<-changed
	}
}

func TestAPushThatHangsHoldsUpNoOtherAndA410EndsThemAll(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case strings.Contains(string(body), "10 Elm"):
			<-r.Context().Done()
		case strings.Contains(string(body), "13 Elm"):
			w.WriteHeader(http.StatusGone)
		}
	}))
	t.Cleanup(receiver.Close)
	h := newHub(t)
	h.do(http.MethodPost, "/v1/webhooks", fmt.Sprintf(`{"url": %q, "role": "exact-feed"}`, receiver.URL))
	h.Call("p0", pleaAt(1, "ana", 10), pleaAt(2, "ben", 11), pleaAt(3, "cy", 12))
	h.lead()
	h.awaitPushes(func(s push.Sending) bool { return s.Delivered == 2 })
	h.Call("p0", pleaAt(4, "di", 13))
	h.awaitPushes(func(s push.Sending) bool { return s.IsGone })
	if status := h.get("/v1/status"); !strings.Contains(status, "410 Gone") {
		t.Error("the status is", status)
	}
}
