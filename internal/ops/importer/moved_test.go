package importer

import (
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

func TestAReportThatIsImportedAfterItsCloudletsMoveKeepsItsSite(t *testing.T) {
	old, r := geo.FromDegrees(29.45, -89.95), rules.Default()
	standIn := newStation(t, "p1")
	must(t, standIn.log.LearnSite(t.Context(), report.Site(old)))
	standIn.save(t, nil, report.Report{ID: "a", Text: "Fire", Here: true})
	var file strings.Builder
	_, err := Export{Producer: "p1", Rules: r}.Write(t.Context(), standIn.log, &file)
	must(t, err)
	for _, now := range []geo.Point{old, geo.FromDegrees(29.9, -90.6)} {
		to := newStation(t, "p1")
		must(t, to.log.LearnSite(t.Context(), report.Site(now)))
		expect(t, file.String(), Options{}, Counts{Saved: 1}, to)
		expect(t, file.String(), Options{}, Counts{Repeated: 1}, to)
		saved := to.reports(t)[0]
		if f := feature.NewExtractor(r).Extract(&saved, &now); f.Place != old || saved.Relayed != (now != old) {
			t.Errorf("at %v, %+v puts the fire at %v", now, saved, f.Place)
		}
	}
}
