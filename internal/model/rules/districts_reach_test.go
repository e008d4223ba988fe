package rules

import (
	"testing"

	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
)

func TestDistrictsWithTheLatitudeFirstAreRefused(t *testing.T) {
	sites := map[string]geo.Point{"ponce": geo.FromDegrees(18, -66.6), "orlando": geo.FromDegrees(28.5, -81.4)}
	right, swapped := districttest.Strips(2, 18.2, -66.5, 0.2, 0.2), districttest.Strips(2, -66.5, 18.2, 0.2, 0.2)
	if CheckDistricts(right, sites) != nil || CheckDistricts(swapped, nil) != nil || CheckDistricts(swapped, sites) == nil {
		t.Error("only districts that are far from all known sites should be refused")
	}
}
