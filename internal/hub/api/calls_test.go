package api_test

import (
	"encoding/csv"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

func TestAViewerGetsCallsRedactedAndCoarse(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.Attic(1))
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-1", `{"state": "acknowledged", "note": "Mrs Duval"}`)
	for _, path := range []string{"/v1/calls", "/v1/calls/C-p0-1", "/v1/calls.csv", "/v1/calls.geojson"} {
		full, seen := h.getAs(apitest.CommanderToken, path), h.getAs(apitest.ViewerToken, path)
		for _, secret := range []string{"4512", "555-0156", "channel nine", "device-1", "29.22234", "89.81567", "Duval"} {
			if !strings.Contains(full, secret) || strings.Contains(seen, secret) || !strings.Contains(seen, "trapped in the attic") {
				t.Errorf("%s, %q: a commander gets %s and a viewer %s", path, secret, full, seen)
			}
		}
	}
}

func TestExportsHoldEveryCallPastOnePage(t *testing.T) {
	h := newHub(t)
	var batch []call.Call
	for seq := range uint64(1100) {
		batch = append(batch, apitest.Attic(seq+1))
	}
	h.Call("p0", batch...)
	rows, err := csv.NewReader(strings.NewReader(h.get("/v1/calls.csv"))).ReadAll()
	if err != nil || len(rows) != 1101 || !strings.HasPrefix(rows[1][4], "'=4 of us") {
		t.Errorf("the CSV has %d rows (%v)", len(rows), err)
	}
	if n := len(decode[struct{ Features []any }](t, h.get("/v1/calls.geojson")).Features); n != 1100 {
		t.Errorf("the GeoJSON has %d features", n)
	}
}

func TestCallsArePagedByAreaInEitherOrder(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	for seq := range uint64(9) {
		h.Call("p0", apitest.Attic(seq+1))
	}
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-4", `{"state": "acknowledged"}`)
	rules, _ := h.Ledger.NewestRules()
	lat, lon := rules.Site("p1").Degrees()
	h.Call("p1", call.Call{Seq: 20, Key: 20, Ticked: true})
	for query, want := range map[string]string{
		"order=oldest":                                  "[1 2 3 5 6 7 8 9 20 4]",
		"bbox=-89.816,29.23,-89.815,29.27":              "[5 3 2 4]",
		"bbox=-89.816,29.23,-89.815,29.27&order=oldest": "[2 3 5 4]",
		fmt.Sprintf("bbox=%f,%f,%f,%f", lon-1e-4, lat-1e-4, lon+1e-4, lat+1e-4): "[20]",
	} {
		var seqs []uint64
		for first, after := true, ""; first || after != ""; first = false {
			page := decode[struct {
				Calls []calls.Row
				Next  string
			}](t, h.get("/v1/calls?limit=2&"+query+"&after="+after))
			for _, row := range page.Calls {
				seqs = append(seqs, row.Seq)
			}
			after = page.Next
		}
		if fmt.Sprint(seqs) != want {
			t.Errorf("%s gave %v, want %s", query, seqs, want)
		}
	}
	wantRefusal(t, h.as(apitest.ViewerToken, http.MethodGet, "/v1/calls.csv?bbox=-90,29,-89,30", ""), http.StatusForbidden, "commander")
}

func TestADecisionIsAttributedAndMissesNobodyNew(t *testing.T) {
	h, again := newHub(t), apitest.Attic(2)
	post := func(body string) int {
		return h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-1", body).Code
	}
	again.At, again.Reporter = apitest.Attic(1).At, apitest.Attic(1).Reporter
	h.Call("p0", apitest.Attic(1), again)
	if stale, wrong, fresh := post(`{"state": "closed", "seen": 1}`), post(`{"state": "done"}`), post(`{"state": "closed", "seen": 2, "by": "another"}`); stale != 409 || wrong != 400 || fresh != 200 {
		t.Errorf("got %d, %d and %d", stale, wrong, fresh)
	}
	if row := decode[calls.Row](t, h.get("/v1/calls/C-p0-1")); row.State != call.Closed || row.Decision.By != "sector-4" || strings.Contains(h.get("/v1/calls"), row.ID) {
		t.Errorf("the row is %+v", row)
	}
	wantRefusal(t, h.do(http.MethodPost, "/v1/calls/C-p0-9", `{"state": "closed"}`), http.StatusNotFound, "no such call")
	for _, query := range []string{"/v1/calls?after=zz", "/v1/calls?state=new", "/v1/calls?limit=0", "/v1/calls?bbox=1,2", "/v1/calls?order=up"} {
		wantRefusal(t, h.do(http.MethodGet, query, ""), http.StatusBadRequest, "")
	}
}

