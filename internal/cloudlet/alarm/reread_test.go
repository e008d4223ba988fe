package alarm

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
)

// dropped stands for a report that format 4 did not send.
const dropped = call.FollowUp + 1

// folded stands for a call that it counted with the next.
const folded = dropped + 1

// saveOld saves reports with the origins that an upgrade gives those of an earlier release.
func (b *bench) saveOld(reports ...report.Report) {
	for _, r := range reports {
		r.Origin.ID = report.OriginID{Producer: b.Producer, Boot: report.UpgradedBoot | 1, Counter: b.Log.Head() + 1}
		if r.Corrects != 0 {
			r.CorrectsOrigin = must(b.Log.Get(r.Corrects)).Report.Origin.ID
		}
		b.save(r)
	}
}

// readByFormat4 delivers a whole log as that format read each report.
func (d *board) readByFormat4(read ...call.Word) {
	batch, r := call.Batch{Through: d.alarm.mark(d.Log.Head())}, d.alarm.reader()
	for i, says := range read {
		saved := must(d.Log.Get(uint64(i + 1)))
		c := r.call(r.read(saved), says)
		c.Origin, c.ID, c.Key, c.Corrects = report.OriginID{}, 0, saved.Seq, saved.Report.Corrects
		for j := i - 1; j >= 0 && read[j] == folded; j-- {
			c.More++
		}
		if says < dropped {
			batch.Calls = append(batch.Calls, c)
		}
	}
	d.cursor.Advance(&batch)
	d.cursor.Reread = batch.Through
	d.byFormat4(&call.Entry{Deliveries: []call.Delivery{{Producer: d.Producer, Batch: batch}}})
}

func TestAnUpgradeReadsTheLastHoursWordsAgain(t *testing.T) {
	const plea, clear = call.Danger, call.AllClear
	help, safe, takeBack := ticks("a", trapped, ""), says("a", "We have been rescued", ""), report.Report{Reporter: "a", Withdraws: true}
	type reports = []report.Report
	type read = []call.Word
	for name, c := range map[string]struct {
		sent reports
		read read
		want string
	}{
		"a true all-clear":           {reports{help, safe}, read{plea, clear}, "ope|||2 clear"},
		"a word after it":            {reports{help, safe, says("a", "The boat never came back", "")}, read{plea, clear, dropped}, "ope|||3"},
		"a plea after it":            {reports{help, safe, says("a", onTheRoof, "")}, read{plea, clear, dropped}, "ope|||2, ope|||1"},
		"a false one":                {reports{help, says("a", "There is no boat", "")}, read{plea, clear}, "ope|||2"},
		"and an address":             {reports{help, says("a", "There is no boat", ""), says("a", "18 Cypress Lane", "1")}, read{plea, clear, dropped}, "ope|18 Cypress Lane|1|3"},
		"a correction that adds":     {reports{help, correcting(1, says("a", "we are upstairs", ""))}, read{plea, call.Corrected}, "ope|||2"},
		"a withdrawal":               {reports{help, correcting(1, takeBack)}, read{plea, call.TakenBack}, "ope|||2 clear"},
		"a word after a withdrawal":  {reports{help, correcting(1, takeBack), says("a", "wait, come back", "")}, read{plea, call.TakenBack, dropped}, "ope|||3"},
		"a repeat that was folded":   {reports{help, help}, read{folded, plea}, "ope|||1"},
		"a crowd that was folded":    {reports{at("b", trapped, 0), at("c", trapped, 5), at("a", trapped, 9)}, read{folded, folded, plea}, "ope|||1"},
		"a plea far from that crowd": {reports{at("b", trapped, 5000), at("c", trapped, 5), at("a", trapped, 9)}, read{dropped, folded, plea}, "ope|||1, ope|||1"},
		"a plea that was missed":     {reports{help, says("a", "18 Cypress Lane", "")}, read{dropped, dropped}, "ope|18 Cypress Lane||2"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBoard(newBench(t))
			d.setClock(0)
			for _, r := range c.sent {
				d.saveOld(r)
			}
			d.readByFormat4(c.read...)
			if slices.ContainsFunc(d.rows(), isMarked) && c.read[1] != call.TakenBack {
				t.Error("it is marked before its cloudlet has been heard")
			}
			if got := summary(d.settle()); got != c.want || d.cursor.Reread.Seq != 0 {
				t.Errorf("got %s, want %s; the cursor is %+v", got, c.want, d.cursor)
			}
		})
	}
}

