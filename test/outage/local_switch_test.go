package outage

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/hub/calls"
)

func TestASiteKnowsWhoHasItsCarriedCalls(t *testing.T) {
	r := start(t, plan{})
	shelter, id := r.deskAt(far), r.call(household(0, attic))
	r.wantText("/v1/calls/"+id, attic)
	r.request(http.MethodPost, "/v1/calls/"+id, `{"state": "acknowledged", "owner": "Boat 3", "by": "Sector 4"}`)
	r.crest("operation", "start", "second", "--carry")
	r.awaitFollowing()
	r.until("the cloudlet has heard of the boat", func() bool {
		heard, _ := os.ReadFile(filepath.Join(shelter.node.Dir, "decisions.jsonl"))
		return strings.Contains(string(heard), "Boat 3")
	})
	cut(r, far)
	awaitAt(shelter, "/calls/"+id, "the boat", func(row calls.Row) bool { return row.Owner == "Boat 3" })
}
