package rules

import (
	"slices"
	"strings"
	"testing"
)

// Split at its comma, the first would put every report that names the town at the church.
func TestAliasesThatOnlyCommasMayPartAreRefused(t *testing.T) {
	for _, cell := range []string{"St Mary, Belle Rive", "Big Rusty,Old Swing"} {
		_, err := ReadPlaces(strings.NewReader("name,aliases,lat,lon\nB,,29,-89\nA,\"" + cell + "\",29,-89"))
		wantError(t, cell, err, "line 3")
		wantError(t, cell, err, "with |")

		places, err := ReadPlaces(strings.NewReader("name,aliases,lat,lon\nA,\"" + cell + "|\",29,-89"))
		if err != nil || !slices.Equal(places[0].Aliases, []string{cell}) {
			t.Errorf("with the remedy, %q gave %+v, %v", cell, places, err)
		}
	}
}
