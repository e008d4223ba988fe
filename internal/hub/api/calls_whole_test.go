package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

func TestTheFileOfCallsHasEveryMessageAndNote(t *testing.T) {
	h := twoDistricts(t)
	said := []string{"the gate code is 4471", "use the back lane", "we have a dog", "the roof is red", "a sheet hangs out", "still here"}
	if reply := h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"by": "ops", "note": "bring a ladder"}`); reply.Code != http.StatusOK {
		t.Fatal(reply.Body)
	}
	for i, text := range said {
		word := h.later(uint64(3+i), call.FollowUp)
		word.Text = text
		h.Call("p0", word)
	}
	file := h.get("/v1/calls.csv")
	for _, text := range append(said, "bring a ladder") {
		if !strings.Contains(file, text) {
			t.Errorf("the file lacks %q", text)
		}
	}
	if file := h.getAs(apitest.ViewerToken, "/v1/calls.csv"); strings.Contains(file, "555-0156") || strings.Contains(file, "4512") {
		t.Errorf("a viewer reads %s", file)
	}
}

func TestASearchForATeamGivesNoOtherTeamsCall(t *testing.T) {
	h := twoDistricts(t)
	word := h.later(3, call.FollowUp)
	word.Text = "4 of us are in the attic"
	h.Call("p0", word)
	h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"by": "ops", "owner": "Boat 7"}`)
	for sought, want := range map[string]bool{"boat+7": true, "boat": true, "boat+4": false, "attic+4": true} {
		if found := strings.Contains(h.get("/v1/calls?q="+sought), `"id":"C-p0-1"`); found != want {
			t.Errorf("%s finds it: %t", sought, found)
		}
	}
}

func TestACallIsListedAsSoonAsItIsCommitted(t *testing.T) {
	h := newHub(t)
	for seq := range uint64(20) {
		delivery := call.Delivery{Producer: "p0", Batch: call.Batch{Calls: []call.Call{apitest.Attic(seq + 1)}}}
		if _, err := h.ledger.AddCalls(&call.Entry{Deliveries: []call.Delivery{delivery}}); err != nil {
			t.Fatal(err)
		}
		if seen := h.get("/v1/calls"); !strings.Contains(seen, fmt.Sprintf(`"C-p0-%d"`, seq+1)) {
			t.Fatalf("call %d is not in %s", seq+1, seen)
		}
	}
}

func TestASearchFindsACommandersNote(t *testing.T) {
	h := elmStreet(t)
	h.do(http.MethodPost, "/v1/calls/C-p0-3", `{"owner": "Boat 7", "note": "Boat 4 turned back. Wheelchair upstairs"}`)
	h.do(http.MethodPost, "/v1/calls/C-p0-3", `{"state": "closed"}`)
	for _, sought := range []string{"wheelchair", "upstairs+elm", "boat+4"} {
		if found := decode[struct{ Calls []struct{ ID string } }](t, h.get("/v1/calls?state=all&q="+sought)).Calls; len(found) != 1 || found[0].ID != "C-p0-3" {
			t.Errorf("%s finds %v", sought, found)
		}
	}
}
