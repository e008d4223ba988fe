package rules

import (
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestCloudletsTakeTheGazetteerOfAnyValidRulingsAndPlaces(t *testing.T) {
	name := rapid.StringOfN(rapid.SampledFrom([]rune("\x00 \ta\u00a0")), 1, 3, -1).Filter(func(name string) bool { return validateNames(name) == nil })
	aliases := rapid.SliceOfN(name, 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		g := withRulings(Rules{Places: []Place{{Name: name.Draw(t, "listed"), Aliases: aliases.Draw(t, "its aliases")}}},
			Ruling{Action: AddPlace, Name: name.Draw(t, "added"), Aliases: aliases.Draw(t, "its aliases"), Lat: new(1.0), Lon: new(1.0)},
			Ruling{Action: AddAlias, Name: name.Draw(t, "named"), Aliases: aliases.Draw(t, "more aliases")}).Gazetteer()
		for _, list := range []*placeList{g.file, g.ruled} {
			if err := checkPlaces(list.appendTo(nil)); err != nil {
				t.Fatal(err)
			}
		}
	})
}
