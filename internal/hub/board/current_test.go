package board_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

func TestTheCallsGoOnAfterAHubHangsInTheMiddleOfTheirList(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Call("p0", apitest.Attic(1))
	h.HubURLs = map[string]string{}
	servers := map[string]*httptest.Server{}
	for _, id := range []string{"h0", "h1"} {
		servers[id] = httptest.NewUnstartedServer(http.NotFoundHandler())
		h.HubURLs[id] = "https://" + servers[id].Listener.Addr().String()
	}
	var armed, frozen atomic.Bool
	for id, server := range servers {
		options := h.Options
		options.Hub, options.HubState = id, func() api.HubState {
			if id == "h0" && frozen.Load() {
				<-t.Context().Done()
			}
			return api.HubState{Leader: "h1", FreshAt: time.Now()}
		}
		hub := api.New(options)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if id == "h0" && armed.Load() && r.URL.Path == "/v1/calls" {
				_, _ = w.Write([]byte(`{"calls": [`))
				_ = http.NewResponseController(w).Flush()
				frozen.Store(true)
				<-t.Context().Done()
				return
			}
			hub.ServeHTTP(w, r)
		})
		chain, key, err := signer.Issue("127.0.0.1")
		if err != nil {
			t.Fatal(err)
		}
		server.TLS, server.EnableHTTP2 = &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(chain, key))}}, true
		server.StartTLS()
		t.Cleanup(func() { kill(server) })
	}
	b := openAt(t, servers["h0"].URL, apitest.CommanderToken)
	b.click("nav a", "Calls")
	b.sees(".call", "C-p0-1")
	armed.Store(true)
	h.Call("p0", apitest.Attic(2))
	b.until("$('#source').innerText.includes('hub h1') && $('#alarm').hidden")
	b.sees(".call", "C-p0-2")
	h.Call("p0", apitest.Attic(3))
	b.sees(".call", "C-p0-3")
}

func TestAListThatCannotBeRenewedIsStaleWhileItsHubSpeaks(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Call("p0", apitest.Attic(1))
	var hung atomic.Bool
	server := serve(t, hanging(api.New(h.Options), func(r *http.Request) bool { return hung.Load() && r.URL.Path == "/v1/calls" }))
	b := openAt(t, server.URL, apitest.CommanderToken)
	b.click("nav a", "Calls")
	b.sees(".call", "C-p0-1")
	hung.Store(true)
	h.Call("p0", apitest.Attic(2))
	b.sees("#alarm", "STALE: this page")
	hung.Store(false)
	b.sees(".call", "C-p0-2")
	b.until("$('#alarm').hidden")
}

// No ranking and no call comes meanwhile, as in a quiet epoch of five minutes.
func TestTheCallsFollowTheLinksAndTheClockBetweenRankings(t *testing.T) {
	t.Parallel()
	h := apitest.New(t, 3)
	h.Publish(h.Next(0, 1))
	h.Call("p0", apitest.Attic(1))
	var later atomic.Bool
	now := h.Now
	h.Now = func() time.Time {
		if later.Load() {
			return now().Add(time.Hour)
		}
		return now()
	}
	h.Links = func() map[string]api.LinkState {
		up, silent := api.LinkState{Up: true}, api.LinkState{SilentFor: time.Hour}
		if later.Load() {
			return map[string]api.LinkState{"p0": up, "p1": up, "p2": silent}
		}
		return map[string]api.LinkState{"p0": {SilentFor: time.Second}, "p1": up, "p2": up}
	}
	b := open(t, h, apitest.CommanderToken)
	b.click("nav a", "Calls")
	b.sees("#view", "Calls cannot arrive from p0.")
	later.Store(true)
	b.sees("#view", "Calls cannot arrive from p2.", "1 h ")
}

func TestAFeedsTokenIsRefusedAsSuch(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	if err := h.Ledger.CreateToken(access.Holder{Name: "gis", Role: access.Feed}, access.Hash("feed-token"), access.Act{By: "ops"}); err != nil {
		t.Fatal(err)
	}
	open(t, h, "feed-token").sees("#sign-in", "refused that token", "feed")
}
