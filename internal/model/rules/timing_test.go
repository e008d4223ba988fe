package rules

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/model/district/districttest"
	"crest/internal/model/geo"
)

func TestTheLeadLetsTheLineCarryAFirstCatalog(t *testing.T) {
	for _, c := range []struct {
		cloudlets, districts int
		kbps                 int64
		epoch, lead          time.Duration
		leastRoom            int64
	}{
		{100, 0, 0, 5 * time.Minute, 10 * time.Second, 1 << 40},
		{400, 0, 0, 5 * time.Minute, 37 * time.Second, 1 << 40},
		{400, 0, 512, 5 * time.Minute, 47 * time.Second, 4900},
		{1000, 0, 2000, 5 * time.Minute, 33 * time.Second, 4800},
		{1000, 64, 2000, 5 * time.Minute, 120 * time.Second, 12_500},
		{1000, 64, 2000, time.Minute, 24 * time.Second, 2500},
		{2000, 300, 2000, 5 * time.Minute, 35 * time.Second, 1800},
		{1000, 64, 1_000_000, 5 * time.Minute, 42 * time.Second, 1_000_000},
	} {
		r := &Rules{Settings: Default().Settings, Sites: map[string]geo.Point{}, HubKbps: c.kbps, DistrictK: 10}
		r.Settings.EpochMs = c.epoch.Milliseconds()
		for i := range c.cloudlets {
			r.Sites[fmt.Sprint(i)] = geo.Point{}
		}
		if c.districts > 0 {
			r.Districts = districttest.Strips(c.districts, 29, -90, 0.5, 0.1)
		}
		frame, err := FromEntries(r.Frame())
		if err != nil || r.Timing().Lead() != c.lead || frame.Timing().Lead() != c.lead || r.CatalogRoom(len(r.Sites)) < c.leastRoom {
			t.Errorf("%+v: the lead is %v, with room for %d bytes; %v", c, r.Timing().Lead(), r.CatalogRoom(len(r.Sites)), err)
		}
	}
}
