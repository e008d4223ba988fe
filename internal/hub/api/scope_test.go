package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/gallery"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// twoDistricts returns a hub where each of "ours" and "theirs" has an event, a photo, a call and a ruling, numbered 1 and 2.
// Everything of a district has its ID in it.
func twoDistricts(t *testing.T) *hub {
	const band = `{"type": "Feature", "id": %q, "geometry": {"type": "Polygon", "coordinates": [[[-91, %[2]d], [-89, %[2]d], [-89, %[3]d], [-91, %[3]d]]]}}`
	h := serveHub(t, apitest.New(t, 2))
	h.do(http.MethodPut, "/v1/rules/districts", fmt.Sprintf(`{"type": "FeatureCollection", "features": [%s, %s]}`, fmt.Sprintf(band, "ours", 29, 30), fmt.Sprintf(band, "theirs", 30, 31)))
	for _, after := range []int64{1, 2, -1} {
		e := lt.Next(h.ledger, lt.Epoch+after, "Fire at ours School", "Fire at theirs School")
		for i, id := range []string{"ours", "theirs"} {
			event, at := &e.Ranking.Events[i], geo.FromDegrees(29.5+float64(i), -90)
			event.District, e.State.Catalog.Events[i] = id, catalog.Event{ID: catalog.ID(i + 1), Kind: "fire", Called: id + " School", Shape: []catalog.Disc{{Centre: at}}}
			own := ranking.District{ID: id, Events: []ranking.Event{*event}}
			if after < 0 {
				own.Changes = []ranking.Change{{Seq: uint64(i + 1), Epoch: e.Ranking.Epoch, Type: ranking.Belated, To: []string{event.ID}, Note: id}}
			}
			e.Ranking.Changes, e.Ranking.Districts = append(e.Ranking.Changes, own.Changes...), append(e.Ranking.Districts, own)
		}
		h.Publish(e)
	}
	for i, id := range []string{"ours", "theirs"} {
		plea := apitest.Attic(uint64(i + 1))
		plea.Text, plea.At, plea.Place = "trapped in "+id, geo.FromDegrees(29.5+float64(i), -90), ""
		h.Call("p0", plea)
		h.shelf.Add(uint64(i+1), id)
		h.shelf.SetFull(id, gallery.Ready)
		if _, _, err := h.ledger.Rule(rules.Ruling{By: id, Action: rules.Rename, Events: []string{fmt.Sprint("E-", i+1)}, Name: "Fire at " + id + " School"}, "", h.Now()); err != nil {
			t.Fatal(err)
		}
	}
	return h
}

func (h *hub) newToken(holder string) string {
	h.t.Helper()
	w := h.do(http.MethodPost, "/v1/tokens", holder)
	if w.Code != http.StatusCreated {
		h.t.Fatal(w.Body)
	}
	return decode[struct{ Token string }](h.t, w.Body.String()).Token
}

// It asks every route, with every ID, so that it also covers routes that are added later.
func TestALimitedTokenReadsNothingOfAnotherDistrict(t *testing.T) {
	h := twoDistricts(t)
	for _, role := range []string{"feed", "viewer", "commander"} {
		whole := h.newToken(fmt.Sprintf(`{"name": "whole %s", "role": %[1]q}`, role))
		limited := h.newToken(fmt.Sprintf(`{"name": "limited %s", "role": %[1]q, "districts": ["ours"]}`, role))
		for route := range api.LeastRoles() {
			pattern, reads := strings.CutPrefix(route, "GET ")
			if !reads {
				continue
			}
			ask := func(token, path string) (int, string) {
				if pattern == "/v1/rankings/stream" {
					w := h.firstEventsOf(token, path)
					return w.Code, w.Body.String()
				}
				w := h.as(token, http.MethodGet, path, "")
				return w.Code, w.Body.String()
			}
			for n, district := range []string{"ours", "theirs"} {
				for _, path := range pathsOf(pattern, district, n+1) {
					wholeStatus, all := ask(whole, path) // which fills the caches
					status, seen := ask(limited, path)
					ofTheRegion := status == http.StatusForbidden && strings.Contains(seen, "about the whole region")
					switch namesTheirs := district == "theirs" && (strings.Contains(pattern, "{id}") || strings.Contains(path, "theirs")); {
					case wholeStatus != http.StatusOK && status != http.StatusOK, ofTheRegion:
					case namesTheirs && status != http.StatusForbidden, !namesTheirs && status != http.StatusOK:
						t.Errorf("%s, %s: %d %s", role, path, status, seen)
					case strings.Contains(seen, "theirs"), !namesTheirs && strings.Contains(all, "ours") && !strings.Contains(seen, "ours"):
						t.Errorf("%s, %s gives %s", role, path, seen)
					}
				}
			}
		}
	}
}

