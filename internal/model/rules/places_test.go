package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
)

func TestAGazetteerIsReadAsItWasMeant(t *testing.T) {
	for file, want := range map[string]string{
		"Facility Name,Contact Name,City,Lat,Lon\nHeron Market,Ann,Marisol,29,-89": `"Heron Market" [] 29 -89`,
		"City,Lat,Longitude (W)\nMarisol,29,89":                                    `"Marisol" [] 29 -89`,
		"name,aliases,lat,lon\nA,\"Big Rusty; Swing, Old\",29,-89":                 `"A" ["Big Rusty" "Swing, Old"] 29 -89`,
		"name,alternatenames,lat,lon\nA,\"Big Rusty,Old Swing\",29,-89":            `"A" ["Big Rusty" "Old Swing"] 29 -89`,
		"name,aliases,lat,lon\nA,\"Swing, Old\",29,-89\nB,c|d,29,-89":              `"A" ["Swing, Old"] 29 -89`,
	} {
		places, err := ReadPlaces(strings.NewReader(file))
		if err != nil {
			t.Errorf("%q: %v", file, err)
			continue
		}
		lat, lon := places[0].At.Degrees()
		if got := fmt.Sprintf("%q %q %v %v", places[0].Name, places[0].Aliases, lat, lon); got != want {
			t.Errorf("%q gave %s", file, got)
		}
	}
	for file, want := range map[string]string{
		"name,lat,lon\nA,29,-89\nB,0,0":                         "line 3: 0, 0",
		"Shelter,City,Lat,Lon\nHeron Market,Marisol,29,-89":     `"Shelter"`,
		"School Name,District Name,Lat,Lon\nEgret,North,29,-89": "may hold the name",
	} {
		_, err := ReadPlaces(strings.NewReader(file))
		wantError(t, file, err, want)
	}
}

func TestJoinedAliasesComeBack(t *testing.T) {
	for _, aliases := range [][]string{{"Swing, Old"}, {"a; b"}, {"a, b", "c"}} {
		places, err := ReadPlaces(strings.NewReader("name,aliases,lat,lon\nA,\"" + JoinAliases(aliases) + "\",1,2"))
		if err != nil || !slices.Equal(places[0].Aliases, aliases) {
			t.Errorf("%q came back as %+v, %v", aliases, places, err)
		}
	}
}

func TestAPlaceWithAWrongSignOrASwapIsRefused(t *testing.T) {
	sites := map[string]geo.Point{"p0": geo.FromDegrees(29.35, -89.95)}
	for at, refused := range map[[2]float64]bool{{29.5, 89.7}: true, {-89.7, 29.5}: true, {-29.5, -89.7}: true, {29.5, -89.7}: false, {40.7, -74}: false} {
		if err := CheckReach([]Place{{Name: "A", At: geo.FromDegrees(at[0], at[1])}}, sites); (err != nil) != refused {
			t.Errorf("%v: %v", at, err)
		}
	}
}
