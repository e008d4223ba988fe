package redact

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAViewerReadsDistancesAndHeadCounts(t *testing.T) {
	for _, text := range []string{
		"Flooding 6 km W of Harbor Market", "Road blocked 14 km NE of Jacmel", "crash 2.5 miles south-east of town",
		"Sunrise Care Home flooded, 12 residents trapped", "Heron Nursing Home: 40 residents are trapped", "Roof gone 3 people hurt",
		"Fire at Bayou School, 25 children missing", "HARBOR APARTMENTS - 30 PEOPLE STUCK", "Sunrise Care Home: water inside, 9 residents trapped",
	} {
		if err := redactsTo(text, text); err != nil {
			t.Error(err)
		}
	}
	for text, want := range map[string]string{
		"Fire at 45 Elm Street, 12 residents trapped": "Fire at [no.] Elm Street, 12 residents trapped",
		"Old Mill, on queens gate, 12 people hurt":    "Old Mill, on queens gate, [no.] people hurt",
		"3 km W of 45 Elm Street":                     "3 km W of [no.] Elm Street",
		"flooded 17 Miles West Road":                  "flooded [no.] Miles West Road",
		"flooded, call 555 0100 people trapped":       "flooded, call [phone] people trapped",
		"45 Elm Street, apt 12 residents trapped":     "[no.] Elm Street, apt [no.] residents trapped",
	} {
		if err := redactsTo(text, want); err != nil {
			t.Error(err)
		}
	}
}

func TestAHouseNumberIsNoHeadCount(t *testing.T) {
	troubles, buildings := sceneWords()
	rapid.Check(t, func(t *rapid.T) {
		word := rapid.OneOf(rapid.SampledFrom(troubles), rapid.SampledFrom(buildings)).Filter(func(w string) bool { return !opens(w+" ", nil) }).Draw(t, "word")
		street := rapid.SampledFrom([]string{"Calle %s", "Av. del %s", "%s Lane", "%s at Queens Gate", "%s in Hauptstraße", "%s, flat"}).Draw(t, "street")
		gap := rapid.SampledFrom([]string{" ", ", ", ": ", " - ", " #", " no. "}).Draw(t, "gap")
		text := fmt.Sprintf(street, word) + gap + "417" + rapid.SampledFrom([]string{" residents trapped", " personas atrapadas", " people are hurt"}).Draw(t, "after")
		if got := Text(text); strings.Contains(got, "417") {
			t.Errorf("%q became %q", text, got)
		}
	})
}