func pathsOf(pattern, district string, n int) (paths []string) {
	queries := []string{""}
	for _, name := range api.Parameters["GET "+pattern] {
		if query, ok := map[string]string{"district": "?district=" + district, "q": "?q=school", "since": "?since=0", "k": "?k=2", "event": "?event=E-2"}[name]; ok {
			queries = append(queries, query)
		}
	}
	for _, id := range []string{fmt.Sprint("E-", n), fmt.Sprint("C-p0-", n), district} {
		for _, ending := range api.Endings() {
			for _, query := range queries {
				path := strings.NewReplacer("{id}", id, "{district}", district, "{name}", "latest."+ending).Replace(pattern) + query
				if !strings.Contains(strings.Join(paths, " ")+" ", path+" ") {
					paths = append(paths, path)
				}
			}
		}
	}
	return paths
}

func TestALimitedTokenDecidesOnlyInItsDistricts(t *testing.T) {
	h := twoDistricts(t)
	limited := h.newToken(`{"name": "parish", "role": "commander", "districts": ["ours"]}`)
	both := decode[struct{ Undo int }](t, h.do(http.MethodPost, "/v1/calls", `{"owner": "Boat", "calls": [{"id": "C-p0-1", "seen": 1}, {"id": "C-p0-2", "seen": 1}]}`).Body.String())
	facts := h.ledger.Facts()
	for _, refused := range [][2]string{
		{"rulings", `{"action": "resolve", "events": ["E-2"]}`}, {"rulings", `{"action": "merge", "events": ["E-1", "E-2"]}`}, {"rulings", `{"action": "undo", "undoes": 2}`},
		{"rulings", `{"action": "mute", "reporter": "x"}`}, {"rulings", `{"action": "add-place", "name": "x", "lat": 29.5, "lon": -90}`}, {"rulings", `{"action": "undo"}`},
		{"incidents/E-2", `{"status": "closed"}`}, {"photos/theirs/hide", `{}`}, {"photos/theirs/full", `{}`}, {"calls/C-p0-2", `{"state": "closed"}`},
		{"calls/C-p0-1", `{"state": "closed", "sender": true}`}, {"calls/C-p0-1", fmt.Sprintf(`{"undo": %d}`, both.Undo)},
		{"calls", `{"state": "closed", "calls": [{"id": "C-p0-1", "seen": 2}, {"id": "C-p0-2", "seen": 2}]}`},
	} {
		wantRefusal(t, h.as(limited, http.MethodPost, "/v1/"+refused[0], refused[1]), http.StatusForbidden, "limited")
	}
	if h.ledger.Facts() != facts {
		t.Error("a refusal changed the ledger")
	}
	for _, allowed := range [][2]string{
		{"rulings", `{"action": "resolve", "events": ["E-1"]}`}, {"rulings", `{"action": "undo", "undoes": 3}`}, {"incidents/E-1", `{"owner": "Boat"}`}, {"photos/ours/hide", `{}`},
		{"calls/C-p0-1", `{"state": "closed"}`}, {"calls/C-p0-1", fmt.Sprintf(`{"undo": %d}`, both.Undo+1)}, {"calls", `{"note": "n", "calls": [{"id": "C-p0-1", "seen": 4}]}`},
	} {
		if w := h.as(limited, http.MethodPost, "/v1/"+allowed[0], allowed[1]); w.Code >= http.StatusBadRequest {
			t.Errorf("%v: %d %s", allowed, w.Code, w.Body)
		}
	}
	type status struct {
		Calls struct{ Open, Acknowledged, Closed int }
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if n := decode[status](t, h.getAs(limited, "/v1/status")).Calls; n.Open+n.Acknowledged == 1 && n.Closed == 0 {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("its calls are counted as %+v", n)
		}
	}
	for _, bad := range []string{`"admin", "districts": ["ours"]`, `"viewer", "districts": []`, `"viewer", "districts": ["nowhere"]`} {
		wantRefusal(t, h.do(http.MethodPost, "/v1/tokens", `{"name": "x", "role": `+bad+`}`), http.StatusBadRequest, "district")
	}
}

