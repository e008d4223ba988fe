package history

import (
	"slices"
	"testing"
)

func TestALostOrRepeatedCallIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		copies int
		notes  []string
		broken bool
	}{
		"sound": {1, []string{"closed 1"}, false}, "lost": {0, []string{"closed 1"}, true}, "twice": {2, []string{"closed 1"}, true}, "decision lost": {1, nil, true},
	} {
		r := sound()
		r.Reports[0].Call, r.Reports[0].ID, r.CallDecisions = true, "the call", []string{"closed 1"}
		r.CallLists = []Reading[CallList]{{"h0", at(90), CallList{Contacts: slices.Repeat([]string{"the call"}, c.copies), Notes: c.notes}}}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Called }) != c.broken {
			t.Errorf("%s: %v", name, found)
		}
	}
}
