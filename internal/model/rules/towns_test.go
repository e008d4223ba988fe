package rules

import (
	"strings"
	"testing"
)

func TestATownIsNotNamedForItsRegion(t *testing.T) {
	for header, want := range map[string]string{
		"city,admin_name": "first", "City,Province name": "first", "Town,District name": "first", "City,Name of region": "first", "city,admin1_name": "first",
		"City,District hospital name": "second",
	} {
		places, err := ReadPlaces(strings.NewReader(header + ",lat,lng\nfirst,second,29.3,-89.9"))
		if err != nil || places[0].Name != want {
			t.Errorf("%s: %v, %v", header, places, err)
		}
	}
}
