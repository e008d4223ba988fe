package api_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// districtRoutes are all that a token for some districts may use, with a body for each that needs one.
var districtRoutes = map[string]string{
	"GET /v1/epochs": "", "GET /v1/map": "", "GET /v1/basemap": "", "GET /v1/silences": "", "GET /v1/openapi.yaml": "", "GET /v1/status": "",
	"GET /v1/districts": "", "GET /v1/districts/{district}/rankings/{name}": "", "GET /v1/rankings/stream": "", "GET /v1/alerts.atom": "",
	"GET /v1/events": "", "GET /v1/events/{id}": "", "GET /v1/events/{id}/history": "", "GET /v1/events/{id}/reports": "",
	"GET /v1/search": "", "GET /v1/late": "", "GET /v1/turnover": "", "GET /v1/changes": "", "GET /v1/timeline.csv": "",
	"GET /v1/rulings": "", "POST /v1/rulings": `{"action": "resolve", "events": ["E-{n}"]}`,
	"GET /v1/incidents": "", "GET /v1/incidents/{id}": "", "POST /v1/incidents": `{"text": "Levee seeps"}`, "POST /v1/incidents/{id}": `{"note": "a"}`,
	"GET /v1/calls": "", "GET /v1/calls.csv": "", "GET /v1/calls.geojson": "", "GET /v1/calls.kml": "", "GET /v1/calls.cot": "",
	"GET /v1/calls/{id}": "", "GET /v1/calls/{id}/photos": "", "POST /v1/calls/{id}": `{"note": "a"}`,
	"POST /v1/calls": `{"note": "a", "calls": [{"id": "C-p0-{n}", "seen": 1}]}`,
	"GET /v1/scenes": "", "GET /v1/scenes/{id}": "", "POST /v1/scenes/{id}": `{"note": "a", "calls": [{"id": "C-p0-{n}", "seen": 1}]}`,
	"GET /v1/incidents.geojson": "", "GET /v1/fleet.geojson": "",
	"GET /v1/notices": "", "POST /v1/notices": `{"text": "a", "district": "{district}"}`,
	"GET /v1/photos/{id}": "", "GET /v1/photos/{id}/full": "", "POST /v1/photos/{id}/full": "", "POST /v1/photos/{id}/hide": "{}", "POST /v1/photos/{id}/unhide": "{}",
}

func TestEveryRoleWithAndWithoutDistrictsOnEveryRoute(t *testing.T) {
	h := twoDistricts(t)
	busy := busyHub(t)
	h.Hubs, h.Cloudlets, h.Upgrades, h.Bundles = busy.Hubs, busy.Cloudlets, busy.Upgrades, busy.Bundles
	h.Handler = api.New(h.Options)
	for role := access.Feed; role <= access.Admin; role++ {
		for _, limit := range []string{"", `, "districts": ["ours"]`} {
			if role == access.Admin && limit != "" {
				continue
			}
			token := h.newToken(fmt.Sprintf(`{"name": "%s %d", "role": %[1]q%[3]s}`, role, len(limit), limit))
			for route, least := range api.LeastRoles() {
				for n, district := range []string{"ours", "theirs"} {
					body, isForDistricts := districtRoutes[route]
					fill := strings.NewReplacer("scenes/{id}", fmt.Sprint("scenes/S-p0-", n+1), "calls/{id}", fmt.Sprint("calls/C-p0-", n+1), "photos/{id}", "photos/"+district, "cloudlets/{id}", "cloudlets/p0",
						"{id}", fmt.Sprint("E-", n+1), "{n}", fmt.Sprint(n+1), "{district}", district, "{name}", "latest").Replace
					namesTheirs := district == "theirs" && fill(route+body) != route+body
					isRefused := role < least || limit != "" && (!isForDistricts || namesTheirs)

					method, path, _ := strings.Cut(fill(route), " ")
					facts, ask := h.ledger.Facts(), func() *httptest.ResponseRecorder { return h.as(token, method, path, fill(body)) }
					if path == "/v1/rankings/stream" {
						ask = func() *httptest.ResponseRecorder { return h.firstEventsOf(token, path) }
					}
					if w := ask(); isRefused != (w.Code == http.StatusForbidden) || isRefused && h.ledger.Facts() != facts {
						t.Errorf("%s%s, %s %s: %d %.200s", role, limit, method, path, w.Code, w.Body)
					} else if limit != "" && strings.Contains(w.Body.String(), "theirs") {
						t.Errorf("%s%s, %s %s gives %s", role, limit, method, path, w.Body)
					}
				}
			}
		}
	}
}

