package district_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"crest/internal/model/district"
	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
)

func TestAMapSurvivesJSON(t *testing.T) {
	m, back := districttest.Strips(3, -1, -0.1, 2, 0.1), &district.Map{}
	data, _ := json.Marshal(m)
	if err := json.Unmarshal(data, back); err != nil || !reflect.DeepEqual(m.All(), back.All()) || !reflect.DeepEqual(m.Grid(), back.Grid()) {
		t.Errorf("%s gives %v, %v", data, back.All(), err)
	}
}

func TestAGridGivesEveryPointTheNearestDistrict(t *testing.T) {
	grid, err := district.ParseGrid(districttest.Strips(3, 29, -90, 1, 1).Grid().Encode())
	if err != nil {
		t.Fatal(err)
	}
	for lon, want := range map[float64]int{-170: 0, -89.05: 0, -88.95: 1, -88.05: 1, -87.95: 2, 170: 2} {
		for _, lat := range []float64{-80, 29.01, 29.99, 80} {
			if got := grid.At(geo.FromDegrees(lat, lon)); got != want {
				t.Errorf("%v, %v is in district %d", lat, lon, got)
			}
		}
	}
}

func FuzzStoredForms(f *testing.F) {
	m := districttest.Strips(2, 29, -90, 0.1, 1)
	data, _ := json.Marshal(m)
	f.Add(data)
	f.Add(m.Grid().Encode())
	f.Fuzz(func(_ *testing.T, data []byte) {
		if grid, err := district.ParseGrid(data); err == nil {
			grid.At(geo.Point{})
		}
		if m := new(district.Map); m.UnmarshalJSON(data) == nil {
			m.Grid().At(geo.Point{})
		}
	})
}