func TestAHubThatLagsNeverDeniesACall(t *testing.T) {
	t.Parallel()
	h := newHub(t)
	post := func(hubState func() api.HubState) int {
		request, reply := httptest.NewRequest(http.MethodPost, "/v1/calls/C-p0-1", strings.NewReader(`{"state": "closed", "by": "ops"}`)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Content-Type", "application/json")
		api.New(api.Options{Ledger: h.ledger, Gallery: h.shelf, Tokens: h.Tokens, Calls: h.Calls, Now: time.Now, HubState: hubState}).ServeHTTP(reply, request)
		return reply.Code
	}
	lagging := api.HubState{Leader: "h1", FreshAt: time.Now()}
	if status := post(func() api.HubState { return lagging }); status != http.StatusServiceUnavailable {
		t.Errorf("a hub that hears no leader gave %d", status)
	}
	looks := 0
	if status := post(func() api.HubState {
		if looks++; looks == 4 {
			h.Call("p0", apitest.Attic(1))
			lagging.FreshAt = time.Now()
		}
		return lagging
	}); status != http.StatusOK {
		t.Errorf("a hub that caught up gave %d", status)
	}
}

func TestAFeedsTokenOpensOnlyTheFeedsUntilItIsRevoked(t *testing.T) {
	h := busyHub(t)
	secret := decode[struct{ Token string }](t, h.do(http.MethodPost, "/v1/tokens", `{"name": "gis", "role": "feed"}`).Body.String()).Token
	query := "?token=" + url.QueryEscape(secret)
	for route, least := range api.LeastRoles() {
		method, path, _ := strings.Cut(strings.NewReplacer("rankings/{name}", "rankings/latest.geojson", "{district}", "east").Replace(route), " ")
		w := h.as("", method, path+query, "")
		if (w.Code == http.StatusOK) != (least == access.Feed) || least > access.Feed && w.Code != http.StatusForbidden || strings.Contains(w.Body.String(), "channel nine") {
			t.Errorf("%s: %d %.200s", route, w.Code, w.Body)
		}
	}
	wantRefusal(t, h.as("", http.MethodGet, "/v1/rankings/latest"+query+"&kind=fire", ""), http.StatusForbidden, "")
	wantRefusal(t, h.as("", http.MethodGet, "/v1/calls.csv?token="+apitest.CommanderToken, ""), http.StatusForbidden, "only a feed's token")
	if strings.Contains(h.get("/v1/alerts.atom"), "token") {
		t.Error("the index gives away a token that is not a feed's")
	}

	var index struct {
		Link struct {
			Href string `xml:"href,attr"`
		} `xml:"entry>link"`
	}
	if err := xml.Unmarshal(h.as("", http.MethodGet, "/v1/alerts.atom"+query, "").Body.Bytes(), &index); err != nil {
		t.Fatal(err)
	}
	if alert := h.as("", http.MethodGet, "/v1/"+index.Link.Href, "").Body.String(); !strings.Contains(alert, "<category>Fire</category>") {
		t.Errorf("the index leads to %.300s", alert)
	}
	h.do(http.MethodDelete, "/v1/tokens/gis", "")
	wantRefusal(t, h.as("", http.MethodGet, "/v1/"+index.Link.Href, ""), http.StatusUnauthorized, "revoked")
}
