package history

import (
	"slices"
	"strings"
	"testing"
)

// Alpha is resolved, and stays out of the last ranking although its reporters outweigh the others.
func TestOnlyTheSamePeopleExcuseAClosedEventsAbsence(t *testing.T) {
	// The last epoch's people also wrote in the given one. Only the fifth is in the window at the ruling.
	for wroteIn, excused := range map[string]bool{"4-": true, "0-": false, "none": false} {
		r := sound()
		for _, report := range r.Reports {
			if person, wrote := strings.CutPrefix(report.Reporter, wroteIn); wrote {
				report.Reporter = "7-" + person
			}
		}
		ruling := Ruling{Seq: 1, At: at(49.9), FromEpoch: firstEpoch + epochs - 1, Action: Resolve, Events: []string{"E-1"}}
		r.Rulings, r.Steps[epochs-1].Value.Rulings = []Ruling{ruling}, []Ruling{ruling}
		announce(r, Change{Type: "ruling", Ruling: 1})
		events := ranked(r, epochs-1).Events
		events[0] = events[1]
		events[0].Rank, events[1].ID, events[1].Location = 1, "E-3", &r.Scenes[2].Location
		violations := Judge(r).Violations
		if hidden := slices.ContainsFunc(violations, func(v Violation) bool { return v.Promise == Ruled }); hidden == excused {
			t.Errorf("having written in %q: %v", wroteIn, violations)
		}
	}
}

// The same holds of a ranking on demand, though the earlier reports have left its window.
func TestOnlyTheSamePeopleExcuseAClosedEventsAbsenceFromAnAnswer(t *testing.T) {
	for wroteIn, excused := range map[string]bool{"4-": true, "0-": false, "none": false} {
		r, a := withAnswer()
		for _, report := range r.Reports {
			if person, wrote := strings.CutPrefix(report.Reporter, wroteIn); wrote {
				report.Reporter = "7-" + person
			}
		}
		ruling := Ruling{Seq: 1, At: at(49.9), FromEpoch: firstEpoch + epochs - 1, Action: Resolve, Events: []string{"E-1"}}
		r.Rulings, r.Steps[epochs-1].Value.Rulings = []Ruling{ruling}, []Ruling{ruling}
		a.Asked = Query{Kind: "gas", K: 1}
		a.Query = a.Asked
		violations := Judge(r).Violations
		hides := func(v Violation) bool { return v.Promise == OnDemand && strings.Contains(v.Detail, "leaves out Alpha") }
		if slices.ContainsFunc(violations, hides) == excused {
			t.Errorf("having written in %q: %v", wroteIn, violations)
		}
	}
}

// Alpha is resolved in the sixth epoch, whose window begins with the fifth, and is missing from the last ranking.
func TestPeopleWhoHadJustLeftTheWindowAtARulingAreNew(t *testing.T) {
	for wroteIn, excused := range map[string]bool{"4-": true, "3-": false} {
		r := sound()
		for _, report := range r.Reports {
			if person, wrote := strings.CutPrefix(report.Reporter, wroteIn); wrote {
				report.Reporter = "7-" + person
			}
		}
		ruling := Ruling{Seq: 1, At: at(50.1), FromEpoch: firstEpoch + 5, Action: Resolve, Events: []string{"E-1"}}
		r.Rulings, r.Steps[epochs-1].Value.Rulings = []Ruling{ruling}, []Ruling{ruling}
		events := ranked(r, epochs-1).Events
		events[0] = events[1]
		events[0].Rank, events[1].ID, events[1].Location = 1, "E-3", &r.Scenes[2].Location
		violations := Judge(r).Violations
		if hidden := slices.ContainsFunc(violations, func(v Violation) bool { return strings.Contains(v.Detail, "leaves out Alpha") }); hidden == excused {
			t.Errorf("having written in %q: %v", wroteIn, violations)
		}
	}
}
