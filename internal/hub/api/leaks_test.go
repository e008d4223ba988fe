package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/access"
	"crest/internal/hub/api/apitest"
)

func TestNoTokenThatAsksAsAViewerSeesMoreThanOne(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.Attic(1))
	for role := access.Crew; role <= access.Admin; role++ {
		bearer := "Bearer " + h.newToken(fmt.Sprintf(`{"name": "Boat %d", "role": %q}`, role, role))
		if role == access.Crew {
			h.mustDecide(token, "S-p0-1", `"state": "acknowledged", "owner": "Boat 1"`)
		}
		for _, asked := range []string{"viewer", "Viewer", "feed"} {
			for _, path := range []string{"/v1/calls.csv", "/v1/calls.geojson", "/v1/calls", "/v1/scenes"} {
				w := h.do(http.MethodGet, path, "", "Authorization", bearer, "Crest-Role", asked)
				if strings.Contains(w.Body.String(), "4512") || role != access.Crew && asked != "feed" && path == "/v1/calls.csv" && w.Code != http.StatusOK {
					t.Errorf("a %s as a %s gets %d from %s: %s", role, asked, w.Code, path, w.Body)
				}
			}
		}
	}
}

func TestCallersDetailsGoToNoOtherMachineInClear(t *testing.T) {
	h := newHub(t)
	for address, want := range map[string]int{
		"http://dispatch.example": 400, "HTTP://10.0.0.7:8080": 400, "http://127.0.0.1.example": 400, "http://localhost@dispatch.example": 400,
		"https://dispatch.example": 201, "http://127.0.0.1:8080": 201, "http://[::1]": 201, "http://localhost": 201,
	} {
		if w := h.do(http.MethodPost, "/v1/webhooks", fmt.Sprintf(`{"url": %q, "role": "exact-feed"}`, address)); w.Code != want {
			t.Errorf("%s gave %d %s", address, w.Code, w.Body)
		}
	}
	if w := h.do(http.MethodPost, "/v1/webhooks", `{"url": "http://wall.example"}`); w.Code != http.StatusCreated || strings.Contains(h.get("/v1/status"), "in-clear") {
		t.Errorf("a redacted one gave %d %s", w.Code, w.Body)
	}
	earlier := access.Token{Holder: access.Holder{Name: "cad", Role: access.ExactFeed}, Hash: "cad", Webhook: &access.Webhook{URL: "http://cad.example"}}
	if err := h.ledger.AddWebhook(earlier); err != nil || !strings.Contains(h.get("/v1/status"), "webhook-in-clear") {
		t.Errorf("an earlier release's is no trouble: %v", err)
	}
}
