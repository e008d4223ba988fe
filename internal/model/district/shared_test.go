package district

import (
	"fmt"
	"strings"
	"testing"
)

func TestDistrictsThatShareOnlyACodeAreRefused(t *testing.T) {
	const layer = `{"type": "FeatureCollection", "features": [
		{"properties": {"FIPS": "22075", %[1]q: 1}, "geometry": {"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 0]]]}},
		{"properties": {"FIPS": "22075", %[1]q: 2}, "geometry": {"type": "Polygon", "coordinates": [[[2, 0], [3, 0], [3, 1], [2, 0]]]}}]}`
	if _, err := Parse("fire", fmt.Appendf(nil, layer, "DISTRICT")); err == nil || !strings.Contains(err.Error(), "DISTRICT") {
		t.Errorf("two districts give %v", err)
	}
	if _, err := Parse("fire", fmt.Appendf(nil, layer, "Shape_Area")); err != nil {
		t.Errorf("two parts give %v", err)
	}
}
