package board_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

// It finds the hub by a name, since a browser treats localhost as secure.
func TestTabsShareAStreamOverPlainHTTP(t *testing.T) {
	h := apitest.New(t, 3)
	first := h.Next(0, 0)
	first.Ranking.Events[0].Title = "Fire at 12 Elm Street"
	h.Publish(first)
	var streams atomic.Int32
	hub := api.New(h.Options)
	url := strings.Replace(serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/rankings/stream" {
			streams.Add(1)
			defer streams.Add(-1)
		}
		hub.ServeHTTP(w, r)
	})).URL, "127.0.0.1", "hub.test", 1)
	awaitStreams := func(want int32) {
		t.Helper()
		for deadline := time.Now().Add(patience); streams.Load() != want; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%d streams are open, want %d", streams.Load(), want)
			}
		}
	}

	tabs := []*tab{openAt(t, url, apitest.CommanderToken)}
	for range 6 {
		tabs = append(tabs, tabs[0].beside(url, apitest.CommanderToken))
	}
	last, wall := tabs[6], tabs[0].beside(url, apitest.ViewerToken)
	last.sees(".event", "12 Elm Street")
	wall.sees(".event", "[no.] Elm Street")
	last.until("!isSecureContext")
	awaitStreams(2)

	wall.click("nav button", "Sign out")
	tabs[0].do(chromedp.Navigate("about:blank"))
	awaitStreams(1)
	last.click("nav a", "Calls")
	h.Call("p0", apitest.Attic(1))
	last.sees(".call", "C-p0-1")
	for _, b := range tabs[1:] {
		b.sees("#calls-count", "1 open call")
	}
}

func TestABrowserWithoutSharedWorkersReadsItsOwnStream(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, apitest.ViewerToken)
	b.sees("header", "Partial")
	must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: "delete window.SharedWorker"}))
	b.do(chromedp.Reload())
	b.until("!window.SharedWorker && $('.event')")
	h.Publish(h.Next(1, 0))
	b.sees("header", "Complete")
}

// Blocked cookies also block a page's storage and its shared workers.
func TestABrowserThatBlocksCookiesShowsTheBoard(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	b := open(t, h, "wrong")
	b.sees("#refused", "refused")
	must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{
		Source: "for (const name of ['sessionStorage', 'SharedWorker']) Object.defineProperty(window, name, {get() { throw new DOMException('denied', 'SecurityError') }})",
	}))
	b.do(chromedp.Reload())
	b.until("$('#refused').hidden && $('#token').checkVisibility()")
	b.visit("#token=wrong")
	b.sees("#refused", "refused")
	b.visit("#token=" + apitest.CommanderToken)
	b.sees("header", "Partial")
}
