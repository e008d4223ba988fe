package alarm

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func withID(id, corrects string, r report.Report) report.Report {
	r.ID, r.CorrectsID = id, corrects
	return r
}

// whereabouts gives each row's place, the precision of its position, and its contact.
func whereabouts(rows []calls.Row) string {
	var lines []string
	for _, row := range rows {
		lines = append(lines, fmt.Sprintf("%s|%d|%s%s", row.Name, row.PrecisionM, row.Contact, map[bool]string{true: " clear"}[row.AllClear]))
	}
	return strings.Join(lines, ", ")
}

func TestWhatFindsACallerIsOnARow(t *testing.T) {
	const elm, again, child = "We are trapped at 12 Elm Street", "Still trapped, please hurry", "Child trapped in a car at 44 Pecan Street"
	type reports = []report.Report
	for name, c := range map[string]struct {
		sent reports
		want string
	}{
		"the water, with a pin":     {reports{ticks("a", trapped, ""), pinned(says("a", "The water is still rising", "1"), 0, 10)}, "|0|, |10|1"},
		"the road, with a pin":      {reports{ticks("a", "My father is not breathing", ""), pinned(says("a", "The road is flooded so bring a boat", "1"), 0, 10)}, "|0|, |10|1"},
		"trouble at an address":     {reports{ticks("a", trapped, ""), says("a", "a tree is down across the road at 14 Elm Street", "1")}, "|0|, 14 Elm Street|0|1"},
		"a second plea":             {reports{ticks("a", trapped, ""), ticks("a", again, ""), pinned(says("a", "18 Cypress Lane", "1"), 0, 10)}, "|0|, 18 Cypress Lane|10|1"},
		"a second plea that drifts": {reports{pinned(ticks("a", trapped, ""), 0, 10), pinned(ticks("a", again, ""), 17, 10), says("a", "18 Cypress Lane", "1")}, "|10|, |10|, 18 Cypress Lane|35|1"},
		"a landmark":                {reports{ticks("a", elm, ""), pinned(says("a", "It is the blue house behind Grace Baptist Church", "1"), 0, 10)}, "12 Elm Street|0|, Grace Baptist Church|10|1"},
		"one number, typed twice":   {reports{ticks("a", trapped, "504-555-0121"), pinned(says("a", "77 Magnolia Street", "+1 5045550121"), 0, 10)}, "77 Magnolia Street|10|504-555-0121"},
		"a fix after a tower's":     {reports{pinned(ticks("a", trapped, ""), 0, 1500), pinned(says("a", "here is my location", ""), 1700, 10)}, "|10|"},
		"a fix far from a tower's":  {reports{pinned(ticks("a", trapped, ""), 0, 1500), pinned(says("a", "here is my location", ""), 20_000, 10)}, "|1500|, |10|"},
		"another number, twice":     {reports{ticks("a", trapped, "1"), says("a", "use this number", "2"), says("a", "hello?", "2")}, "|0|1, |0|2"},
		"an address in doubt, corrected": {
			reports{ticks("a", elm, ""), says("a", "18 Cypress Lane", ""), correcting(2, says("a", "81 Cypress Lane", ""))}, "12 Elm Street|0|, 81 Cypress Lane|0|"},
		"an address in doubt, taken back": {
			reports{ticks("a", elm, ""), says("a", "18 Cypress Lane", ""), correcting(2, report.Report{Reporter: "a", Withdraws: true})}, "12 Elm Street|0|, 18 Cypress Lane|0| clear"},

		"the tick is taken off":       {reports{ticks("a", "Water in the yard", ""), correcting(1, says("a", "Water in the yard", ""))}, "|0| clear"},
		"corrected to a rescue":       {reports{says("a", child, ""), correcting(1, says("a", "We have been rescued", ""))}, "44 Pecan Street|0| clear"},
		"corrected to another's":      {reports{says("a", elm, ""), correcting(1, says("a", "My husband was rescued", ""))}, "12 Elm Street|0|"},
		"rescued, and at the shelter": {reports{pinned(ticks("a", trapped, ""), 0, 10), pinned(says("a", "We have been rescued", ""), 2000, 10)}, "|10| clear"},

		"a withdrawal comes first": {reports{withID("2", "1", report.Report{Reporter: "a", Withdraws: true}), withID("1", "", ticks("a", elm, ""))}, "12 Elm Street|0| clear"},
		"a correction comes first": {
			reports{withID("2", "1", ticks("a", "We are trapped at 21 Elm Street", "")), withID("1", "", ticks("a", elm, ""))}, "21 Elm Street|0|"},
		"an addition comes first": {reports{withID("2", "1", says("a", "18 Cypress Lane", "1")), withID("1", "", ticks("a", trapped, ""))}, "18 Cypress Lane|0|1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBoard(newBench(t))
			for _, r := range c.sent {
				d.save(r)
			}
			rows := d.settle()
			if got := whereabouts(rows); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
			for _, row := range rows {
				isItsCall := func(other calls.Row) bool {
					return other.ID == row.Follows && slices.Contains(other.SameSender, row.ID)
				}
				if row.Calls == 0 && !slices.ContainsFunc(rows, isItsCall) {
					t.Errorf("%s follows %q, and is not tied to a call", row.ID, row.Follows)
				}
			}
		})
	}
}

