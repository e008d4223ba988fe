package events

import (
	"testing"

	"crest/internal/model/district/districttest"
	"crest/internal/model/report"
)

func TestCarriedReportsWithNoPositionKeepTheirDistrict(t *testing.T) {
	s, home := newScene(t, 2), at(50_000, 0)
	s.rules().Districts, s.rules().DistrictK, s.rules().Sites["p0"] = districttest.Strips(2, 29, -90.75, 2, 0.5), 3, home
	s.sayAt("p0", 8, "Fire at Heron School", unpinned)
	before := s.want(s.rank(), "fire", 8)[0]
	for i, r := range s.logs["p0"] {
		r.Origin.ID, r.FormerSite = report.OriginID{Producer: "p0", Boot: 1, Counter: uint64(i + 1)}, (*report.Site)(&home)
		s.save("p1", r.Report)
	}
	s.ids = s.ids[1:]
	if after := s.want(s.rank(), "fire", 8)[0]; after.District != before.District {
		t.Errorf("it has gone from %q to %q", before.District, after.District)
	}
}
