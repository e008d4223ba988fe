package feature

import (
	"strings"
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestTheTownSaysWhichDistrictInAnyOrder(t *testing.T) {
	districts, r := []string{"Midtown", "Oak Heights", "Belcourt"}, rules.Default()
	inGarza, inBelmar := garza.Move(2000, 0), belmar.Move(2000, 0)
	r.Places = []rules.Place{{Name: "Garza", At: garza}, {Name: "Belmar", At: belmar}}
	for _, name := range districts {
		r.Places = append(r.Places, rules.Place{Name: name, At: inGarza}, rules.Place{Name: name, At: inBelmar})
	}
	e := NewExtractor(r)
	for wording, isInGarza := range map[string]bool{
		"Flooding in ~, Garza": true, "Flooding in ~ in Garza": true, "Garza: flooding in ~": true, "~ in Garza is flooded": true, "Flooding in the ~ area of Garza": true,
		"Flooding|~, Garza": true, "Flooding in ~|Garza": true, "Flooding in Garza|~": true, "Flooding in Garza, ~": true, "In Garza, ~ is flooded": true, "Flooding in ~ Garza": true,
		"Flooding in ~": false, "We left Garza. Flooding in ~": false,
	} {
		for _, name := range districts {
			text, box, _ := strings.Cut(strings.Replace(wording, "~", name, 1), "|")
			f := e.ExtractAt(&report.Report{Text: text, Place: box}, Where{&belmarSite, twoTownFleet})
			if f.Source != Gazetteer || (f.Place.Distance(garza) <= 2100) != isInGarza {
				t.Errorf("%q, with the place %q, is %d m from Garza", text, box, f.Place.Distance(garza))
			}
		}
	}
}
