package alarm

import (
	"slices"
	"testing"

	"crest/internal/hub/calls"
	"crest/internal/model/report"
)

func TestOnePhonesCallsAtTwoPlacesHaveTwoRows(t *testing.T) {
	places := []string{"14 Elm Street", "Oak Street", "Heron School", "blue house behind the church", "by the levee", "9 Bay Road, Port Sable", "upstairs of the bait shop"}
	d, texts := newBoard(newBench(t)), [][2]string{{"My mother is trapped on her roof", "My brother is trapped in his car"}, {"We are trapped", "We are still trapped"}}
	want := map[string]int{}
	for _, first := range places {
		for _, second := range places {
			for _, text := range texts {
				phone := first + second + text[0]
				d.save(report.Report{Reporter: phone, Contact: "555 0101", Text: text[0], Place: first}, report.Report{Reporter: phone, Contact: "555 0101", Text: text[1], Place: second})
				if want[phone] = 2; first == second {
					want[phone] = 1
				}
			}
		}
	}
	rows := d.settle()
	for phone, n := range want {
		if got := slices.DeleteFunc(slices.Clone(rows), func(row calls.Row) bool { return row.Reporter != phone }); len(got) != n {
			t.Errorf("%q has the rows %s", phone, summary(got))
		}
	}
}

func TestOnlyItsSendersOwnSecondCallGivesARowItsPlace(t *testing.T) {
	const mothers, phone = "My mother is trapped at 14 Elm Street, across town", "555 0101"
	type reports = []report.Report
	for name, c := range map[string]struct {
		sent reports
		want string
	}{
		"their own":         {reports{ticks("a", trapped, phone), ticks("a", atElm, phone)}, "ope|12 Elm Street|555 0101|2"},
		"and taken back":    {reports{ticks("a", trapped, phone), ticks("a", atElm, phone), correcting(2, report.Report{Reporter: "a", Withdraws: true})}, "ope||555 0101|3"},
		"another's":         {reports{pinned(ticks("a", trapped, phone), 0, 10), ticks("a", mothers, phone)}, "ope||555 0101|1, ope|14 Elm Street|555 0101|1"},
		"after another's":   {reports{ticks("a", "My mother is trapped", phone), ticks("a", atElm, phone)}, "ope||555 0101|2, ope|12 Elm Street|555 0101|2"},
		"more, but nowhere": {reports{ticks("a", mothers, phone), ticks("a", "She is not breathing", phone)}, "ope|14 Elm Street|555 0101|2"},
	} {
		if got := summary(newBoard(newBench(t)).saveEach(c.sent...)); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestARowKeepsWhatAStandingMessageStillGives(t *testing.T) {
	call, word := pinned(ticks("a", trapped, "1"), 0, 10), pinned(says("a", "call us", "1"), 0, 10)
	for name, twice := range map[string][2]report.Report{"two calls": {call, call}, "two words": {word, word}, "a call and a word": {call, word}} {
		d := newBoard(newBench(t))
		d.saveEach(ticks("a", trapped, ""))
		d.saveEach(withID("b", "", twice[0]))
		before := whereabouts(d.saveEach(twice[1]))
		if after := whereabouts(d.saveEach(withID("w", "b", report.Report{Reporter: "a", Withdraws: true}))); before != "|10|1" || after != before {
			t.Errorf("%s: the rows were %s, and are %s", name, before, after)
		}
	}
}
