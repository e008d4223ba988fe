package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/ranking"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
)

const (
	haiti, haitiRows     = "disaster/haiti_ushahidi_2010.csv", 2273
	houston, houstonRows = "disaster/houston_311_flooding_2017.csv", 2663
	// One call is listed twice, a millimetre apart.
	houstonReports = houstonRows - 1
)

// realFile skips the test if the public data sets are not beside the checkout.
func realFile(t *testing.T, name string) string {
	path := filepath.Join("../../../../shared/data", name)
	if _, err := os.Stat(path); err != nil {
		t.Skip(err)
	}
	return path
}

func TestRealFilesNeedNoFlags(t *testing.T) {
	for name, rows := range map[string]int{haiti: haitiRows, houston: houstonRows,
		"incidents/sandiego_get_it_done_2021.csv": 7417, "incidents/chicago_311_2021.csv": 3824} {
		file, err := os.ReadFile(realFile(t, name))
		must(t, err)
		reports, log, err := preview(t, string(file), Options{})
		if err != nil || len(reports) != rows {
			t.Fatalf("%s: %d reports, %v\n%s", name, len(reports), err, log)
		}
		full := 0
		for _, r := range reports {
			if strings.HasSuffix(r.Time, "Z") && r.Location != nil && r.Tags != nil && !strings.HasPrefix(r.ID, "row-") {
				full++
			}
		}
		if full < rows*98/100 {
			t.Errorf("%s: only %d of %d reports have their id, time, position and tags", name, full, rows)
		}
	}
}

const realFleet = `{"producers": [
	{"id": "delmas", "lat": 18.55, "lon": -72.30, "kbps": 512}, {"id": "leogane", "lat": 18.50, "lon": -72.60, "kbps": 512},
	{"id": "bellaire", "lat": 29.70, "lon": -95.45, "kbps": 512}, {"id": "aldine", "lat": 29.90, "lon": -95.35, "kbps": 512}]}`

func TestHaitiAndHoustonThroughARealCluster(t *testing.T) {
	places, files := realFile(t, "gazetteer/places.json"), map[string]int{realFile(t, haiti): haitiRows, realFile(t, houston): houstonReports}
	program, scratch := clustertest.Build(t), t.TempDir()
	crest := func(args ...string) string {
		cmd, stderr := exec.CommandContext(t.Context(), program, args...), &bytes.Buffer{}
		cmd.Stderr = stderr
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("crest %v: %v\n%s", args, err, stderr)
		}
		return string(out)
	}
	write := func(name, content string) string {
		must(t, os.WriteFile(filepath.Join(scratch, name), []byte(content), 0o600))
		return filepath.Join(scratch, name)
	}
	dir := filepath.Join(scratch, "cluster")
	crest("init", "--dir", dir, "--fleet", write("fleet.json", realFleet), "--places", places, "--epoch", "2s", "--window", "all")
	c, err := cluster.Load(dir)
	must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var up errgroup.Group
	up.Go(func() error { return cluster.Up(ctx, dir, io.Discard) })
	stop := func() { cancel(); must(t, up.Wait()) }
	defer stop()

	for file, reports := range files {
		first, second := crest("import", file, "--dir", dir, "--over", "2s"), crest("import", file, "--dir", dir)
		if !strings.Contains(first, fmt.Sprint(reports, " saved,")) || !strings.Contains(second, " 0 saved,") {
			t.Errorf("%s: first %q, then %q", file, first, second)
		}
	}
	published := awaitRanking(t, c, haitiRows+houstonReports)
	if !slices.ContainsFunc(inCountry(published, true), func(e ranking.Event) bool { return e.Kind == "flood" }) {
		t.Errorf("no flood in Texas among %+v", published.Events)
	}
	// Most of Haiti's rows lack both food and water. Which of those titles a row depends on where the epochs cut the import.
	if hungry := slices.DeleteFunc(inCountry(published, false), func(e ranking.Event) bool { return !slices.Contains(e.Kinds, "food") }); len(hungry) < 8 {
		t.Errorf("only %d of Haiti's rows lack food, among %+v", len(hungry), published.Events)
	}
	var uncut ranking.Ranking
	must(t, json.Unmarshal([]byte(crest("rank", realFile(t, haiti), "--places", places)), &uncut))
	if !slices.ContainsFunc(inCountry(uncut, false), func(e ranking.Event) bool { return e.Kind == "food" }) {
		t.Errorf("no food event in Haiti among %+v", uncut.Events)
	}
	steps := write("steps.json", string(get(t, c, "/v1/steps")))
	stop()
	crest("verify", "--dir", dir)

	var exports string
	for _, node := range c.Cloudlets {
		exports += crest("export", "--dir", dir, node.ID)
	}
	var again ranking.Ranking
	for line := range strings.Lines(crest("rank", write("all.jsonl", exports), "--steps", steps)) {
		if again = (ranking.Ranking{}); json.Unmarshal([]byte(line), &again) == nil && again.Epoch == published.Epoch && again.Revision == published.Revision {
			break
		}
	}
	if !slices.EqualFunc(published.Events, again.Events, func(a, b ranking.Event) bool { return a.ID == b.ID && a.Score == b.Score }) {
		t.Errorf("the cluster published %+v, and its exports rank as %+v", published.Events, again.Events)
	}
}

// inCountry returns the events that lie in Texas, or else those in Haiti.
func inCountry(r ranking.Ranking, texas bool) []ranking.Event {
	return slices.DeleteFunc(slices.Clone(r.Events), func(e ranking.Event) bool { return e.Location == nil || e.Location.Lat > 25 != texas })
}

// awaitRanking returns the first ranking seen that counts all the reports.
func awaitRanking(t *testing.T, c *cluster.Cluster, reports uint64) (latest ranking.Ranking) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		latest = ranking.Ranking{}
		must(t, json.Unmarshal(get(t, c, "/v1/rankings/latest"), &latest))
		var counted uint64
		for _, p := range latest.Producers {
			counted += p.Cut
		}
		if counted == reports {
			return latest
		}
	}
	t.Fatalf("no ranking counts %d reports; the latest has %+v, and lacks %+v", reports, latest.Producers, latest.Missing)
	return latest
}

func get(t *testing.T, c *cluster.Cluster, path string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Hubs[0].URL+path, nil)
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	must(t, err)
	return body
}
