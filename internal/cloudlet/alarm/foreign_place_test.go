package alarm

import (
	"testing"

	"crest/internal/model/report"
)

func TestTheWordsOfAnUnknownLanguageAreNoPlace(t *testing.T) {
	const german = "Wir sind auf dem Dach eingeschlossen, bitte kommen Sie schnell"
	for _, c := range []struct {
		sent report.Report
		want string
	}{
		{report.Report{Text: german, Contact: "555-0142"}, ""},
		{report.Report{Text: german, Danger: true}, ""},
		{report.Report{Text: "نحن محاصرون على السطح أرسلوا قاربا", Danger: true}, ""},
		{report.Report{Text: german, Place: "12 Elm Street", Danger: true}, "12 Elm Street"},
	} {
		if rows := newBoard(newBench(t)).saveEach(c.sent); len(rows) != 1 || rows[0].Name != c.want {
			t.Errorf("%+v makes %s", c.sent, summary(rows))
		}
	}
}
