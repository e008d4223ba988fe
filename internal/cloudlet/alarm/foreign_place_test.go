package alarm

import (
	"strings"
	"testing"

	"crest/internal/model/report"
)

func TestAnAddressInAnUnknownLanguageStaysThePlace(t *testing.T) {
	for text, want := range map[string]string{
		"Estamos presos na Rua Augusta 122": "Rua Augusta 122", "Wir sind eingeschlossen in der Hauptstraße 12": "Hauptstraße 12",
		"Siamo bloccati in Via Roma 5 aiuto": "Via Roma", "Tulong po 3 kami dito sa bubong": "",
	} {
		r := newBoard(newBench(t)).saveEach(report.Report{Text: text, Danger: true})
		if len(r) != 1 || !strings.HasPrefix(r[0].Name, want) || want == "" && r[0].Name != "" {
			t.Errorf("%q makes %s", text, summary(r))
		}
	}
}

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
