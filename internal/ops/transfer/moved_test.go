package transfer

import (
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/step/tally"
)

func TestAReportThatIsImportedAfterItsCloudletsMoveKeepsItsSite(t *testing.T) {
	old, standIn := geo.FromDegrees(29.45, -89.95), newStation(t, "p1")
	must(t, standIn.log.LearnSite(t.Context(), report.Site(old)))
	standIn.save(t, nil, report.Report{ID: "a", Text: "Fire", Here: true})
	file := standIn.export(t, "")
	for _, now := range []geo.Point{old, geo.FromDegrees(29.9, -90.6)} {
		to := newStation(t, "p1")
		must(t, to.log.LearnSite(t.Context(), report.Site(now)))
		expect(t, file, plain, 1, 0, to)
		expect(t, file, plain, 0, 1, to)
		saved := to.reports(t)[0]
		if f := tally.NewReader(standIn.rules).Read(&now, &saved); f.Place != old || saved.Relayed {
			t.Errorf("at %v, %+v puts the fire at %v", now, saved, f.Place)
		}
	}
}
