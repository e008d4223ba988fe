package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

func TestARetiredCloudletGetsNoRow(t *testing.T) {
	all := northAndSouth(t)
	all[0].Retired = true
	file := "text,producer,phone,lat,lon\na,north,,,\nb,,,30,-90\n"
	for n := range 8 {
		file += fmt.Sprintf("c,,504555010%d,,\n", n)
	}
	if expect(t, file, Options{}, Counts{Saved: 10}, all...); all[0].log.Head() != 0 {
		t.Errorf("the retired cloudlet holds %q", all[0].texts(t))
	}
}

func TestAnImportedHereIsNotTheCloudletThatTakesIt(t *testing.T) {
	s, site := newStation(t, "p0"), geo.FromDegrees(29, -90)
	expect(t, "text,producer\nThere is a fire right here,\nThere is a fire right here,p0", Options{}, Counts{Saved: 2}, s)
	for i, r := range s.reports(t) {
		if f := feature.NewExtractor(rules.Default()).Extract(&r, &site); (f.Source != feature.Nowhere) != (i == 1) {
			t.Errorf("row %d is placed as %+v", i+1, f)
		}
	}
}

func TestMovedReportsKeepTheirPlaceAndOldOnesAreNoNews(t *testing.T) {
	from, to, site := newStation(t, "p1"), newStation(t, "p0"), geo.FromDegrees(29.45, -89.95)
	r := rules.Default()
	r.Sites = map[string]geo.Point{"p1": site}
	must(t, from.log.SetClock(time.Now().Add(-24*time.Hour), time.Now(), 0))
	from.save(t, nil, report.Report{Text: "counted"}, report.Report{Text: "never counted"})
	from.log.Counted(1)
	must(t, from.log.SetClock(time.Now(), time.Now(), 0))
	from.save(t, nil, report.Report{ID: "a", Text: "Fire", Here: true})
	var file strings.Builder
	_, err := Export{Producer: "p1", Rules: r}.Write(t.Context(), from.log, &file)
	must(t, err)

	expect(t, file.String(), Options{}, Counts{Saved: 2, Repeated: 1}, to)
	expect(t, file.String(), Options{}, Counts{Repeated: 3}, to)
	moved := to.reports(t)
	if f := feature.NewExtractor(r).Extract(&moved[1], new(geo.FromDegrees(29.35, -89.95))); moved[0].Text != "never counted" || f.Place != site {
		t.Errorf("%+v were moved, and the fire is at %v", moved, f.Place)
	}
	expect(t, file.String(), withFlags(reportfile.Options{Columns: []string{"lapsed="}}), Counts{Saved: 1, Repeated: 2}, to)
}

func TestAHeldReportIsSaved(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == savedPath {
			fmt.Fprint(w, strings.Repeat(`{"status": 404}`+"\n", 3))
		} else {
			fmt.Fprintln(w, `{"status": 202, "producer": "p0", "held": true}`)
		}
	}))
	defer server.Close()
	expect(t, "text\nFire", Options{}, Counts{Saved: 1}, &station{Cloudlet: Cloudlet{ID: "p0", URL: server.URL}})
}
