package board_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

func TestABoardThatLosesItsHubLooksStale(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	var frozen sync.RWMutex
	now := h.Now
	h.Now = func() time.Time {
		frozen.RLock()
		defer frozen.RUnlock()
		return now()
	}
	server := serve(t, api.New(h.Options))
	b := openAt(t, server.URL, apitest.ViewerToken)
	b.sees("header", "Partial")

	func() {
		frozen.Lock()
		defer frozen.Unlock()
		start := time.Now()
		b.sees("#alarm", "STALE: no contact")
		t.Logf("stale %v after the hub froze", time.Since(start))
	}()
	b.until("$('#alarm').hidden")

	start := time.Now()
	kill(server)
	b.sees("#alarm", "STALE: no contact")
	t.Logf("stale %v after the hub died", time.Since(start))
	b.sees(".event", "Pelican Bridge")
	b.screenshot("stale.png")
}

func TestABoardFindsAnotherHubOverTLS(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.HubURLs = map[string]string{}
	servers := map[string]*httptest.Server{}
	for _, id := range []string{"h0", "h1", "h2"} {
		servers[id] = httptest.NewUnstartedServer(http.NotFoundHandler())
		h.HubURLs[id] = "https://" + servers[id].Listener.Addr().String()
	}
	var cutOff atomic.Bool
	for id, server := range servers {
		options := h.Options
		options.Hub, options.HubState = id, func() api.HubState {
			if id == "h1" && cutOff.Load() {
				return api.HubState{}
			}
			return api.HubState{Leader: "h2", FreshAt: time.Now()}
		}
		server.Config.Handler = api.New(options)
		startTLS(t, server)
	}
	b := openAt(t, servers["h0"].URL, apitest.CommanderToken)
	b.until("$('#source').innerText.includes('hub h0')")
	start := time.Now()
	kill(servers["h0"])
	b.until("$('#source').innerText.includes('hub h1') && $('#alarm').hidden")
	t.Logf("on another hub after %v", time.Since(start))

	cutOff.Store(true)
	b.until("$('#source').innerText.includes('hub h2') && $('#alarm').hidden")
	h.Shelf.Add(1, "abc")
	h.Publish(h.Next(1, 0))
	b.sees("header", "Complete")
	b.click(".photo", "")
	b.click("#viewer button", "Hide")
	b.sees("#toast", "hidden from everyone")
}

func TestARevokedTokenClearsTheBoard(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.ViewerToken)
	b.sees(".event", "Pelican Bridge")
	token, _ := h.Ledger.Token(access.Hash(apitest.ViewerToken))
	if _, err := h.Ledger.RevokeToken(token, h.Tokens.Settings(), access.Act{By: "ops"}); err != nil {
		t.Fatal(err)
	}
	b.sees("#sign-in", "refused that token")
	b.until("!$('.event')")
	b.do(chromedp.SendKeys(chromedp.CSS("#token"), apitest.CommanderToken+"\r"))
	b.sees(".event", "Pelican Bridge")
}

func startTLS(t testing.TB, server *httptest.Server) {
	chain, key, err := signer.Issue("127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	server.TLS, server.EnableHTTP2 = &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(chain, key))}}, true
	server.StartTLS()
	t.Cleanup(func() { kill(server) })
}