// lateBody calls first before it gives anything.
type lateBody struct {
	io.Reader
	first func()
}

func (b lateBody) Read(p []byte) (int, error) {
	b.first()
	return b.Reader.Read(p)
}

// changesNothing sends each change twice: by refused, and then with a sound token, so that the next finds what it needs.
func (h *hub) changesNothing(t *testing.T, refused func(method, path, body string) *httptest.ResponseRecorder, isChecked func(commits bool) bool) {
	for _, c := range exchanges() {
		method, path, _ := strings.Cut(c.request, " ")
		if method == http.MethodGet {
			continue
		}
		facts := h.ledger.Facts()
		w := refused(method, path, c.body)
		changed := h.ledger.Facts() != facts
		h.do(method, path, c.body)
		if w != nil && (changed || isChecked(h.ledger.Facts() != facts) && w.Code != http.StatusUnauthorized) {
			t.Errorf("%s: %d %s", c.request, w.Code, w.Body)
		}
	}
}

// lagging is the register of a hub that has yet to hear of a revocation, or has just heard of it.
type lagging map[string]access.Token

func (l lagging) Token(hash string) (access.Token, bool) {
	t, known := l[hash]
	return t, known
}

func hubWithLaptop(t *testing.T) (*hub, lagging, access.Token) {
	h, laptop := busyHub(t), access.Token{Holder: access.Holder{Name: "laptop", Role: access.Admin}, Hash: access.Hash("stolen")}
	known := lagging{laptop.Hash: laptop}
	h.Tokens = access.NewKeyring(token, known)
	h.Upgrades.Store = func(program io.Reader) (stored sealed.File, err error) {
		_, err = io.Copy(io.Discard, program)
		return stored, err
	}
	h.Handler = api.New(h.Options)
	return h, known, laptop
}

func TestABodyThatComesAfterItsTokensRevocationChangesNothing(t *testing.T) {
	h, known, laptop := hubWithLaptop(t)
	h.changesNothing(t, func(method, path, body string) *httptest.ResponseRecorder {
		if known[laptop.Hash] = laptop; body == "" {
			return nil
		}
		r, w := httptest.NewRequest(method, path, lateBody{strings.NewReader(body), func() { clear(known) }}), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer stolen")
		h.ServeHTTP(w, r)
		return w
	}, func(bool) bool { return true })
}

func TestAHubThatHasNotHeardOfARevocationCommitsNothingForItsToken(t *testing.T) {
	h, _, laptop := hubWithLaptop(t)
	if _, err := h.ledger.RevokeToken(laptop, h.Tokens.Settings(), access.Act{By: "ops"}); err != nil {
		t.Fatal(err)
	}
	h.changesNothing(t, func(method, path, body string) *httptest.ResponseRecorder {
		return h.as("stolen", method, path, body)
	}, func(commits bool) bool { return commits })
}

func TestALimitedTokenGivesNoEventAnAlias(t *testing.T) {
	const alias = `{"action": "add-alias", "events": ["E-1"], "aliases": ["Corvina School"]}`
	h := twoDistricts(t)
	limited := h.newToken(`{"name": "parish", "role": "commander", "districts": ["ours"]}`)
	wantRefusal(t, h.as(limited, http.MethodPost, "/v1/rulings", alias), http.StatusForbidden, "limited")
	h.do(http.MethodPost, "/v1/rulings", alias)
	wantRefusal(t, h.as(limited, http.MethodPost, "/v1/rulings", `{"action": "undo", "undoes": 3}`), http.StatusForbidden, "limited")
}

