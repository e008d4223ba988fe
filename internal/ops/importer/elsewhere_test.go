package importer

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/ops/cluster"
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

func TestAHeldReportIsSaved(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case tracesPath:
			fmt.Fprintln(w, `{"end": {"senders": true, "link": "up"}}`)
		case savedPath:
			body, _ := io.ReadAll(r.Body)
			fmt.Fprint(w, strings.Repeat(`{"status": 404}`+"\n", strings.Count(string(body), "\n")))
		default:
			fmt.Fprintln(w, `{"status": 202, "producer": "p0", "held": true}`)
		}
	}))
	defer server.Close()
	expect(t, "text\nFire", Options{}, Counts{Saved: 1}, &station{Cloudlet: Cloudlet{ID: "p0", URL: server.URL}})
}

func TestALongFileIsSortedOnDiskAndLosesNothing(t *testing.T) {
	const rows = heldRows + 3
	var file strings.Builder
	file.WriteString("ID,Time,Text,Phone,Category,Lat,Lon,Life in danger\n")
	for n := rows; n > 0; n-- {
		fmt.Fprintf(&file, "%d,%d,Fire,504-555-0100,Peñón,29.4,-89.8,yes\n", n, 1_800_000_000+n)
	}
	s := newStation(t, "p0")
	expect(t, file.String(), Options{}, Counts{Saved: rows}, s)
	saved := s.reports(t)
	for i, r := range saved {
		want := saved[rows-1] // which never left memory
		want.ID, want.Time = fmt.Sprint(i+1), time.Unix(1_800_000_001+int64(i), 0).UTC().Format(time.RFC3339)
		if want.Row = r.Row; r.Row == 0 || !reflect.DeepEqual(r, want) {
			t.Fatalf("report %d is %+v", i+1, r)
		}
	}
}

func TestAClustersRetiredAndRevokedCloudletsAreKnown(t *testing.T) {
	hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"cloudlets": [{"id": "a"}, {"id": "b", "retired": {"by": "ann"}}, {"id": "c", "revoked": true}]}`)
	}))
	defer hub.Close()
	got, err := retiredIn(t.Context(), &cluster.Cluster{Hubs: []cluster.Node{{URL: hub.URL}}})
	if err != nil || got["a"] || !got["b"] || !got["c"] {
		t.Errorf("%v, %v", got, err)
	}
}
