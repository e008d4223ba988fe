package feature

import (
	"slices"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAContactNamesNoEvent(t *testing.T) {
	for _, c := range []struct {
		text, contact string
		here          bool
		want          []string
	}{
		{"Trapped in the attic. Telegram duvalrios", "Telegram duvalrios", false, nil},
		{"House on fire, ask for María López", "maria lopez 555 0101", false, nil},
		{"Okonkwo Adaeze is trapped", "Adaeze", true, nil},
		{"Flooding, reach me at duval.rios@example.org", "duval.rios@example.org", true, nil},
		{"Fire at 45 Elm Street, Ana Ruiz", "Ana Ruiz, 45 Elm Street", false, []string{"45 Elm Street"}},
		{"Fire at Joe's Diner", "Joe's Diner, 555 0101", true, []string{"Joe's Diner"}},
		{"Zorbamart is on fire", "the manager of Zorbamart", false, []string{"Zorbamart"}},
	} {
		var got []string
		for _, p := range ExtractorOf(rules.Default().Vocabulary()).Extract(&report.Report{Text: c.text, Contact: c.contact, Here: c.here}, nil).Phrases {
			got = append(got, p.Text)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%q from %q names %q, want %q", c.text, c.contact, got, c.want)
		}
	}
}
