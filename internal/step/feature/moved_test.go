package feature

import (
	"reflect"
	"testing"

	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestAFormerSiteTravelsWithItsReport(t *testing.T) {
	e, former, present := NewExtractor(rules.Default()), geo.FromDegrees(29.5, -90.5), geo.FromDegrees(30.1, -91)
	for _, pin := range []*report.Location{nil, {Lat: 29.5, Lon: -90.5, AccuracyM: 10}, {Lat: 29.5123, Lon: -90.5123, AccuracyM: 10}} {
		for _, site := range []*geo.Point{&present, &former, nil} {
			f := e.Extract(&report.Report{Text: "Fire at Heron Market", Location: pin}, &former)
			f.FormerSite, f.PleaChance = &former, 0
			var w wire.Writer
			e.Encode(&w, &f, site)
			r := wire.NewReader(w)
			if got := e.Decode(r, site); r.End() != nil || !reflect.DeepEqual(got, f) {
				t.Errorf("at %v, %+v became %+v: %v", site, f, got, r.End())
			}
		}
	}
}
