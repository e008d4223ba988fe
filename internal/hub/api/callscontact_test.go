package api_test

import (
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestAViewerGetsNoContactOfAnyMessage(t *testing.T) {
	h, first, later := newHub(t), apitest.Attic(1), apitest.Attic(1)
	later.Seq, later.Key, later.Says, later.Contact, later.Text = 2, 2, call.FollowUp, "Telegram duvalrios", "Not Ana on channel nine but Telegram duvalrios"
	h.Call("p0", first, later)
	for _, path := range []string{"/v1/calls", "/v1/calls/C-p0-1", "/v1/calls.csv", "/v1/calls.geojson"} {
		if seen := h.getAs(apitest.ViewerToken, path); strings.Contains(seen, "channel nine") || strings.Contains(seen, "duvalrios") || !strings.Contains(seen, "Not [contact] but") {
			t.Errorf("%s gives a viewer %s", path, seen)
		}
	}
}

func TestAContactThatIsNoneTakesNoWordOutOfAText(t *testing.T) {
	for _, contact := range []string{"no", "No", "none", "no tengo", "n/a"} {
		h, c := newHub(t), apitest.Attic(1)
		c.Text, c.Contact = "No respira, no tengo agua, none can walk", contact
		h.Call("p0", c)
		if seen := h.getAs(apitest.ViewerToken, "/v1/calls.csv"); !strings.Contains(seen, c.Text) {
			t.Errorf("with the contact %q a viewer gets %s", contact, seen)
		}
	}
}

func TestAViewerGetsNoPartOfAContactAsAPlace(t *testing.T) {
	h, c := newHub(t), apitest.Attic(1)
	c.Text, c.Contact, c.Place = "Trapped. Telegram duvalrios", "Telegram duvalrios", "duvalrios"
	h.Call("p0", c)
	if seen := h.getAs(apitest.ViewerToken, "/v1/calls.geojson"); strings.Contains(seen, "duvalrios") {
		t.Errorf("a viewer gets %s", seen)
	}
}
