package history

import "testing"

func TestAnIncidentThatDiffersOrLosesANoteIsCaught(t *testing.T) {
	r := sound()
	r.Handlings = []Handling{{"E-1", "boat 1"}}
	list := List{Path: "/v1/incidents/E-1", Body: `{"note": "boat 1"}`, Facts: epochs}
	r.Lists = []Reading[List]{{"h0", at(86), list}, {"h1", at(86), list}}
	if found := Judge(r).Violations; len(found) > 0 {
		t.Fatal(found)
	}
	r.Lists[1].Value.Body = `{"note": "boat 12"}`
	wantViolation(t, r, Fixed, "differs from what h0 gave")
	wantViolation(t, r, Ruled, "h1 lacks the confirmed note")
}
