package alarm

import (
	"bytes"
	"slices"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

func TestACallLeavesThePositionOfAPhotoThatIsRemoved(t *testing.T) {
	d := newBoard(newBench(t))
	plea := ticks("ana", trapped, "")
	plea.Landmark, plea.PhotoLocation = &report.Landmark{Name: "Mill", Lat: 29.31, Lon: -89.92}, at("", "", 41_000).Location
	_, _, err := d.Log.Save(t.Context(), &plea, [][]byte{bytes.Repeat([]byte("photo"), 9)})
	must(0, err)
	was := *d.settle()[0].Location
	plea.PhotoLocation = nil
	d.save(correcting(1, plea))
	if rows := d.settle(); rows[0].Location == nil || *rows[0].Location == was {
		t.Errorf("the rows are %+v", rows)
	}
}

func TestACorrectedRemarkNeverTakesOverACallThatWasAddedTo(t *testing.T) {
	const remark = "The power is out"
	for name, later := range map[string][]report.Report{
		"an address": {correcting(3, says("a", remark+" at 90 Oak Street", ""))},
		"a plea":     {correcting(3, says("a", "A man is trapped under a tree at 90 Oak Street", ""))},
		"taken back": {correcting(3, says("a", remark+" at 90 Oak Street", "")), correcting(4, report.Report{Reporter: "a", Withdraws: true})},
	} {
		d := newBoard(newBench(t))
		for _, r := range slices.Concat([]report.Report{ticks("a", "We are trapped at 12 Elm Street", "1"), correcting(1, says("a", "Sorry, it is 14 Elm Street", "")), says("a", remark, "")}, later) {
			d.save(r)
		}
		rows := d.settle()
		if !slices.ContainsFunc(rows, func(row calls.Row) bool { return row.Name == "14 Elm Street" && row.Contact == "1" && !row.AllClear }) {
			t.Errorf("%s: the rows are %s", name, summary(rows))
		}
	}
}

func TestACallThatWasAddedToCanStillBeTakenBack(t *testing.T) {
	d := newBoard(newBench(t))
	for _, r := range []report.Report{
		ticks("a", "We are trapped at 12 Elm Street", "1"), correcting(1, says("a", "Sorry, it is 14 Elm Street", "")), correcting(2, says("a", "Sorry, it is 16 Elm Street", "")),
		correcting(3, report.Report{Reporter: "a", Withdraws: true}),
	} {
		d.save(r)
	}
	if rows := d.settle(); len(rows) != 1 || !rows[0].AllClear {
		t.Errorf("the rows are %s", summary(rows))
	}
}

func TestGoodNewsThatCorrectsAnotherReportMarksNoCall(t *testing.T) {
	plea, leak := ticks("a", "We are trapped", ""), says("a", "There is a gas leak", "")
	for _, text := range []string{"False alarm", "Sorry, my mistake", "All clear now", "We are safe now", "Falsa alarma"} {
		news := says("a", text, "")
		for name, sent := range map[string][]report.Report{
			"a later report":           {plea, leak, correcting(2, news)},
			"an earlier report":        {leak, plea, correcting(1, news)},
			"and then an apology":      {leak, plea, correcting(1, news), says("a", "Sorry, my mistake", "")},
			"one that is not yet here": {plea, withID("3", "2", news)},
		} {
			rows := newBoard(newBench(t)).saveEach(sent...)
			if len(rows) != 1 || rows[0].AllClear || !slices.ContainsFunc(rows[0].History, func(p calls.Past) bool { return p.Text == text }) {
				t.Errorf("%q corrects %s, and the rows are %s", text, name, summary(rows))
			}
		}
	}
}

func TestAHeldRetractionOfAnUnknownSeqMarksNoCall(t *testing.T) {
	d := newBoard(newBench(t))
	d.saveEach(says("a", "It smells of gas", ""), ticks("a", trapped, ""))
	d.hold(correcting(1, says("a", "False alarm", "")))
	if rows := d.rows(); len(rows) != 1 || rows[0].AllClear {
		t.Error("the rows are", summary(rows))
	}
}
