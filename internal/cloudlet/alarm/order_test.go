package alarm

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const rescued, onTheRoof = "We have been rescued, we are safe now", "The boat overturned, we are trapped on the roof, help"

func (d *board) deliver(producer string, sent ...call.Call) {
	must(d.journal.AddCalls(&call.Entry{Deliveries: []call.Delivery{{Producer: producer, Batch: call.Batch{Calls: sent}}}}))
}

// words gives each row's text and its newest.
func words(rows []calls.Row) string {
	var lines []string
	for _, row := range rows {
		lines = append(lines, row.Text+"|"+row.LatestText+map[bool]string{true: " clear"}[row.AllClear])
	}
	return strings.Join(lines, ", ")
}

func TestAnOlderAllClearNeverOutlastsAPlea(t *testing.T) {
	said := func(n, seq uint64, second int64) call.Call {
		c := call.Call{Seq: seq, Key: n, Received: time.Unix(1e9+second, 0), Reporter: "ana", Contact: "555 0101", Text: []string{trapped, rescued, onTheRoof}[n-1]}
		if n == 2 {
			c.Says = call.AllClear
		}
		return c
	}
	for name, play := range map[string]func(*board){
		"one stamp":               func(d *board) { d.deliver("p1", said(1, 1, 0), said(3, 3, 0), said(2, 2, 0)) },
		"held, and then numbered": func(d *board) { d.deliver("p1", said(1, 1, 0), said(3, 0, 5), said(2, 2, 9), said(3, 3, 9)) },
		"all held": func(d *board) {
			d.deliver("p1", said(1, 0, 0), said(2, 0, 0), said(3, 0, 0), said(1, 1, 9), said(3, 3, 9), said(2, 2, 9))
		},
	} {
		d := newBoard(newBench(t))
		if play(d); words(d.rows()) != trapped+"|"+onTheRoof {
			t.Errorf("%s: the rows are %s", name, words(d.rows()))
		}
	}
	for way := range 4 { // a cloudlet that has rebooted stamps too late, and may know that
		pleaFirst := way%2 == 0
		d := newBoard(newBench(t))
		d.deliver("p1", said(1, 1, 0))
		stale := said(2, 2, 9)
		stale.MayBeStale = way < 2
		sent := []func(){func() { d.deliver("p1", stale) }, func() { d.deliver("p2", said(3, 1, 5)) }}
		if pleaFirst {
			sent[0], sent[1] = sent[1], sent[0]
		}
		sent[0]()
		if sent[1](); d.rows()[0].AllClear {
			t.Error("a cloudlet that lacks a plea has marked its row:", words(d.rows()))
		}
		if newest := d.rows()[0].LatestText; stale.MayBeStale && newest != onTheRoof {
			t.Errorf("the newest word is %q", newest)
		}
	}
	d := newBoard(newBench(t))
	d.save(ticks("ana", trapped, ""), says("ana", rescued, ""))
	d.settle()
	d.save(ticks("ana", "My son has fallen off the boat", ""))
	if rows := d.settle(); len(rows) != 2 || rows[0].AllClear {
		t.Error("after a call in a row of its own the rows are", words(rows))
	}
}

