package identity

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// newScene makes a workload of a file in testdata, whose README gives the form.
func newScene(t *testing.T, file string) storm {
	t.Helper()
	text, err := os.ReadFile(file)
	must(t, err)
	var reports bytes.Buffer
	middle, start := geo.FromDegrees(29.50123, -90.50321), generate.Daily().Start
	for n, line := range strings.Split(strings.TrimSpace(string(text)), "\n") {
		if line == "" {
			start = start.Add(epoch)
			continue
		}
		fields := strings.Split(line, "|")
		r := generate.Report{Truth: strings.Trim(fields[0], "-")}
		r.ID, r.Reporter, r.Text, r.Producer, r.Received = fmt.Sprint(n), fmt.Sprint("r", n), fields[2], "p0", start.Add(time.Duration(n)*time.Second)
		if fields[1] != "" {
			var east, north int64
			r.Location = new(report.Location)
			_, err := fmt.Sscanf(fields[1]+",15", "%d,%d,%f", &east, &north, &r.Location.AccuracyM)
			must(t, err)
			r.Location.Lat, r.Location.Lon = middle.Move(east, north).Degrees()
		}
		must(t, json.NewEncoder(&reports).Encode(r))
	}
	s := storm{dir: t.TempDir()}
	must(t, os.WriteFile(filepath.Join(s.dir, workload.ReportsFile), reports.Bytes(), 0o600))
	must(t, os.WriteFile(filepath.Join(s.dir, workload.PlacesFile), []byte("name,aliases,lat,lon\n"), 0o600))
	must(t, os.WriteFile(filepath.Join(s.dir, workload.FleetFile), []byte(`{"producers": [{"id": "p0", "lat": 29.51, "lon": -90.49, "kbps": 256}]}`), 0o600))
	return s.withRules(t)
}

func TestFreelyWordedScenesShowEachEventOnce(t *testing.T) {
	files, err := filepath.Glob("testdata/*.scene")
	must(t, err)
	shown, wanted := 0, 0
	for _, file := range files {
		r, _ := newScene(t, file).score(t)
		t.Logf("%s: %d of %d", file, r.ShownOnce, r.Wanted)
		shown, wanted = shown+r.ShownOnce, wanted+r.Wanted
	}
	if wanted == 0 || 10*shown < 9*wanted {
		t.Errorf("%d of %d events are shown once, over all epochs", shown, wanted)
	}
}
