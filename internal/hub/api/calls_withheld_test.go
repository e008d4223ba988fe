package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestARedactedReaderGetsNoWordsThatAreTakenBackOrMuted(t *testing.T) {
	for name, unmean := range map[string]func(h *hub){
		"taken back": func(h *hub) {
			withdrawal := h.later(2, call.TakenBack)
			withdrawal.Corrects, withdrawal.Text, withdrawal.Where = 1, "", call.Where{}
			h.Call("p0", withdrawal)
			for seq := range uint64(6) { // more than a list shows of a row's history
				more := h.later(3+seq, call.FollowUp)
				more.Text, more.Where = "thank you", call.Where{}
				h.Call("p0", more)
			}
		},
		"muted": func(h *hub) {
			if w := h.do(http.MethodPost, "/v1/rulings", `{"action": "mute", "reporter": "device-1", "by": "ops"}`); w.Code >= http.StatusMultipleChoices {
				t.Fatal(w.Body)
			}
		},
	} {
		h := newHub(t)
		h.publish(0, 0, "a")
		h.Call("p0", apitest.Attic(1))
		for _, isMeant := range []bool{true, false} {
			for _, path := range strings.Fields("calls calls/C-p0-1 calls.csv calls.geojson calls.kml calls.cot") {
				if got := h.getAs(apitest.ViewerToken, "/v1/"+path); strings.Contains(got, "attic") != isMeant || strings.Contains(got, "Elm Street") != isMeant {
					t.Errorf("%s (%t): %s gives %s", name, !isMeant, path, got)
				}
			}
			if isMeant {
				unmean(h)
			}
		}
		if got := h.get("/v1/calls"); !strings.Contains(got, "attic") {
			t.Errorf("%s: a commander gets %s", name, got)
		}
	}
}

func TestAMuteReachesAViewersCopyOfTheCalls(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a")
	h.Call("p0", apitest.Attic(1))
	since := func(token string) string {
		return fmt.Sprint("/v1/calls?since=", decode[struct{ Version uint64 }](t, h.getAs(token, "/v1/calls")).Version)
	}
	viewers, commanders := since(apitest.ViewerToken), since(token)
	h.do(http.MethodPost, "/v1/rulings", `{"action": "mute", "reporter": "device-1", "by": "ops"}`)
	wantRefusal(t, h.as(apitest.ViewerToken, http.MethodGet, viewers, ""), http.StatusGone, "whole list")
	h.get(commanders)
	h.getAs(apitest.ViewerToken, since(apitest.ViewerToken))
	if got := h.getAs(apitest.ViewerToken, "/v1/calls"); !strings.Contains(got, "from a muted sender") {
		t.Error("it does not say why the words are gone:", got)
	}
}
