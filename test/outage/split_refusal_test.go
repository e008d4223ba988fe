package outage

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestASplitThatCannotDivideItsEventIsRefusedAtOnce(t *testing.T) {
	r := start(t, plan{window: "all"})
	annex := market
	annex.text += " on Tarpon Street"
	r.tellAtOnce(far, market, 20)
	r.tellAtOnce(far, annex, 8)
	r.tellAtOnce(near, depot, 10)
	whole := r.await("two whole events", func(p published) bool {
		return p.Complete && len(p.Events) == 2 && p.Events[0].Reporters == 28 && p.Events[1].Reporters == 10
	})
	var recorded int
	farOff := market.north(5000)
	for how, why := range map[string]string{
		`"name": "Juniper School"`: "none of the newest 28 reports",
		`"name": "Harbor Market"`:  "every report of",
		`"name": "?!"`:             "is no name of a place",
		fmt.Sprintf(`"lat": %f, "lon": %f`, farOff.lat, farOff.lon): "lies near that position",
	} {
		// If the cloudlet is slow to list its reports, the split is recorded and comes to nothing. Another commander then tries.
		r.until("a split by "+how+" is refused", func() bool {
			status, answer := r.request(http.MethodPost, "/v1/rulings", fmt.Sprintf(`{"by": "commander %d", "action": "split", "events": [%q], %s}`, recorded, whole.Events[0].ID, how))
			if status == http.StatusCreated {
				recorded++
			} else if status != http.StatusBadRequest || !strings.Contains(string(answer), why) {
				t.Fatalf("a split by %s gets %d %s", how, status, answer)
			}
			return status == http.StatusBadRequest
		})
	}
	if made := r.rulings(); len(made) != recorded {
		t.Fatalf("a refused split is among %v", made)
	}
	r.rule("split", whole.Events[0].ID, "--name", "Tarpon Street")
	r.await("the split", func(p published) bool { return len(p.Events) == 3 && p.Events[2].Reporters == 8 })

	// The ranking's few reports do not show what has been reported since.
	r.rule("split", whole.Events[1].ID, "--name", "Juniper School")
}
