package calls

import (
	"slices"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// Staff close a call at a node that is cut off. The hubs then get from its cloudlet all of it, a count of it, or nothing.
func TestADecisionThatWasMadeApartIsInARowWhateverComesOfItsCall(t *testing.T) {
	withOrigin := func(c *call.Call) {
		c.Origin = report.OriginID{Producer: "p1", Boot: 1, Counter: c.Seq}
		c.Key = call.KeyOf(c.Origin)
	}
	onlooker := func(c *call.Call) { withOrigin(c); c.Event, c.Crowd = 7, true }
	flooding := func(c *call.Call) { withOrigin(c); c.Flood = true }
	for name, c := range map[string]struct {
		calls        func(d *desk) (closed call.Call, home []call.Call)
		open, closed int
		hasEvent     bool
	}{
		"its disk is lost": {closed: 1, calls: func(d *desk) (call.Call, []call.Call) { return d.from("ana", 0, onlooker), nil }},
		"a later word's disk is lost": {closed: 1, calls: func(d *desk) (call.Call, []call.Call) {
			return d.from("ana", 0, func(c *call.Call) { withOrigin(c); c.Says = call.FollowUp }), nil
		}},
		"it comes": {closed: 1, hasEvent: true, calls: func(d *desk) (call.Call, []call.Call) {
			plea := d.from("ana", 0, onlooker)
			return plea, []call.Call{plea}
		}},
		"a crowd's count": {open: 1, hasEvent: true, calls: func(d *desk) (call.Call, []call.Call) {
			counter, witness := d.from("ana", 0, onlooker), d.from("", 0, onlooker)
			counter.More, counter.Others, counter.Nameless = 1, 1, []report.OriginID{witness.Origin}
			return witness, []call.Call{counter}
		}},
		"a flood's count": {open: 1, calls: func(d *desk) (call.Call, []call.Call) {
			repeat, counter := d.from("ana", 0, flooding), d.from("ana", 0, flooding)
			counter.More, counter.Text = 1, repeat.Text
			return repeat, []call.Call{counter}
		}},
	} {
		for _, decisionFirst := range []bool{true, false} {
			centre, shelter := openDesk(t, t.TempDir(), t.TempDir()), openDesk(t, t.TempDir(), t.TempDir())
			closed, home := c.calls(centre)
			shelter.Site = "p1"
			shelter.deliver(closed)
			outcome := check(shelter.Rule(t.Context(), call.Decision{ID: shelter.rows()[0].ID, State: call.Closed, By: "staff", Note: "all out"}, noon))
			if !decisionFirst {
				centre.deliver(home...)
			}
			must(centre.Adopt(t.Context(), []call.Decision{*check(shelter.book.CallEntry(outcome.Undo)).Decision}))
			centre.deliver(home...)
			decided := slices.DeleteFunc(centre.rows(), func(row Row) bool { return len(row.Decisions) == 0 })
			counts, _ := centre.Counts()
			if len(decided) != 1 || decided[0].Text != closed.Text || decided[0].Decisions[0].Note != "all out" || (decided[0].Event != nil) != c.hasEvent {
				t.Errorf("%s, with the decision first: %v: it is in %+v", name, decisionFirst, decided)
			} else if counts.Open != c.open || counts.Closed != c.closed {
				t.Errorf("%s, with the decision first: %v: the rows are %+v", name, decisionFirst, counts)
			}
			centre.stop()
			shelter.stop()
		}
	}
}
