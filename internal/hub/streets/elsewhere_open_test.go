package streets

import (
	"testing"

	"crest/internal/model/geo"
)

func TestAPleaFromAnExitOrAnotherBuildingIsNotDrawnOnTheHouse(t *testing.T) {
	path, house := bookOf(t, t.TempDir(), "address,lat,lon\n120 Magnolia St,29,-90\n"), geo.FromDegrees(29, -90)
	for mark, texts := range map[string][]string{
		"exit-number-drawn-as-house": {
			"We are trapped in our car just past exit 120 Magnolia St",
			"We are trapped! Trailer 120 Magnolia St",
		},
		"other-building-drawn-at-home": {
			"I live at 120 Magnolia St but I am trapped in the building where I work",
			"I live at 120 Magnolia St but we fled to the house next to the church and are trapped",
		},
	} {
		t.Run(mark, func(t *testing.T) {
			for _, text := range texts {
				if located(t, path, callOf(text), &house) == house {
					t.Errorf("%q is drawn on the house", text)
				}
			}
		})
	}
}