// byFormat4 adds an entry as a hub of that format did.
func (d *board) byFormat4(e *call.Entry) {
	d.journal.mu.Lock()
	defer d.journal.mu.Unlock()
	close(d.journal.changed)
	d.journal.entries, d.journal.changed = append(d.journal.entries, e), make(chan struct{})
}

// sentByFormat4 delivers a whole log, which must hold only calls, as that format did.
func (d *board) sentByFormat4() {
	d.readByFormat4(make([]call.Word, d.Log.Head())...)
	d.cursor.Reread = call.Mark{}
}

func TestAnUpgradeOpensARowOnlyForWhatFindsItsCaller(t *testing.T) {
	d := newBoard(newBench(t))
	d.saveOld(ticks("a", trapped, ""), ticks("b", trapped, ""), ticks("c", trapped, ""), ticks("d", trapped, ""))
	d.sentByFormat4()
	closedAt := time.Now()
	for _, row := range d.rows() {
		d.byFormat4(&call.Entry{At: closedAt, Decision: &call.Decision{ID: row.ID, State: call.Closed}})
	}
	d.saveOld(says("a", "Thank you so much", ""), says("b", "A tree is down across the road at 14 Elm Street", ""), says("c", "18 Cypress Lane", ""), says("d", "nobody came", ""))
	for d.cursor.Marks[0].Seq < d.Log.Head() {
		batch := d.next()
		for i, c := range batch.Calls {
			if batch.Calls[i].Received = closedAt.Add(-time.Minute); c.Reporter == "d" {
				batch.Calls[i].Received = closedAt.Add(time.Minute)
			}
		}
		d.commit(batch)
	}
	if got := summary(d.settle()); got != "clo|||2, clo|||2, ope|18 Cypress Lane||2, ope|||2" {
		t.Error("the rows are", got)
	}
}

func TestCorrectionsReachTheCallsOfFormat4(t *testing.T) {
	const elm, fir = "We are trapped at 12 Elm Street", "We are trapped at 99 Fir Street"
	d := newBoard(newBench(t))
	d.saveOld(withID("1", "", ticks("a", elm, "")))
	d.saveOld(withID("2", "", correcting(1, ticks("a", elm+", 3 kids", ""))), ticks("b", trapped, ""), ticks("c", "We are trapped at 5 Oak Street", ""))
	d.sentByFormat4()
	d.save(correcting(2, report.Report{Reporter: "a", Withdraws: true}), correcting(3, report.Report{Reporter: "b", Withdraws: true}), correcting(4, ticks("c", fir, "")))
	if got := whereabouts(d.settle()); got != "12 Elm Street|0| clear, |0| clear, 99 Fir Street|0|" {
		t.Error("the rows are", got)
	}
}

