package board_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
)

func TestASceneCanBeReadInTheDarkAndWithLargeText(t *testing.T) {
	t.Parallel()
	b := open(t, elmStreet(t), apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(360, 740))
	must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}}}))
	b.visit("#/scenes/S-p0-1")
	b.sees(".scene", "Close all")
	b.until("document.documentElement.style.fontSize = '24px'")
	b.until("innerWidth === 360 && [...document.querySelectorAll('.scene button')].every((n) => n.getBoundingClientRect().right <= innerWidth)")
	b.until(`((light) => (light(getComputedStyle($('.why')).color) + 0.05) / (light(getComputedStyle($('.scene')).backgroundColor) + 0.05) >= 4.5)(
		(color) => color.match(/\d+/g).slice(0, 3).reduce((sum, n, i) => sum + [0.2126, 0.7152, 0.0722][i] * (n / 255) ** 2.2, 0))`)
	b.screenshot("dark-large.png")
}

func TestADistrictsCommanderIsOfferedNoNameToAdd(t *testing.T) {
	t.Parallel()
	r := apitest.NewRegion(t, apitest.Districts)
	r.Advance(1)
	hub := api.New(r.Options)
	var own struct{ Token string }
	must(0, json.Unmarshal(asAdmin(t, hub, http.MethodPost, "/v1/tokens", `{"name": "parish", "role": "commander", "districts": ["d0"]}`), &own))
	b := openAt(t, serve(t, hub).URL, own.Token)
	b.click(".event h3 a", "")
	b.sees(".heading", "Rename")
	b.until("!$('.heading').innerText.includes('Add a name')")
}

func TestARowDoesNotRepeatItsHeadForAnAddressAsTyped(t *testing.T) {
	t.Parallel()
	h, plea := storm(t, 1), apitest.AtElm(1, 19)
	plea.Text = "We are trapped at 19 1/2 Elm Street"
	h.Call("p0", plea)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/calls")
	b.sees(".call .facts", "19 1/2 Elm Street")
	b.until("$('.call').innerText.split('We are trapped').length === 2")
}

// inTheStorm has a hub's replies name another operation.
type inTheStorm struct{ http.ResponseWriter }

func (w inTheStorm) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w inTheStorm) Write(data []byte) (int, error) {
	_, err := w.ResponseWriter.Write(bytes.ReplaceAll(data, []byte(`"operation":""`), []byte(`"operation":"storm"`)))
	return len(data), err
}

func TestANewOperationLeadsFromAnEventsPageToLive(t *testing.T) {
	t.Parallel()
	hub := api.New(storm(t, 1).Options)
	var hasBegun atomic.Bool
	server := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasBegun.Load() && r.URL.Path == "/v1/rankings/stream" {
			r.Header.Del("Accept-Encoding")
			w = inTheStorm{w}
		}
		hub.ServeHTTP(w, r)
	}))
	b := openAt(t, server.URL, apitest.CommanderToken)
	b.visit("#/event/E-1")
	b.sees(".heading", "E-1")
	hasBegun.Store(true)
	server.CloseClientConnections()
	b.sees("#operation", "storm")
	b.until("document.body.dataset.view === 'live'")
}
