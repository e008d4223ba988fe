package events

import (
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/report"
)

func TestAnEventFollowsItsOnlyReportsCorrectedLandmark(t *testing.T) {
	s, right := newScene(t, 1), at(7000, 0)
	near := func(name string, p geo.Point, corrects uint64) report.Report {
		lat, lon := p.Degrees()
		return report.Report{Reporter: "a", Text: "Building collapsed", Place: "31 Birch Street", Landmark: &report.Landmark{Name: name, Lat: lat, Lon: lon}, Corrects: corrects}
	}
	s.save("p0", near("Heron Market", origin, 0))
	s.rank()
	s.save("p0", near("Pelican School", right, 1))
	r := s.after(3)
	shown := r.Events[0].Location
	knownbug.Always(t, "event-keeps-wrong-landmark", wrongIf(geo.FromDegrees(shown.Lat, shown.Lon).Distance(right) > 1000, r))
}
