package history

import (
	"slices"
	"testing"
)

func TestACallThatIsClosedUnseenOrDiffersBetweenHubsIsCaught(t *testing.T) {
	plea, word, closing := CallPast{Producer: "p1", Seq: 1}, CallPast{Producer: "p1", Seq: 2}, CallPast{State: "closed"}
	right := []CallPast{closing, word, plea}
	mixed := []CallPast{closing, {Seq: 2, Contact: "b"}, {Seq: 1, Contact: "a"}}
	for name, c := range map[string]struct {
		first, second []CallPast
		broken        bool
	}{
		"sound":          {right, right, false},
		"closed unseen":  {[]CallPast{word, closing, plea}, []CallPast{word, closing, plea}, true},
		"a word lacking": {right, []CallPast{closing, plea}, true},
		"two households": {mixed, mixed, true},
		"another order":  {right, []CallPast{closing, plea, word}, true},
	} {
		r := sound()
		for _, history := range [][]CallPast{c.first, c.second} {
			r.CallLists = append(r.CallLists, Reading[CallList]{"h0", at(90), CallList{Version: 3, States: map[string]string{"C-p1-1": "closed"}, Histories: map[string][]CallPast{"C-p1-1": history}}})
		}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Called }) != c.broken {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestAChangeThatAFollowerMissedIsCaught(t *testing.T) {
	for owner, broken := range map[string]bool{"team 1": false, "": true} {
		r := sound()
		views := map[string]map[string]CallStanding{WholeList: {"C-p1-1": {Owner: "team 1"}}, "by changes": {"C-p1-1": {Owner: owner}}}
		r.CallLists = append(r.CallLists, Reading[CallList]{"h0", at(90), CallList{Views: views}})
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Called }) != broken {
			t.Errorf("%q: %v", owner, found)
		}
	}
}