func TestARowQuotesNothingOfAnotherDistrictsRow(t *testing.T) {
	h := twoDistricts(t)
	shop := apitest.Attic(1)
	shop.Seq, shop.Key, shop.Says, shop.Received = 3, 3, call.FollowUp, shop.Received.Add(time.Minute)
	shop.Text, shop.Contact, shop.Where = "theirs shop is flooded", "theirs phone", call.Where{At: geo.FromDegrees(30.6, -90), PrecisionM: 20}
	shop.Plight.People = 17
	own := h.later(4, call.FollowUp)
	own.Where, own.Received, own.Plight.People = call.Where{}, shop.Received.Add(-time.Second), 5
	h.Call("p0", own, shop)
	ours, theirs := h.newToken(`{"name": "a", "role": "commander", "districts": ["ours"]}`), h.newToken(`{"name": "b", "role": "commander", "districts": ["theirs"]}`)
	if !strings.Contains(h.get("/v1/calls/C-p0-1"), shop.Text) || !strings.Contains(h.getAs(theirs, "/v1/calls"), shop.Text) {
		t.Fatal("the message is not in both rows")
	}
	if row := decode[struct{ People, Urgency int }](t, h.getAs(ours, "/v1/calls/C-p0-1")); row.People != 5 || row.Urgency <= plight.ForWait(h.Now().Sub(lt.During(lt.Epoch))) {
		t.Errorf("its row has %+v", row)
	}
	for words, want := range map[string]bool{"shop": false, "trapped": true} {
		if list := h.getAs(ours, "/v1/calls?q="+words); strings.Contains(list, `"id":"C-p0-1"`) != want {
			t.Errorf("a search for %s gives %s", words, list)
		}
	}
	for _, path := range strings.Fields("calls calls/C-p0-1 calls.csv calls.geojson calls.kml calls.cot timeline.csv calls/C-p0-1/photos?after=4") {
		if seen := h.getAs(ours, "/v1/"+path); strings.Contains(seen, "theirs") || strings.Contains(seen, `"seq":3`) {
			t.Errorf("%s gives %.2000s", path, seen)
		}
	}
}

func TestAReportAcrossABorderStaysInItsAuthorsDistrict(t *testing.T) {
	h := twoDistricts(t)
	limited := h.newToken(`{"name": "boat", "role": "responder", "districts": ["ours"]}`)
	id := decode[struct{ ID string }](t, h.as(limited, http.MethodPost, "/v1/incidents", `{"text": "Levee seeps", "location": {"lat": 30.5, "lon": -90}}`).Body.String()).ID
	if strings.Contains(h.get("/v1/incidents?district=theirs"), id) || !strings.Contains(h.getAs(limited, "/v1/incidents/"+id), "Levee") {
		t.Error("it is pinned in the other district")
	}
}

func TestAnEventWithoutAPositionKeepsItsHomeAndShowsItsRankThere(t *testing.T) {
	h := twoDistricts(t)
	limited := h.newToken(`{"name": "parish", "role": "commander", "districts": ["ours"]}`)
	for after, want := range []string{`"rank":1,"rank_in":"ours"`, `"district":"ours"`} {
		e := lt.Next(h.ledger, lt.Epoch+3+int64(after), "Fire at ours School")
		e.State.Catalog.Events[0], e.Ranking.Events[0].District = catalog.Event{ID: 1, Kind: "fire", Called: "ours School"}, "ours"
		e.Ranking.Districts, e.Ranking.Events = []ranking.District{{ID: "ours", Events: e.Ranking.Events[after:]}}, nil
		h.Publish(e)
		for path, want := range map[string]string{"search?q=school": want, "events/E-1": `"district":"ours"`, "rulings": "rename"} {
			if seen := h.getAs(limited, "/v1/"+path); !strings.Contains(seen, want) {
				t.Errorf("%s gives %s", path, seen)
			}
		}
	}
}
