package api_test

import (
	"net/http"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
)

func TestASceneKeepsThePositionOfACallThatIsClosed(t *testing.T) {
	h, pinned := serveHub(t, apitest.New(t, 1)), apitest.AtElm(1, 12)
	pinned.At = h.ledger.FixedSites()("p0").Move(500, 0)
	unpinned := func(seq uint64, place string) call.Call {
		c := apitest.AtElm(seq, 12)
		c.At, c.PrecisionM, c.Text = geo.Point{}, 0, "We are trapped at "+place
		return c
	}
	h.Call("p0", pinned, unpinned(2, "12 Elm Street"), unpinned(3, "12 1/2 Elm Street"))
	placeOf := func(id string) calls.Place { return decode[calls.Place](t, h.get("/v1/scenes/"+id)) }
	before := placeOf("S-p0-2")
	h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"state": "closed"}`)
	if after := placeOf("S-p0-2"); before.Location == nil || after.Location == nil || *after.Location != *before.Location {
		t.Errorf("the scene is at %+v, and was at %+v", after, before)
	}
	if other := placeOf("S-p0-3"); other.Location != nil {
		t.Errorf("another house is at %+v", other)
	}
}
