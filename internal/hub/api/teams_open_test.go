package api_test

import (
	"fmt"
	"net/http"
	"testing"

	"crest/internal/base/knownbug"
)

func TestOneCallGetsNoSecondTeamWithoutAWarning(t *testing.T) {
	h := elmStreet(t)
	if w := h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"owner": "Boat 3"}`); w.Code != http.StatusOK {
		t.Fatal(w.Code, w.Body)
	}
	var wrong error
	if w := h.do(http.MethodPost, "/v1/calls/C-p0-2", `{"owner": "Boat 5"}`); w.Code != http.StatusConflict {
		wrong = fmt.Errorf("a second team for 12 Elm Street gets %d", w.Code)
		if s := h.scene(token, "S-p0-1"); len(s.Teams) != 2 || !s.News {
			t.Errorf("the scene does not show it: %+v", s)
		}
	}
	knownbug.Always(t, "one-call-takes-a-second-team", wrong)
}