func TestACallOfFormat4IsCorrectedTwice(t *testing.T) {
	d := newBoard(newBench(t))
	d.saveOld(ticks("a", atElm, ""))
	d.saveOld(correcting(1, ticks("a", "We are trapped at 14 Elm Street", "")))
	d.readByFormat4(call.Danger, call.Danger)
	if rows := d.saveEach(correcting(1, ticks("a", "We are trapped at 16 Elm Street", ""))); summary(rows) != "ope|16 Elm Street||3" {
		t.Error("the rows are", summary(rows))
	}
}

func TestWordsThatAreReadAgainLeaveAClosedRowClosed(t *testing.T) {
	d := newBoard(newBench(t))
	must(0, d.Log.SetClock(time.Now(), time.Now(), time.Millisecond))
	d.saveOld(ticks("a", trapped, ""), says("a", "We have been rescued", ""), says("a", "Thank you so much", ""))
	d.readByFormat4(call.Danger, call.AllClear, dropped)
	d.byFormat4(&call.Entry{At: time.Now().Add(time.Hour), Decision: &call.Decision{ID: d.rows()[0].ID, State: call.Closed}})
	if rows := d.settle(); len(rows) != 1 || rows[0].State != call.Closed {
		t.Error("the rows are", summary(rows))
	}
}

func TestAWordAfterACloseThatIsNowReadAsAPleaOpensItsRowOnce(t *testing.T) {
	d := newBoard(newBench(t))
	d.saveOld(ticks("a", trapped, ""))
	d.readByFormat4(call.Danger)
	d.byFormat4(&call.Entry{Decision: &call.Decision{ID: d.rows()[0].ID, State: call.Closed}})
	d.saveOld(says("a", onTheRoof, ""))
	d.readByFormat4(dropped, call.FollowUp)
	rows := d.settle()
	must(0, d.decide(rows[0], call.Closed))
	r := d.alarm.reader()
	d.deliver(d.Producer, r.call(r.read(must(d.Log.Get(2))), call.Danger))
	if summary(rows) != "ope|||2" || summary(d.rows()) != "clo|||2" {
		t.Errorf("the rows were %s, and are %s", summary(rows), summary(d.rows()))
	}
}

func TestAnOldAllClearMarksNothingIfItsSenderHasCalledSince(t *testing.T) {
	d, safe := newBoard(newBench(t)), from(2, call.AllClear, rescued)
	d.byFormat4(&call.Entry{Deliveries: []call.Delivery{
		{Producer: "near", Batch: call.Batch{Calls: []call.Call{from(1, call.Danger, trapped), safe}}},
		{Producer: "far", Batch: call.Batch{Calls: []call.Call{from(3, call.Danger, onTheRoof)}}},
	}})
	if d.deliver("near", safe); slices.ContainsFunc(d.rows(), isMarked) {
		t.Error("the rows are", words(d.rows()))
	}
}

func TestAClosedCallOfFormat4StaysClosedWhenItIsCarried(t *testing.T) {
	for _, readAgain := range []bool{true, false} {
		d := newBoard(newBench(t))
		d.saveOld(ticks("a", trapped, ""))
		d.sentByFormat4()
		must(0, d.decide(d.rows()[0], call.Closed))
		if readAgain {
			d.cursor.Reread = d.cursor.Marks[0]
			d.settle()
		}
		other := d.neighbour()
		if rows := other.saveEach(d.export(1)...); summary(rows) != "clo|||1" {
			t.Errorf("read again %v: the rows are %s", readAgain, summary(rows))
		}
	}
}

func TestADroppedWordTakesAMarkOffUnderALaterDecision(t *testing.T) {
	d := newBoard(newBench(t))
	must(0, d.Log.SetClock(time.Now(), time.Now(), time.Millisecond))
	d.saveOld(ticks("a", trapped, ""), says("a", "We have been rescued", ""), says("a", "wait, come back", ""))
	d.readByFormat4(call.Danger, call.AllClear, dropped)
	d.byFormat4(&call.Entry{At: time.Now().Add(time.Hour), Decision: &call.Decision{ID: d.rows()[0].ID, State: call.Acknowledged}})
	if got := summary(d.settle()); got != "ack|||3" {
		t.Error("the rows are", got)
	}
}
