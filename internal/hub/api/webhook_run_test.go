package api_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"

	"crest/internal/hub/access"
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

// The hub does not take 0.0.0.0 for its own machine, though that is where it leads. A process reads its proxies once.
var _ = os.Setenv("NO_PROXY", "0.0.0.0")

func TestAnEarlierReleasesExactWebhookWithoutTLSIsSentEachSceneAndNoDetails(t *testing.T) {
	bodies := make(chan string, 10)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
	}))
	t.Cleanup(receiver.Close)
	h := newHub(t)
	h.Call("p0", pleaAt(1, "ana", 10), pleaAt(2, "ben", 11))
	to := &access.Webhook{URL: strings.Replace(receiver.URL, "127.0.0.1", "0.0.0.0", 1)}
	left := push.Push{ID: "LEFT", Type: push.GraveScene, Keys: []string{push.GraveScene.Key("C-p0-1")}, Data: []byte(`{"title": "10 Elm Street"}`), At: h.Now()}
	if err := errors.Join(
		h.ledger.AddWebhook(access.Token{Holder: access.Holder{Name: "cad", Role: access.ExactFeed}, Hash: "cad", Webhook: to}),
		h.ledger.ChangePushes("cad", push.Change{Added: []push.Push{left}}),
	); err != nil {
		t.Fatal(err)
	}
	h.lead()
	all := <-bodies + <-bodies
	if !strings.Contains(all, "S-p0-1") || !strings.Contains(all, "S-p0-2") || strings.Contains(all, "10 Elm") || strings.Contains(all, "11 Elm") {
		t.Error("it sent", all)
	}
}
