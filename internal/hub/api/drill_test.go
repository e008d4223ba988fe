package api_test

import (
	"net/http"
	"strings"
	"testing"

	"crest/internal/model/rules"
)

func TestANewRulesFileDoesNotEndADrill(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a")
	if err := h.ledger.MarkDrill(h.Now()); err != nil {
		t.Fatal(err)
	}
	if w := h.do(http.MethodPut, "/v1/rules/file", string(rules.DefaultFile())); w.Code != http.StatusOK {
		t.Fatalf("%d %s", w.Code, w.Body)
	}
	if alert := h.get("/v1/rankings/latest.cap"); !strings.Contains(alert, "<status>Exercise</status>") {
		t.Errorf("the alert is %s", alert)
	}
}
