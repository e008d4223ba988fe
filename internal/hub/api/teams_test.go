package api_test

import (
	"net/http"
	"strings"
	"testing"
)

func TestOneCallGetsNoSecondTeamWithoutAWarning(t *testing.T) {
	h := elmStreet(t)
	for _, step := range []struct {
		call, decision string
		status         int
	}{
		{"1", `{"owner": "Boat 2"}`, http.StatusOK},
		{"1", `{"owner": "Boat 3"}`, http.StatusOK}, // It takes the other's place.
		{"2", `{"owner": "Boat 5"}`, http.StatusConflict},
		{"2", `{"owner": "Boat 5", "despite": ["Boat 2"]}`, http.StatusConflict},
		{"3", `{"owner": "Boat 7"}`, http.StatusOK},
		{"2", `{"owner": "boat3"}`, http.StatusOK},
		{"2", `{"owner": ""}`, http.StatusOK},
		{"2", `{"owner": "Boat 5", "despite": ["Boat 3"]}`, http.StatusOK},
		{"2", `{"owner": "Boat 5", "ticket": "77"}`, http.StatusOK}, // It sends nobody new.
	} {
		w := h.do(http.MethodPost, "/v1/calls/C-p0-"+step.call, step.decision)
		if w.Code != step.status || w.Code == http.StatusConflict && !strings.Contains(w.Body.String(), `"teams":["Boat 3"]`) {
			t.Fatalf("%s on call %s gets %d %s", step.decision, step.call, w.Code, w.Body)
		}
	}
	if s := h.scene(token, "S-p0-1"); len(s.Teams) != 2 || !s.News {
		t.Errorf("the scene does not show both teams: %+v", s)
	}
}
