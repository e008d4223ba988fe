package redact

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestNoStreetsNameMakesAHouseNumberACount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		house := fmt.Sprint(rapid.IntRange(1, 99999).Draw(t, "house"))
		text := rapid.SampledFrom(append([]string{"", "trapped,", "we live in"}, numbered...)).Draw(t, "before") + " " + house + " " +
			rapid.SampledFrom(counted).Draw(t, "name") + rapid.SampledFrom([]string{" ", " creek "}).Draw(t, "more") + rapid.SampledFrom(ways).Draw(t, "way")
		if text = rapid.SampledFrom([]func(string) string{strings.ToLower, strings.ToUpper}).Draw(t, "case")(text); strings.Contains(Text(text), house) {
			t.Errorf("%q became %q", text, Text(text))
		}
	})
}

func TestLessUsualAddressesAreHidden(t *testing.T) {
	for text, want := range map[string]string{
		"1800 Miles Road": "[no.] Miles Road", "17 Days": "[no.] Days", "the house is 4817 of Elm": "the house is [no.] of Elm", "3 of us": "3 of us",
		"mail jane.doe at gmail.com": "mail [e-mail]", "jane @ example.org now": "[e-mail] now", "Fire at St.Mary": "Fire at St.Mary",
		"Highway 90 at Oak Street": "Highway 90 at Oak Street",
	} {
		if got := Text(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
}

func TestAPleaKeepsItsWordsAndCounts(t *testing.T) {
	for _, text := range []string{
		"Trapped in attic.please hurry", "My mother is trapped at home.she cannot walk", "stuck at work.send a boat",
		"5 PEOPLE TRAPPED ON THE ROOF", "3 Kids trapped in a car", "4 Families need water",
	} {
		if got := Text(text); got != text {
			t.Errorf("%q became %q", text, got)
		}
	}
}