func TestARowShowsWhatStillStands(t *testing.T) {
	const son, mother = "My son is missing at 12 Elm Street", "My mother is not breathing at 12 Elm Street"
	at := func(place, contact string) report.Report {
		return report.Report{Reporter: "a", Text: "We are trapped", Place: place, Contact: contact}
	}
	takeBack := report.Report{Reporter: "a", Withdraws: true}
	type reports = []report.Report
	for name, c := range map[string]struct {
		sent reports
		show func([]calls.Row) string
		want string
	}{
		"the first of two is taken back": {reports{ticks("a", son, ""), ticks("a", mother, ""), correcting(1, takeBack)}, words, mother + "|"},
		"a later word is taken back":     {reports{ticks("a", son, ""), says("a", "hurry", ""), says("a", "hello", ""), correcting(3, takeBack)}, words, son + "|hurry"},
		"a street for a house":           {reports{at("12 Elm Street", "1"), correcting(1, at("Oak Street", "1"))}, whereabouts, "Oak Street|0|1"},
		"no name for a house":            {reports{at("12 Elm Street", "1"), correcting(1, at("my place", "1"))}, whereabouts, "my place|0|1"},
		"a wrong phone is deleted":       {reports{at("12 Elm Street", "1"), correcting(1, at("12 Elm Street", ""))}, whereabouts, "12 Elm Street|0|"},
		"the original is named twice": {
			reports{at("12 Elm Street", ""), correcting(1, at("14 Elm Street", "")), correcting(1, at("16 Elm Street", ""))}, whereabouts, "16 Elm Street|0|"},
		"and then taken back": {reports{at("12 Elm Street", ""), correcting(1, at("14 Elm Street", "")), correcting(1, takeBack)}, whereabouts, "14 Elm Street|0| clear"},
	} {
		d := newBoard(newBench(t))
		for _, r := range c.sent {
			d.save(r)
		}
		if got := c.show(d.settle()); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAnythingAfterTheHouseTellsHouseholdsApart(t *testing.T) {
	for _, pair := range [][2]string{
		{"400 Gulf Road, 3B", "400 Gulf Road, 7C"}, {"400 Gulf Road Building A apt 2", "400 Gulf Road Building C apt 2"}, {"400 Gulf Road 2nd floor", "400 Gulf Road 5th floor"},
		{"12 Elm Street", "12 1/2 Elm Street"}, {"12 Main Street 70360", "12 Main Street 70301"}, {"9 Bay Road, second floor", "9 Bay Road, third floor"},
	} {
		d := newBoard(newBench(t))
		for n, place := range pair {
			d.save(report.Report{Reporter: "desk", Text: fmt.Sprint("Trapped", strings.Repeat("!", n)), Place: place, Contact: "555 0101", Danger: true})
			d.save(ticks("radio", "Trapped at "+place, "555 0102"))
		}
		if rows := d.settle(); len(rows) != 4 {
			t.Errorf("%q make the rows %s", pair, summary(rows))
		}
	}
}

func TestAWithdrawalAtAnotherCloudletIsShown(t *testing.T) {
	d, called := newBoard(newBench(t)), time.Now().Add(-time.Minute)
	d.deliver("p2", call.Call{Seq: 1, Key: 1, Received: called, Reporter: "ana", Text: trapped})
	d.settle()
	d.hearOf("ana", called)
	d.save(withID("2", "1", report.Report{Reporter: "ana", Withdraws: true}))
	if row := d.settle()[0]; row.History[0].Says != "taken-back" {
		t.Errorf("the row is %+v", row)
	}
}

func TestALogsCallsAndItsCallersWordsGoWhileReportsAreHeld(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("ana", trapped, ""))
	d.settle()
	d.save(ticks("ben", trapped, "2"))
	d.restart()
	must(0, d.Log.Suspend(t.Context(), store.Holding))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var watching sync.WaitGroup
	defer watching.Wait()
	defer stop()
	held, before := NewHeld(ctx, d.Options), d.cursor.Marks[0]
	watching.Go(func() { held.WatchHeld(ctx) })
	link, next := newTap(ctx, held, d.cursor), make(chan *call.Batch)
	d.commit(link.next())
	go func() { next <- link.next() }()
	if !held.AwaitIdle(ctx) {
		t.Error("it keeps its link with nothing to send")
	}
	d.save(says("ana", "It is 45 Elm Avenue", "1"))
	d.commit(<-next)
	if got := whereabouts(d.rows()); got != "45 Elm Avenue|0|1, |0|2" || d.cursor.Marks[0] != before {
		t.Errorf("the rows are %s, and the cursor %+v", got, d.cursor)
	}
}

func TestOnlyGoodNewsOfAnUnheardBootMayBeStale(t *testing.T) {
	r, booted := newBench(t).alarm.reader(), time.Unix(1e9, 0)
	for text, stale := range map[string]bool{rescued: true, "nobody has come": false, "18 Cypress Lane": false} {
		saved := store.Saved{Seq: 1, Report: says("a", text, ""), Received: booted}
		heard := r.call(r.read(saved), call.FollowUp)
		saved.SavedBy = booted.Add(-time.Hour)
		saved.Report.Origin.Latest = saved.SavedBy
		if c := r.call(r.read(saved), call.FollowUp); heard.MayBeStale || c.MayBeStale != stale || !c.Received.Equal(saved.SavedBy) {
			t.Errorf("%q travels as %+v", text, c)
		}
	}
}
