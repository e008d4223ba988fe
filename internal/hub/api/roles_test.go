package api_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/gallery"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/ops/client"
)

func TestEachRouteRefusesLowerRoles(t *testing.T) {
	h := newHub(t)
	tokens := map[access.Role]string{}
	for role := access.Feed; role < access.Admin; role++ {
		tokens[role] = h.newToken(`{"name": "a ` + role.String() + `", "role": "` + role.String() + `"}`)
	}
	for route, least := range api.LeastRoles() {
		method, path, _ := strings.Cut(route, " ")
		if method != http.MethodGet && least == access.Viewer {
			t.Errorf("a viewer may %s", route)
		}
		wantRefusal(t, h.as("", method, path, ""), http.StatusUnauthorized, "token")
		for role := access.Feed; role < least; role++ {
			wantRefusal(t, h.as(tokens[role], method, path, ""), http.StatusForbidden, least.String())
		}
	}
}

func TestAViewerGetsTheSameRedactionEverywhere(t *testing.T) {
	const full, redacted = "Alone at 12 Example Lane, call 555-0100", "Alone at [no.] Example Lane, call [phone]"
	made := apitest.New(t, 2)
	h := serveHub(t, made)
	if _, _, err := h.ledger.Rule(rules.Ruling{By: "ops", Action: rules.AddPlace, Name: full, Lat: new(29.0), Lon: new(-90.0)}, "", lt.During(lt.Epoch)); err != nil {
		t.Fatal(err)
	}
	for after := range int64(2) {
		e := made.Next(after, 0)
		for i := range e.Ranking.Events {
			event := &e.Ranking.Events[i]
			event.Title, event.Place, event.Names = full, full, []string{full}
		}
		e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "G-1", Name: full}}
		e.Ranking.Changes = []ranking.Change{{Seq: uint64(after + 1), Type: ranking.Ruling, From: []string{"E-1"}, By: "ana@example.org", Note: full}}
		made.Publish(e)
	}
	made.PublishLate(-2, 26, full)
	for _, path := range strings.Fields(`rankings/latest rankings/latest.csv rankings/latest.csv?download rankings/latest.geojson rankings/latest.cap
		rankings/5997144 rankings/5997144.cap?revision=1 rankings/stream events/E-1 events/E-26 events late changes map`) {
		read := func(token string) string {
			if path == "rankings/stream" {
				return h.firstEvents(token).Body.String()
			}
			return h.getAs(token, "/v1/"+path)
		}
		// Each role reads after the other has filled the caches.
		before, seen, after := read(apitest.CommanderToken), read(apitest.ViewerToken), read(apitest.CommanderToken)
		if n := strings.Count(before, full); n == 0 || before != after || strings.Count(seen, redacted) != n {
			t.Errorf("%s: a commander sees it %d times, and a viewer's copy %d", path, n, strings.Count(seen, redacted))
		}
		for _, secret := range []string{"12 Example", "555-0100", apitest.Sample.Reporter, "ana@"} {
			if strings.Contains(seen, secret) {
				t.Errorf("%s shows a viewer %q", path, secret)
			}
		}
	}
}

func TestAViewerGetsNoFinePositionInAnyFormat(t *testing.T) {
	made := apitest.New(t, 0)
	h, e := serveHub(t, made), made.Next(0, 0)
	house := ranking.Location{Lat: 29.31789, Lon: -89.92678}
	for i := range e.Ranking.Events {
		e.Ranking.Events[i].Location, e.Ranking.Events[i].Title = &house, "People trapped at 29.318, -89.927"
	}
	e.Ranking.Events[0].Area = []ranking.Circle{{Location: house, RadiusM: 31}}
	e.Ranking.Unresolved = []ranking.Unresolved{{Guard: "G-29317", Location: &house}}
	made.Publish(e)
	fine := regexp.MustCompile(`29\.31[78]\d*\b|89\.92[67]\d*\b|29317`)
	for _, path := range strings.Fields("rankings/latest rankings/latest.csv rankings/latest.geojson rankings/latest.cap events/E-1 events") {
		seen := h.getAs(apitest.ViewerToken, "/v1/"+path)
		if !fine.MatchString(h.get("/v1/"+path)) || fine.MatchString(seen) || !strings.Contains(seen, "29.32") {
			t.Errorf("%s shows a viewer %q", path, fine.FindString(seen))
		}
	}
}

func TestARulingNamesTheHolderOfItsToken(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a", "b")
	if r := decode[rules.Ruling](t, h.as(apitest.CommanderToken, http.MethodPost, "/v1/rulings", merge).Body.String()); r.By != "sector-4" {
		t.Errorf("the ruling is by %q", r.By)
	}
}

func TestAHiddenPhotoIsNotServed(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a")
	h.publish(1, 0, "a")
	h.shelf.Add(1, "graphic")
	h.shelf.SetFull("graphic", gallery.Ready)
	listings := []string{"rankings/latest", "rankings/latest.geojson", "rankings/5997144", "events/E-1"}
	etag := h.do(http.MethodGet, "/v1/photos/graphic", "").Header().Get("ETag")
	for _, c := range []struct {
		action        string
		status, again int
	}{{"unhide", 200, 304}, {"hide", 404, 404}, {"unhide", 200, 304}} {
		if w := h.as(apitest.CommanderToken, http.MethodPost, "/v1/photos/graphic/"+c.action, "{}"); w.Code != http.StatusOK {
			t.Fatalf("%s: %d %s", c.action, w.Code, w.Body)
		}
		preview, full := h.do(http.MethodGet, "/v1/photos/graphic", ""), h.do(http.MethodGet, "/v1/photos/graphic/full", "")
		again := h.do(http.MethodGet, "/v1/photos/graphic", "", "If-None-Match", etag)
		if preview.Code != c.status || full.Code != c.status || again.Code != c.again || !strings.Contains(preview.Header().Get("Cache-Control"), "no-cache") {
			t.Errorf("after %s: %d, %d and %d, with %v", c.action, preview.Code, full.Code, again.Code, preview.Header())
		}
		for _, path := range listings {
			if listed := strings.Contains(h.getAs(apitest.ViewerToken, "/v1/"+path), "graphic"); listed != (c.action == "unhide") {
				t.Errorf("after %s, %s lists it: %t", c.action, path, listed)
			}
		}
	}
	if log := h.ledger.Hidings(); len(log) != 2 || log[0].By != "sector-4" {
		t.Errorf("the log is %+v", log)
	}
	wantRefusal(t, h.do(http.MethodPost, "/v1/photos/unknown/hide", "{}"), http.StatusNotFound, "no such photo")
	h.shelf.SetFull("graphic", gallery.Failed)
	wantRefusal(t, h.do(http.MethodGet, "/v1/photos/graphic/full", ""), http.StatusBadGateway, "no longer has it")
}

func TestAStreamEndsWithItsToken(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a")
	server := httptest.NewServer(h)
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := client.New(server.URL, apitest.ViewerToken).Watch(ctx, func(*ranking.Ranking) error {
		h.do(http.MethodDelete, "/v1/tokens/wall", "")
		return nil
	})
	if !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}