func TestOneNameAtTwoCloudletsJoinsNoTwoTowns(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("desk", "Trapped at 12 Main Street", ""), ticks("tablet", trapped, ""))
	d.settle()
	r := d.alarm.reader()
	far := r.call(r.read(must(d.Log.Get(1))), call.Danger)
	far.Received = time.Now()
	far.Origin.Producer, far.Seq, far.Key, far.Text = "far", 8, 8, "Elderly man stuck in bed, 12 Main Street"
	asks := call.Call{Seq: 9, Key: 9, Received: far.Received, Says: call.FollowUp, Reporter: "tablet", Text: "Where can I charge my phone?", Where: call.Where{PrecisionM: 500, AtSite: true}}
	must(d.journal.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "far", Batch: call.Batch{Calls: []call.Call{far, asks}}}}}))
	rows := d.rows() // the far word may tie with the tablet's call, and come first in its history
	slices.SortFunc(rows, func(a, b calls.Row) int { return int(a.Seq) - int(b.Seq) })
	if got := whereabouts(rows); got != "12 Main Street|0|, |0|, 12 Main Street|0|" {
		t.Error("the rows are", got)
	}
}

func TestAnAcknowledgedRowThatPleadsAgainKeepsItsPlaceInTheWait(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("a", trapped, ""), ticks("b", trapped, ""))
	must(0, d.decide(d.settle()[0], call.Acknowledged))
	d.save(says("a", "nobody has come", ""))
	d.settle()
	rows, _, err := d.hub.Page(calls.Query{States: []call.State{call.Open}, Limit: 9, Order: calls.Oldest})
	if slices.IndexFunc(rows, func(row calls.Row) bool { return row.Reporter == "a" }) != 0 || err != nil {
		t.Errorf("the rows are %+v (%v)", rows, err)
	}
}

func TestACallThatIsCorrectedToAMistakeIsMarked(t *testing.T) {
	for text, over := range map[string]bool{
		"The car was empty, nobody is trapped":                true,
		"The car was empty. False alarm!":                     true,
		"El carro estaba vacío, no hay nadie atrapado":        true,
		"Nobody is trapped, the driver said":                  false,
		"We were rescued, but not the child":                  false,
		"The child was not, we were rescued":                  false,
		"The car was empty, nobody is trapped?":               false,
		"The car was towed, nobody is trapped in the trailer": false,
		"Bring water":         false,
		"He is gone":          false,
		"There is a gas leak": false,
		"The car is blue":     false,
	} {
		d := newBoard(newBench(t))
		d.save(says("a", "Child trapped in a car", ""))
		d.save(correcting(1, says("a", text, "")))
		row := d.settle()[0]
		if said := row.History[0]; row.AllClear != over || cmp.Or(row.LatestText, row.Text) != text || said.Text != text || said.Says == "follow-up" && !said.Corrects {
			t.Errorf("after %q the row is %+v", text, row)
		}
	}
}

func TestHereAtAnotherCloudletDoesNotPlaceACall(t *testing.T) {
	b := newBench(t)
	b.Rules().Sites = map[string]geo.Point{b.Producer: geo.FromDegrees(29.3, -89.9)}
	b.restart()
	d, called := newBoard(b), time.Now().Add(-time.Minute)
	must(d.journal.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: "p2", Batch: call.Batch{Calls: []call.Call{{Seq: 1, Key: 1, Received: called, Reporter: "tablet", Text: trapped}}}}}}))
	d.settle()
	d.hearOf("tablet", called)
	d.save(report.Report{Reporter: "tablet", Text: "Where can I charge my phone?", Here: true, Contact: "2"})
	rows := d.settle()
	if said := rows[0].History[0]; rows[0].Location != nil || said.Location == nil {
		t.Errorf("the call is at %v, and the question at %v", rows[0].Location, said.Location)
	}
	if rows[0].Contact != "" || rows[1].Contact != "2" || rows[1].Follows != rows[0].ID {
		t.Errorf("the rows are %+v", rows)
	}
}
