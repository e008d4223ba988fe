package alarm

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const neighbours = "My neighbour is trapped on her roof"

func TestAWordThatACallOvertookGoesToTheRowBeforeIt(t *testing.T) {
	address := from(2, call.FollowUp, "14 Elm Street")
	address.Place, address.House, address.OnlyPlaceOrContact = address.Text, address.Text, true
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
	plea.Seq, word.Seq = 0, 0
	d.deliver("retired", plea, word)
	plea.Seq, word.Seq, takenBack.Corrects = 1, 2, plea.Key
	if d.deliver("other", plea, word, takenBack); summary(d.rows()) != "ope|||3 clear" {
		t.Error("the rows are", summary(d.rows()))
	}
}

func (d *board) hearOf(reporter string, called time.Time) {
	must(0, d.alarm.hear(d.tap.session, (&call.News{Late: []call.Caller{{Sender: call.SenderKey(reporter), At: called}}}).Encode()))
}

func TestAWordJustBeforeACallIsShownAndFillsNothing(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d := newBoard(newBench(t))
		d.setClock(0)
		d.saveEach(says("a", "We are at 12 Oak Street", ""), says("b", "We are at 14 Oak Street", ""))
		if restarts {
			d.restart()
		}
		d.save(ticks("a", "We left home and are trapped in our car", ""))
		d.next() // this batch is lost
		d.relink()
		d.hearOf("a", d.settle()[0].Received)
		if got := summary(byID(d.settle())); got != "ope|12 Oak Street||1, ope|||2" {
			t.Errorf("with a restart %v, the rows are %s", restarts, got)
		}
	}
}

func byID(rows []calls.Row) []calls.Row {
	slices.SortFunc(rows, func(a, b calls.Row) int { return strings.Compare(a.ID, b.ID) })
	return rows
}

func TestThePartsOfATextReachARowInEitherOrder(t *testing.T) {
	plea, address := says("a", "(1/2) We are trapped in the attic, three of us with a baby, the address is", ""), says("a", "(2/2) 40 Tern Road, the yellow house behind the bakery", "")
	for name, play := range map[string]func(d, other *board) []calls.Row{
		"in order":      func(d, _ *board) []calls.Row { return d.saveEach(plea, address) },
		"the other way": func(d, _ *board) []calls.Row { return d.saveEach(address, plea) },
		"at two cloudlets": func(d, other *board) []calls.Row {
			other.saveEach(address)
			d.setClock(time.Minute)
			other.hearOf("a", d.saveEach(plea)[0].Received)
			return other.settle()
		},
	} {
		d := newBoard(newBench(t))
		other := d.neighbour()
		other.setClock(0)
		rows := play(d, other)
		called := rows[slices.IndexFunc(rows, func(row calls.Row) bool { return row.Calls == 1 })]
		if len(called.History) != 2 || !slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Name == "40 Tern Road" && row.Follows == called.ID }) {
			t.Errorf("%s: the rows are %s", name, summary(rows))
		}
	}
}

