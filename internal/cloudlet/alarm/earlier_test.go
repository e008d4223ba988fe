package alarm

import (
	"errors"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const neighbours = "My neighbour is trapped on her roof"

func TestAWordThatACallOvertookGoesToTheRowBeforeIt(t *testing.T) {
	address := from(2, call.FollowUp, "14 Elm Street")
	address.Place, address.House, address.Bare = address.Text, address.Text, true
	for _, word := range []call.Call{address, from(2, call.AllClear, rescued), from(2, call.FollowUp, "hurry")} {
		first, second := from(1, call.Danger, trapped), from(3, call.Danger, neighbours)
		overtaken, inOrder := newBoard(newBench(t)), newBoard(newBench(t))
		overtaken.deliver("p1", first, second, word)
		inOrder.deliver("p1", first, word, second)
		if got, want := summary(overtaken.rows()), summary(inOrder.rows()); got != want {
			t.Errorf("with %q the rows are %s, and in order %s", word.Text, got, want)
		}
	}
}

func TestGoodNewsWithoutASureTimeGivesWayToAnotherCloudlet(t *testing.T) {
	oldPlea, news, later := from(8, call.Danger, trapped), from(9, call.AllClear, rescued), from(5, call.Danger, onTheRoof)
	oldPlea.MayBeStale, news.MayBeStale, oldPlea.Contact, later.Contact = true, true, "555 0101", "555 0101"
	for _, fromTheBoot := range [][]call.Call{{oldPlea, news}, {news}} {
		d := newBoard(newBench(t))
		d.deliver("p1", later)
		if d.deliver("p0", fromTheBoot...); d.rows()[0].LatestText == rescued {
			t.Error("the rows are", words(d.rows()))
		}
	}
	d := newBoard(newBench(t))
	if d.deliver("p0", oldPlea, news); d.rows()[0].LatestText != rescued {
		t.Error("at one cloudlet the rows are", words(d.rows()))
	}
}

func TestACarriedWithdrawalMarksACallWhoseLastWordWasHeld(t *testing.T) {
	d, plea, word, takenBack := newBoard(newBench(t)), from(1, call.Danger, trapped), from(2, call.FollowUp, "hurry"), from(9, call.TakenBack, "")
	plea.Origin, word.Origin, plea.Seq, word.Seq = 7, 8, 0, 0
	d.deliver("retired", plea, word)
	plea.Key, plea.Seq, plea.Relayed, word.Key, word.Seq, word.Relayed, takenBack.Corrects = 11, 1, true, 12, 2, true, 11
	if d.deliver("other", plea, word, takenBack); summary(d.rows()) != "ope|||3 clear" {
		t.Error("the rows are", summary(d.rows()))
	}
}

func (d *board) hearOf(reporter string, called time.Time) {
	must(d.alarm.Hear((&call.Callers{Through: 1, List: []call.Caller{{Sender: call.SenderKey(reporter), At: called}}}).Encode()))
}

func TestAWordJustBeforeACloudletsOwnCallDoesNotFollowIt(t *testing.T) {
	for earlier, want := range map[time.Duration]int{0: 1, time.Minute: 2} { // the second has called elsewhere before
		d := newBoard(newBench(t))
		must(0, d.Log.SetClock(time.Now(), time.Now(), time.Millisecond))
		d.save(says("a", "We are at 12 Oak Street", ""), ticks("a", "We left home and are trapped in our car", ""))
		d.hearOf("a", d.settle()[0].Received.Add(-earlier))
		if row := d.settle()[0]; len(row.History) != want {
			t.Errorf("after a call %v earlier the row is %s", earlier, summary(d.rows()))
		}
	}
}

// A phone writes, and then calls. That is closed, and its cloudlet's export is imported at another.
func TestCarriedWordsFromBeforeACallChangeNothing(t *testing.T) {
	carry := func(text string, callComesLate bool) error {
		retired, d := newBoard(newBench(t)), newBoard(newBench(t))
		sent := []report.Report{withID("1", "", says("a", text, "555 0101")), withID("2", "", ticks("a", trapped, "555 0101"))}
		retired.save(sent...)
		original := retired.drain()[0]
		original.Key, original.Received = 1, time.Now().Add(-time.Minute)
		d.deliver("retired", original)
		must(0, d.decide(d.settle()[0], call.Closed))
		d.hearOf("a", original.Received)
		sent[0].Relayed, sent[1].Relayed = true, true
		if callComesLate {
			d.saveEach(sent[0])
		} else {
			d.relink() // so that both are read before either goes
		}
		rows := d.saveEach(sent...)
		row := rows[slices.IndexFunc(rows, func(row calls.Row) bool { return row.Calls > 0 })]
		if row.Name != "" || row.LatestText != "" || row.AllClear {
			t.Errorf("after %q the call's row is %+v", text, row)
		}
		if len(rows) != 1 || row.State != call.Closed {
			return errors.New(summary(rows))
		}
		return nil
	}
	for _, text := range []string{"We are safe, everyone is fine", "The power is out", "We are at 12 Oak Street"} {
		if err := carry(text, false); err != nil {
			t.Errorf("after %q the rows are %v", text, err)
		}
		knownbug.Always(t, "carried-words-reopen", carry(text, true))
	}
}

// A call is taken back at its own cloudlet, which is cut off, and its sender then writes at another.
func TestALateWithdrawalMarksNoRowWhoseSenderHasWrittenSince(t *testing.T) {
	for way := range 8 {
		d, takenBack, last := newBoard(newBench(t)), from(3, call.TakenBack, ""), from(4, call.FollowUp, "The boat left without us")
		takenBack.Corrects = 1
		if rebooted := way&1 != 0; rebooted {
			takenBack.MayBeStale, takenBack.Received = true, last.Received.Add(time.Minute)
		}
		cutOff := []call.Call{from(2, call.FollowUp, "are you coming?"), takenBack}[way>>1&1:]
		sent := []func(){func() { d.deliver("p1", last) }, func() { d.deliver("p0", cutOff...) }}
		d.deliver("p0", from(1, call.Danger, trapped))
		sent[way>>2]()
		if sent[1-way>>2](); slices.ContainsFunc(d.rows(), isMarked) {
			t.Errorf("way %03b: the rows are %s", way, words(d.rows()))
		}
	}
}

func TestAnOlderFileThatIsImportedLaterFillsNoRow(t *testing.T) {
	imported := func(at string, r report.Report) report.Report { r.Time, r.Relayed = at, true; return r }
	for at, want := range map[string]string{"2027-01-05T09:00:00Z": "|", "2027-01-06T15:20:00Z": "12 Oak Street|12 Oak Street", "": "12 Oak Street|12 Oak Street"} {
		d := newBoard(newBench(t))
		d.saveEach(imported("2027-01-06T15:10:00Z", ticks("a", trapped, "555 0101")))
		rows := d.saveEach(imported(at, says("a", "12 Oak Street", "555 0101")))
		if got := rows[0].Name + "|" + rows[0].LatestText; got != want || rows[len(rows)-1].Name != "12 Oak Street" {
			t.Errorf("after a row of %q the rows are %s", at, summary(rows))
		}
	}
}

func TestAnOldAllClearThatBroughtAContactMarksNothing(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(ticks("a", trapped, ""), says("a", "We have been rescued", "555 0102"))
	d.readByFormat4(call.Danger, call.AllClear)
	if rows := d.settle(); slices.ContainsFunc(rows, isMarked) {
		t.Error("the rows are", summary(rows))
	}
}

// The remark was written before the plea, in a boot that heard no hub, and so is stamped after it.
func TestARemarkOfAnUnheardBootIsNotTheNewestWord(t *testing.T) {
	d, first, plea := newBoard(newBench(t)), from(1, call.Danger, trapped), from(5, call.Danger, onTheRoof)
	first.Contact, plea.Contact = "555 0101", "555 0101"
	d.deliver("p0", first)
	d.deliver("p1", plea)
	d.deliver("p0", from(9, call.FollowUp, "there are four of us"))
	var wrong error
	if rows := d.rows(); len(rows) != 1 || rows[0].State != call.Open || rows[0].AllClear {
		t.Error("the rows are", summary(rows))
	} else if rows[0].LatestText != onTheRoof {
		wrong = errors.New(words(rows))
	}
	knownbug.Always(t, "rebooted-word-passes-for-newest", wrong)
}
