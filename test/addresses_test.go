package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

func TestARunningHubPlacesCallsByTheirAddresses(t *testing.T) {
	t.Parallel()
	r, file := start(t, 1), filepath.Join(t.TempDir(), "parish.csv")
	r.must(os.WriteFile(file, []byte("LON,LAT,NUMBER,STREET,CITY\n-90.49,29.11,120,OAK STREET,GARZA\n-90.11,29.92,120,OAK STREET,BELMAR\n"), 0o600))
	if out, err := r.crest("addresses", file, "--dir", r.Dir); err != nil {
		t.Fatal(out, err)
	}
	want := map[string]geo.Point{
		"We are trapped at 120 Oak St":               geo.FromDegrees(29.11, -90.49),
		"My mother is trapped at 120 Oak St, Belmar": geo.FromDegrees(29.92, -90.11),
		"We are trapped at 120 Oak St, Tamarack":     nowhere,
	}
	for text := range want {
		r.send(0, &report.Report{Reporter: fmt.Sprint("r", len(text)), Text: text})
	}
	var page struct {
		Calls []struct {
			Text     string
			Location *ranking.Location
		}
	}
	r.await("by which the calls have come", func(*ranking.Ranking) bool {
		body, err := r.hub.Get(t.Context(), "/v1/calls")
		return err == nil && json.Unmarshal(body, &page) == nil && len(page.Calls) == len(want)
	})
	for _, c := range page.Calls {
		at := nowhere
		if c.Location != nil {
			at = geo.FromDegrees(c.Location.Lat, c.Location.Lon)
		}
		if at != want[c.Text] {
			t.Errorf("%q is at %+v", c.Text, c.Location)
		}
	}
}