func TestAHouseholdThatWritesUnderANewNameReachesARow(t *testing.T) {
	const phone, waiting = "504 555 0101", "Nobody has come yet"
	form := func(session, text, place, contact string) report.Report {
		return report.Report{Reporter: report.FormPrefix + session, Text: text, Place: place, Contact: contact}
	}
	const first = "ack|12 Elm Street|" + phone + "|1"
	type reports = []report.Report
	for name, c := range map[string]struct {
		later reports
		want  string
	}{
		"the address and the phone": {reports{form("b", waiting, "12 Elm Street", "+1 (504) 555-0101")}, "ope|12 Elm Street|" + phone + "|2"},
		"and then neither":          {reports{form("b", waiting, "12 Elm Street", phone), form("b", "hello?", "", "")}, "ope|12 Elm Street|" + phone + "|3"},
		"the phone":                 {reports{says("borrowed", waiting, phone)}, first + ", ope||" + phone + "|1"},
		"the phone, and no name":    {reports{says("", waiting, phone)}, first + ", ope||" + phone + "|1"},
		"the address":               {reports{form("b", waiting, "12 Elm St", "")}, first + ", ope|12 Elm St||1"},
		"a witness of a hazard":     {reports{form("b", "A tree is down across the road", "12 Elm Street", "")}, first},
		"a stranger":                {reports{form("b", waiting, "14 Elm Street", "504 555 0199")}, first},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newBoard(newBench(t))
			must(0, d.decide(d.saveEach(form("a", trapped, "12 Elm Street", phone))[0], call.Acknowledged))
			for _, r := range c.later {
				d.restart()
				d.saveEach(r)
			}
			if got := summary(d.rows()); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
	d := newBoard(newBench(t))
	other := d.neighbour()
	d.saveEach(form("a", trapped, "12 Elm Street", phone))
	other.saveEach(form("b", waiting, "12 Elm Street", phone))
	must(0, other.alarm.hear(other.tap.session, (&call.News{Late: []call.Caller{{Sender: call.ContactKey(phone), At: time.Now()}}}).Encode()))
	if got := summary(other.settle()); got != "ope|12 Elm Street|"+phone+"|2" {
		t.Error("from another cloudlet the rows are", got)
	}
}

// A phone writes, and calls at once or an hour later. That is closed, and its cloudlet's export is imported at another.
func TestCarriedWordsFromBeforeACallChangeNothing(t *testing.T) {
	for way := range 12 {
		text, callComesLate, gap := []string{"We are safe, everyone is fine", "The power is out", "We are at 12 Oak Street"}[way/4], way%2 == 0, time.Duration(way/2%2)*time.Hour
		d := newBoard(newBench(t))
		other, word := d.neighbour(), says("a", text, "555 0101")
		d.setClock(0)
		other.setClock(0)
		word.Origin = report.Origin{ID: report.OriginID{Producer: "p0", Boot: 1, Counter: 1}, Earliest: time.Now().Add(-gap), Latest: time.Now().Add(-gap)}
		for _, row := range d.saveEach(word, ticks("a", trapped, "555 0101")) {
			must(0, d.decide(row, call.Closed))
		}
		was, sent := other.settle(), d.export(2)
		other.hearOf("a", time.Now())
		if callComesLate {
			other.saveEach(sent[0])
		}
		if rows := other.saveEach(sent...); !reflect.DeepEqual(rows, was) {
			t.Errorf("after %q the rows are %s, and were %s", text, summary(rows), summary(was))
		}
	}
}

func TestACorrectionReachesItsRowFromAnotherCloudletAtAnyAge(t *testing.T) {
	for want, later := range map[string][]report.Report{
		"ope|21 Elm Street||2":       {withID("2", "1", says("a", "Sorry, it is 21 Elm Street", ""))},
		"ope|23 Elm Street||3":       {withID("2", "1", says("a", "Sorry, it is 21 Elm Street", "")), withID("3", "2", says("a", "No, 23 Elm Street", ""))},
		"ope|40 Oak Avenue||2":       {withID("2", "1", ticks("a", "We are trapped at 40 Oak Avenue", ""))},
		"ope|12 Elm Street||2 clear": {withID("2", "1", report.Report{Reporter: "a", Withdraws: true})},
		"clo|12 Elm Street||1":       {withID("2", "1", says("b", "The tree is at 5 Oak Street", ""))},
	} {
		d := newBoard(newBench(t))
		other := d.neighbour() // no hub tells it of so old a call
		d.setClock(-48 * time.Hour)
		other.setClock(0)
		must(0, d.decide(d.saveEach(withID("1", "", ticks("a", atElm, "")))[0], call.Closed))
		if got := summary(other.saveEach(later...)); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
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
	d.saveOld(ticks("a", trapped, ""), says("a", "We have been rescued", "555 0102"))
	d.readByFormat4(call.Danger, call.AllClear)
	if rows := d.settle(); slices.ContainsFunc(rows, isMarked) {
		t.Error("the rows are", summary(rows))
	}
}

// The remark was written before the plea, in a boot that heard no hub, and so is stamped after it.
func TestARemarkOfAnUnheardBootIsNotTheNewestWord(t *testing.T) {
	const remark = "there are four of us"
	for earliest, want := range map[int]string{2: onTheRoof, 6: remark} {
		d, first, plea := newBoard(newBench(t)), from(1, call.Danger, trapped), from(5, call.Danger, onTheRoof)
		first.Contact, plea.Contact = "555 0101", "555 0101"
		r, saved := d.alarm.reader(), store.Saved{Seq: 9, Report: says("a", remark, "")}
		saved.Report.Origin = report.Origin{ID: report.OriginID{Producer: "p0", Counter: 9}, Earliest: from(earliest, 0, "").Received, Latest: from(20, 0, "").Received}
		d.deliver("p0", first, r.call(r.read(saved), call.FollowUp))
		alone := words(d.rows())
		if d.deliver("p1", plea); alone != trapped+"|"+remark || words(d.rows()) != trapped+"|"+want || d.rows()[0].State != call.Open {
			t.Errorf("the rows were %s, and are %s", alone, words(d.rows()))
		}
	}
}
