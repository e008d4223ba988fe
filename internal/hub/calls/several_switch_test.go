package calls

import (
	"slices"
	"testing"

	"crest/internal/model/call"
)

// A decision that is repeated after a switch is read from the carried entry, which has only its key.
func TestARepeatOfACarriedDecisionCoversOnlyItsRows(t *testing.T) {
	db := check(openStore(t.TempDir()))
	defer db.Close()
	x := newDraftIndex(db)
	r := x.plead(1, 1, "ana", "#1 oak")
	d := &call.Decision{ID: r.ID, State: call.Acknowledged}
	d.Effect, _ = x.effectOf(d, r.number(), noon)
	d.Key = 7
	x.take(&call.Entry{Format: call.Format, Decision: d})
	next, _ := x.switched(db, Choice{})
	if covered, spared := next.coverage(&call.Decision{State: d.State, Effect: call.Effect{Key: d.Key}}, []call.Sight{{ID: r.ID}}); !slices.Equal(covered, []string{r.ID}) || len(spared) > 0 {
		t.Errorf("it covers %q, and spares %q", covered, spared)
	}
}
