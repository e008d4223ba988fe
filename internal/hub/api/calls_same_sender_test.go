package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"crest/internal/hub/api/apitest"
)

func TestSinceGivesARowWhoseSenderHasCalledElsewhere(t *testing.T) {
	type row struct {
		ID         string
		SameSender []string `json:"same_sender"`
	}
	type page struct {
		Calls   []row
		Version uint64
	}
	h := newHub(t)
	list := func(query string) page {
		return decode[page](t, h.do(http.MethodGet, "/v1/calls"+query, "").Body.String())
	}
	isLinked := func(r row) bool { return r.ID == "C-p0-1" && len(r.SameSender) > 0 }

	first, second := apitest.Attic(1), apitest.Attic(40)
	second.Reporter, second.Text, second.Place = first.Reporter, "We are trapped at 40 Cypress Lane", "40 Cypress Lane"
	h.Call("p0", first)
	before := list("").Version
	h.Call("p1", second)
	if now := list(""); !slices.ContainsFunc(now.Calls, isLinked) {
		t.Fatalf("the first row leads to no other: %+v", now)
	}

	if !slices.ContainsFunc(list(fmt.Sprint("?since=", before)).Calls, isLinked) {
		t.Error("a copy never gets the first row's new same_sender")
	}
}
