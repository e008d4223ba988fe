package rules

import (
	"slices"
	"strings"
	"testing"
)

func TestAGazetteerLosesNoAliasAndNoName(t *testing.T) {
	for _, file := range []string{"name,aliases,lat,lon\nA,b;c,29,-89\nD,e|f,30,-89", "Name,Alias 1,Alias 2,lat,lon\nA,b,c,29,-89"} {
		if places, err := ReadPlaces(strings.NewReader(file)); err != nil || !slices.Equal(places[0].Aliases, []string{"b", "c"}) {
			t.Errorf("%q gives %v, %v", file, places, err)
		}
	}
	if places, err := ReadPlaces(strings.NewReader("School,District Name,lat,lon\nCypress School,Marisol Unified,29,-89")); err == nil || !strings.Contains(err.Error(), "School") {
		t.Errorf("schools give %v, %v", places, err)
	}
}
