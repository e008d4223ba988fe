package streets

import (
	"testing"

	"crest/internal/model/geo"
)

func TestANumberWithAStrokeIsDrawnOnNoOtherHouse(t *testing.T) {
	path := bookOf(t, t.TempDir(), "address,lat,lon\n12 Elm St,29.01,-90\n12B Elm St,29.02,-90\n4 Elm St,29.03,-90\n45-12 Elm St,29.04,-90\n124 Elm St,29.05,-90\n45 Elm St,29.06,-90\n")
	site := geo.FromDegrees(29, -90)
	for house, want := range map[string]geo.Point{
		"12/B": geo.FromDegrees(29.02, -90), "45-12": geo.FromDegrees(29.04, -90), "12-4": {}, "12/4": {}, "45-14": {}, "4/12": {},
	} {
		if got := located(t, path, callOf("We are trapped at "+house+" Elm Street"), &site); got != want {
			t.Errorf("%s is drawn at %v", house, got)
		}
	}
}
