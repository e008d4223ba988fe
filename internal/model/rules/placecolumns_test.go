package rules

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"crest/internal/model/geo"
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

func TestNationalGazetteersLoad(t *testing.T) {
	for _, file := range []string{
		"USPS\tGEOID\tANSICODE\tNAME\tLSAD\tFUNCSTAT\tALAND\tAWATER\tALAND_SQMI\tAWATER_SQMI\tINTPTLAT\tINTPTLONG      \n" +
			"LA\t2200100\t02403059\tQuillon City town\t43\tA\t15655575\t64300\t6.045\t0.025\t29.240000\t-90.020000     \n",
		"feature_id|feature_name|feature_class|state_name|county_name|map_name|date_created|prim_lat_dms|prim_long_dms|prim_lat_dec|prim_long_dec|source_lat_dec|source_long_dec\n" +
			"7|Lost Camp|Populated Place|Louisiana|Marisol|Unknown|06/04/1980|||0.0|0.0|0.0|0.0\n" +
			"8|Quillon City|Populated Place|Louisiana|Marisol|Dunlow|06/04/1980|291424N|0900112W|29.24|-90.02|29.5|-90.5\n",
	} {
		if places, err := ReadPlaces(strings.NewReader(file)); err != nil || len(places) != 1 || places[0].Name != "Quillon City" || places[0].At != geo.FromDegrees(29.24, -90.02) {
			t.Errorf("%q gives %v, %v", file, places, err)
		}
	}
}

func TestAGazetteerThatMayLoseASheetOrItsNamesIsRefused(t *testing.T) {
	if places, err := ReadPlaces(strings.NewReader("Shelter,Coordinator Name,Lat,Lon\nPlover Church,Ann Lee,29.4,-89.8")); err == nil || !strings.Contains(err.Error(), "Shelter") {
		t.Errorf("shelters give %v, %v", places, err)
	}
	for second, isRefused := range map[[3]any]bool{{"Pelican Bridge", 29.3, -89.9}: true, {"Ask the county for more", nil, nil}: false} {
		book := excelize.NewFile()
		_, err := book.NewSheet("Bridges")
		err = errors.Join(err, book.SetSheetRow("Sheet1", "A1", &[]any{"Name", "Lat", "Lon"}), book.SetSheetRow("Sheet1", "A2", &[]any{"Cypress School", 29.4, -89.9}),
			book.SetSheetRow("Bridges", "A1", &[]any{"Bridge", "Northing", "Easting"}), book.SetSheetRow("Bridges", "A2", new(second[:])))
		file, writeErr := book.WriteToBuffer()
		if err := errors.Join(err, writeErr); err != nil {
			t.Fatal(err)
		}
		if places, err := ReadPlaces(file); (err != nil && strings.Contains(err.Error(), "Bridges")) != isRefused {
			t.Errorf("%v gives %v, %v", second, places, err)
		}
	}
}
