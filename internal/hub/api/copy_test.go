package api_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

// callsCopy is kept as docs/programmers.md says.
type callsCopy struct {
	query   string
	rows    map[string]string
	version uint64
}

func (c *callsCopy) update(h *hub) (wasGone bool) {
	path := "/v1/calls?state=open,acknowledged" + c.query
	if c.rows == nil {
		c.rows = map[string]string{}
	} else {
		path += fmt.Sprint("&since=", c.version)
	}
	for after, first := "", true; first || after != ""; first = false {
		w := h.do(http.MethodGet, path+"&after="+after, "")
		if w.Code == http.StatusGone {
			c.rows = nil
			c.update(h)
			return true
		} else if w.Code != http.StatusOK {
			h.t.Fatalf("%s: %d %s", path, w.Code, w.Body)
		}
		page := decode[struct {
			Calls []struct {
				ID, State string
				Location  ranking.Location
			}
			Gone    []string
			Next    string
			Version uint64
		}](h.t, w.Body.String())
		for _, row := range page.Calls {
			c.rows[row.ID] = fmt.Sprint(row)
		}
		for _, id := range page.Gone {
			delete(c.rows, id)
		}
		if after = page.Next; first {
			c.version = page.Version
		}
	}
	return false
}

// check compares the copy with one page from a server that has kept nothing.
func (c *callsCopy) check(h *hub, after string) {
	h.t.Helper()
	whole, fresh := callsCopy{query: c.query[len("&limit=2"):]}, *h
	fresh.Handler = api.New(h.Options)
	if whole.update(&fresh); !maps.Equal(c.rows, whole.rows) {
		h.t.Fatalf("after %s, the copy of %q is %v, want %v", after, c.query, c.rows, whole.rows)
	}
}

func TestACopyOfTheCallsStaysTrue(t *testing.T) {
	const band = `{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[-91, %[2]g], [-89, %[2]g], [-89, %[3]g], [-91, %[3]g]]]}}`
	for seed := range uint64(6) {
		h, dice := twoDistricts(t), rand.New(rand.NewPCG(seed, 0))
		copies, called := []*callsCopy{{query: "&limit=2"}, {query: "&limit=2&district=ours"}, {query: "&limit=2&order=oldest"}}, uint64(2)
		for step := range 30 {
			lat, deed := 29.1+1.8*dice.Float64(), []string{"call", "call", "decide", "decide", "places", "add-place", "borders", "site"}[dice.IntN(8)]
			switch state := fmt.Sprintf(`{"state": %q}`, []string{"open", "acknowledged", "closed"}[dice.IntN(3)]); deed {
			case "call":
				called++
				plea := apitest.Attic(called)
				plea.At, plea.Listed, plea.PrecisionM = geo.FromDegrees(lat, -90), []string{"", "Pier"}[dice.IntN(2)], 20*dice.Int32N(3)
				h.Call("p0", plea)
				h.do(http.MethodPost, fmt.Sprint("/v1/calls/C-p0-", called), state)
			case "decide":
				h.do(http.MethodPost, fmt.Sprint("/v1/calls/C-p0-", 1+dice.Uint64N(called)), state)
			case "places":
				h.do(http.MethodPut, "/v1/rules/places", fmt.Sprintf("name,lat,lon\nPier,%f,-90\n", lat))
			case "add-place":
				h.do(http.MethodPost, "/v1/rulings", fmt.Sprintf(`{"action": "add-place", "name": "Pier", "lat": %f, "lon": -90}`, lat))
			case "borders":
				h.do(http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`, fmt.Sprintf(band, "ours", 29.0, lat), fmt.Sprintf(band, "theirs", lat, 31.0)))
			case "site":
				h.do(http.MethodPost, "/v1/cloudlets/p0/settings", fmt.Sprintf(`{"lat": %f, "lon": -90}`, lat))
			}
			for _, c := range copies {
				if wasGone := c.update(h); wasGone && (deed == "call" || deed == "decide") {
					t.Fatalf("a %s gave a 410", deed)
				}
				anew := callsCopy{query: c.query}
				anew.update(h)
				anew.check(h, fmt.Sprint(deed, step))
				c.check(h, fmt.Sprint(deed, step))
			}
		}
	}
}

func TestAVersionOfAnotherHistoryGets410Once(t *testing.T) {
	committed, alone := newHub(t), apitest.New(t, 0)
	alone.Provisional = true
	committed.Call("p0", apitest.Attic(1), apitest.Attic(2), apitest.Attic(3))
	alone.Call("p0", apitest.Attic(1), apitest.Attic(4))
	c := callsCopy{query: "&limit=2"}
	c.update(committed)
	for i, h := range []*hub{serveHub(t, alone), serveHub(t, alone), committed, committed} {
		if isRestored := i == 3; isRestored {
			reached := h.ledger.Reach()
			reached.Facts += 5
			if err := h.ledger.Reincarnate(reached, h.Now()); err != nil {
				t.Fatal(err)
			}
		}
		if first, second := c.update(h), c.update(h); !first || second {
			t.Errorf("at node %d the 410s are %t and %t", i, first, second)
		}
		h.Call("p0", apitest.Attic(uint64(10+i)))
		c.update(h)
		c.check(h, "a call")
	}
}

func TestAReaderCannotMakeTheHubKeepAReplyForEachEdition(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a") // no page is kept before the first ranking
	pleas := make([]call.Call, 200)
	for i := range pleas {
		pleas[i] = apitest.Attic(uint64(i + 1))
	}
	h.Call("p0", pleas...)
	var editions []string
	for n := range 100 {
		editions = append(editions, h.do(http.MethodGet, fmt.Sprint("/v1/calls?since=0&limit=", n+1), "").Header().Get("Crest-Edition"))
	}
	heapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // pools let go only at the second
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	pageBytes, before := len(h.get("/v1/calls")), heapBytes()
	for _, edition := range editions {
		h.get("/v1/calls?have=" + edition)
	}
	if pages := (heapBytes() - before) / pageBytes; pages > 30 {
		t.Errorf("it keeps %d pages more", pages)
	}
	runtime.KeepAlive(h)
}

// Three hubs take the same entries, each at its own pace. One that refuses a page then catches up, and is asked again.
func TestACopyStaysTrueWhicheverHubServesEachPage(t *testing.T) {
	for seed := range uint64(4) {
		dice, committed := rand.New(rand.NewPCG(seed, 0)), []call.Call{}
		var hubs []*hub
		taken := map[*apitest.Hub]int{}
		catchUp := func(made *apitest.Hub) {
			for _, plea := range committed[taken[made]:] {
				made.Call("p0", plea)
			}
			taken[made] = len(committed)
		}
		for range 3 {
			hubs = append(hubs, newHub(t))
		}
		balanced := *hubs[0]
		balanced.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			h, answer := hubs[dice.IntN(len(hubs))], httptest.NewRecorder()
			if h.ServeHTTP(answer, r); answer.Code != http.StatusOK { // A lone hub has no leader to wait for.
				catchUp(h.Hub)
			}
			h.ServeHTTP(w, r)
		})
		c := callsCopy{query: "&limit=2"}
		for step := range 12 {
			for range 1 + dice.IntN(5) {
				committed = append(committed, apitest.Attic(uint64(len(committed)+1)))
			}
			if catchUp(hubs[dice.IntN(len(hubs))].Hub); step%3 == 0 {
				c.rows = nil
			}
			c.update(&balanced)
			if step%3 == 2 {
				for _, h := range hubs {
					catchUp(h.Hub)
				}
				c.update(&balanced)
				c.check(hubs[0], fmt.Sprint("step ", step))
			}
		}
	}
}
