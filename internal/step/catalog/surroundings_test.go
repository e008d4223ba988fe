package catalog

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

func TestAClosingGoesByItsSurroundingsAsTheyWere(t *testing.T) {
	const ruling, west, east = 3, 4, 5
	r := rules.Default()
	for _, c := range []struct {
		grows   ID
		pinEast int64
		before  uint64
		want    ID
		closed  bool
	}{
		{east, 2120, ruling, west, true},
		{east, 2120, 0, east, false},
		{east, 2120, ruling + 1, east, false},
		{east, 2180, ruling, east, false},
		{west, 2180, ruling, east, false},
		{west, 2180, 0, west, false},
		{west, 2120, ruling, west, true},
	} {
		known := example()
		known.Orders = []Order{{Seq: ruling, Action: rules.Resolve, Events: []ID{west}, LastID: 9, Around: known.SurroundingsOf([]ID{west}, NewKinds(r))}}
		grown := known.Find(c.grows)
		grown.LogScore, grown.Shape = 20, []Disc{{grown.Shape[0].Centre, 250}}
		view := known.View(r)
		lat, lon := origin.Move(c.pinEast, 0).Degrees()
		f := feature.NewExtractor(r).Extract(&report.Report{Text: "fire", Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: 10}}, nil)
		if got := NewMatcher(view, r).Place(&f, nil, c.before); got.Event < 0 || view.Events[got.Event].ID != c.want || got.Closed != c.closed {
			t.Errorf("%+v is placed %+v", c, got)
		}
	}
}