func TestAnObserverAndAnExactFeedReadExactPositionsAndChangeNothing(t *testing.T) {
	h := serveHub(t, apitest.New(t, 2))
	h.Publish(h.Next(0, 0))
	h.Call("p0", apitest.Attic(1))
	observer, feed := h.newToken(`{"name": "boat", "role": "observer"}`), h.newToken(`{"name": "gis", "role": "exact-feed"}`)
	for _, path := range []string{"/v1/rankings/latest.geojson", "/v1/calls.geojson"} {
		if exact := h.get(path); h.getAs(observer, path) != exact || h.getAs("", path+"?token="+feed) != exact || h.getAs(apitest.ViewerToken, path) == exact {
			t.Errorf("%s is not a commander's", path)
		}
	}
	for route := range api.LeastRoles() {
		if method, path, _ := strings.Cut(route, " "); method != http.MethodGet {
			wantRefusal(t, h.as(observer, method, path, "{}"), http.StatusForbidden, "role")
			wantRefusal(t, h.as(feed, method, path, "{}"), http.StatusForbidden, "role")
		}
	}
}

func TestADistrictsPartOfAProvisionalRankingIsProvisional(t *testing.T) {
	h := twoDistricts(t)
	e := lt.Partial(lt.Next(h.ledger, lt.Epoch+3, "Fire"), 1)
	e.Ranking.Provisional, e.Ranking.Districts = true, []ranking.District{{ID: "ours", Events: e.Ranking.Events}}
	h.Publish(e)
	for _, ending := range []string{"json", "csv", "geojson", "kml", "cot"} {
		if got := h.get("/v1/districts/ours/rankings/latest." + ending); !strings.Contains(got, "provisional") {
			t.Errorf("%s: %s", ending, got)
		}
	}
}

func TestADistrictComesWithItsOpenCallsAndItsBorder(t *testing.T) {
	h := twoDistricts(t)
	limited := h.newToken(`{"name": "limited", "role": "viewer", "districts": ["ours"]}`)
	var seen string
	for !strings.Contains(seen, "open_calls") {
		seen = h.as(limited, http.MethodGet, "/v1/districts?borders", "").Body.String()
	}
	if !strings.Contains(seen, `"open_calls":1,"border":[[[29`) || strings.Contains(seen, "theirs") {
		t.Errorf("it gets %s", seen)
	}
}

func TestAnEventThatOnlyTheRegionRankedIsMissingWithItsCloudlet(t *testing.T) {
	h := twoDistricts(t)
	e := lt.Next(h.ledger, lt.Epoch+3, "Fire at ours School", "Fire at theirs School")
	gone := e.Ranking.Events[1]
	e.State.Catalog.Events[1] = catalog.Event{ID: 2, Kind: "fire", Shape: []catalog.Disc{{Centre: geo.FromDegrees(30.5, -90)}}}
	e.Ranking.Events, e.Ranking.Districts = e.Ranking.Events[:1], []ranking.District{{ID: "ours"}, {ID: "theirs"}}
	e.Ranking.LastKnown = []ranking.LastKnown{{Event: gone, Missing: []string{"p1"}}}
	h.Publish(e)
	if seen := h.get("/v1/events/E-2"); !strings.Contains(seen, `"why_not":{"reason":"missing","cloudlets":["p1"]}`) {
		t.Errorf("it gives %s", seen)
	}
}

func TestANodeThatStillReadsItsCallsSaysSoAndGivesNoFile(t *testing.T) {
	made := apitest.New(t, 2)
	made.LoadingCalls = func() bool { return true }
	h := serveHub(t, made)
	if seen, file := h.get("/v1/calls?q=elm"), h.do(http.MethodGet, "/v1/calls.csv", ""); !strings.Contains(seen, `"partial":true`) || file.Code != http.StatusServiceUnavailable {
		t.Errorf("it gives %s, and the file a %d", seen, file.Code)
	}
}
