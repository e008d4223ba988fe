package alarm

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

const inGerman = "wir sitzen auf dem dach fest und das wasser steigt"

func TestGoodNewsEndsNothingUnreadOrTextedLater(t *testing.T) {
	texted := func(text string, second int) report.Report {
		return report.Report{Reporter: "sms-1", Relayed: true, Text: text, Time: time.Unix(1.8e9+int64(second), 0).UTC().Format(time.RFC3339)}
	}
	const safe, denial = "We are safe now", "No wait, the water is coming back"
	for i, c := range []struct {
		said  []report.Report
		clear bool
	}{
		{[]report.Report{says("ana", elmBurns, ""), says("ana", fireIsOut, "")}, true},
		{[]report.Report{says("ana", elmBurns, ""), says("ana", inGerman, ""), says("ana", fireIsOut, "")}, false},
		{[]report.Report{says("ana", elmBurns, ""), {Reporter: "ana", Corrects: 1, Text: "It is a gas leak at 12 Elm Street"}, says("ana", fireIsOut, "")}, false},
		{[]report.Report{texted(atElm, 0), texted(denial, 3), texted(safe, 6)}, true},
		{[]report.Report{texted(atElm, 0), texted(denial, 6), texted(safe, 3)}, false},
	} {
		d := newBoard(newBench(t))
		if d.save(c.said...); slices.ContainsFunc(d.settle(), isMarked) != c.clear {
			t.Errorf("case %d leaves %s", i, summary(d.rows()))
		}
	}
}

func TestAnAddressBeforeAnUnreadTextReachesItsRow(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", "12 Elm Street", ""))
	d.settle()
	d.save(says("ana", inGerman, ""))
	d.settle()
	if got := d.unreadRows(); got != "ope|12 Elm Street||2" {
		t.Error(got)
	}
}

func TestAnAddressAfterAnotherSubjectFillsNoUnreadRow(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", inGerman, ""), says("ana", "A tree is down on Oak Street", ""), says("ana", "44 Oak Street", ""))
	if d.settle(); !strings.HasPrefix(d.unreadRows(), "ope|44 Oak Street||1, ") {
		t.Error(d.unreadRows())
	}
}

func (d *board) unreadRows() string {
	rows, _, err := d.hub.Page(calls.Query{States: []call.State{call.Open}, Kind: call.UnreadKind, Limit: 9, History: 9})
	return summary(must(rows, err))
}

func TestTheWithdrawalOfAnUnreadTextTravels(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", inGerman, ""))
	d.settle()
	d.save(report.Report{Reporter: "ana", Corrects: 1, Withdraws: true})
	if d.settle(); !strings.HasSuffix(d.unreadRows(), "|2 clear") {
		t.Error(d.unreadRows())
	}
}

func TestDamageHoldsBackNoAddressOfAnUnreadText(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 1, 1)
		s := f.sites[0]
		s.restart()
		log := &damagedLog{Store: s.Log}
		log.seq.Store(1)
		s.alarm.reports = log
		for _, r := range []report.Report{says("a", "hello", ""), says("b", inGerman, "555 0101"), says("b", "40 Oak Avenue", "555 0101")} {
			_, _, err := s.Log.Save(t.Context(), &r, nil)
			must(0, err)
		}
		f.link(s)
		if time.Sleep(time.Minute); f.texts()["40 Oak Avenue"] != "b" {
			t.Error("the hub has", f.texts())
		}
	})
}

func TestAPleaThatAnEarlierReaderPassedOverIsSent(t *testing.T) {
	d := newBoard(newBench(t))
	d.save(says("ana", "I need help", ""), says("ana", "12 Elm Street", ""), says("bob", trapped, ""))
	d.cursor.Marks[0], d.cursor.Earlier = shortMark(3, must(d.Log.Hash(3))), 3
	for range 2 {
		if got := summary(d.settle()); got != "ope|12 Elm Street||2" {
			t.Error("the rows are", got)
		}
		d.restart()
	}
}
