package calls

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

func TestADecisionOnACallThatCameOnlyAsACountIsShownAndClosesNothing(t *testing.T) {
	for _, decisionFirst := range []bool{true, false} {
		centre, shelter := openDesk(t, t.TempDir(), t.TempDir()), openDesk(t, t.TempDir(), t.TempDir())
		defer centre.stop()
		defer shelter.stop()
		onlooker := func(c *call.Call) {
			c.Event, c.Crowd, c.Origin = 7, true, report.OriginID{Producer: "p1", Boot: 1, Counter: c.Seq}
			c.Key = call.KeyOf(c.Origin)
		}
		counter, witness := centre.from("ana", 0, onlooker), centre.from("", 0, onlooker)
		counter.More, counter.Others, counter.Nameless = 1, 1, []report.OriginID{witness.Origin}

		shelter.Site = "p1"
		shelter.deliver(witness)
		outcome := check(shelter.Rule(t.Context(), call.Decision{ID: shelter.rows()[0].ID, State: call.Closed, By: "staff", Note: "all out"}, noon))
		if !decisionFirst {
			centre.deliver(counter)
		}
		must(centre.Adopt(t.Context(), []call.Decision{*check(shelter.book.CallEntry(outcome.Undo)).Decision}))
		if decisionFirst {
			centre.deliver(counter)
		}
		if row := centre.rows()[0]; row.State != call.Open || len(row.History) != 2 || row.History[0].Decision.Note != "all out" {
			t.Errorf("with the decision first: %v, the centre has %+v", decisionFirst, row)
		}
	}
}

// The count is as a cloudlet sends it: a flood's has no origins.
func TestADecisionOnAFloodsRepeatThatCameOnlyAsACountIsShown(t *testing.T) {
	for _, decisionFirst := range []bool{true, false} {
		centre, shelter := openDesk(t, t.TempDir(), t.TempDir()), openDesk(t, t.TempDir(), t.TempDir())
		defer centre.stop()
		defer shelter.stop()
		flooding := func(c *call.Call) {
			c.Flood, c.Origin = true, report.OriginID{Producer: "p1", Boot: 1, Counter: c.Seq}
			c.Key = call.KeyOf(c.Origin)
		}
		count := func(house string) func(*call.Call) {
			return func(c *call.Call) { flooding(c); c.More, c.House, c.Place = 1, house, house }
		}
		earlier, repeat := centre.from("ana", 0, count("1 elm")), centre.from("ana", 0, flooding)
		counts := []call.Call{earlier, centre.from("bo", 0, count("2 elm")), centre.from("ana", 0, count("3 elm")), centre.from("ana", 0, count("4 elm"))}

		shelter.Site = "p1"
		shelter.deliver(repeat)
		outcome := check(shelter.Rule(t.Context(), call.Decision{ID: shelter.rows()[0].ID, State: call.Closed, By: "staff", Note: "all out"}, noon))
		if !decisionFirst {
			centre.deliver(counts...)
		}
		must(centre.Adopt(t.Context(), []call.Decision{*check(shelter.book.CallEntry(outcome.Undo)).Decision}))
		if decisionFirst {
			centre.deliver(counts...)
		}
		rows := centre.rows()
		for _, row := range rows {
			shown := slices.ContainsFunc(row.History, func(h Past) bool { return h.Decision != nil && h.Decision.Note == "all out" })
			if len(rows) != len(counts) || row.State != call.Open || shown != (row.Name == "3 elm") {
				t.Errorf("with the decision first: %v, the centre has %+v", decisionFirst, row)
			}
		}
	}
}
