package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

// pinned returns n reports, spread evenly over a square, that take turns at the texts.
func pinned(dice *rand.Rand, n int, middle geo.Point, sideM int64, texts ...string) (reports []report.Report) {
	for i := range n {
		lat, lon := middle.Move(dice.Int64N(sideM)-sideM/2, dice.Int64N(sideM)-sideM/2).Degrees()
		reports = append(reports, report.Report{Text: texts[i%len(texts)], Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: 15}})
	}
	return reports
}

func TestAFloodedTownIsOneEventWithItsArea(t *testing.T) {
	t.Parallel()
	r, dice, town := startWithPlaces(t), rand.New(rand.NewPCG(1, 2)), station.Move(6000, 5000)
	reports := slices.Concat(
		pinned(dice, 1500, town, 3000, "our street is flooded"),
		pinned(dice, 70, town.Move(400, 300), 80, "fire at Cypress School"),
		pinned(dice, 50, station.Move(-4000, 2000), 80, "banjir besar tolong kami", "air naik terus sampai dada", "rumah terendam semua"),
		pinned(dice, 3000, station, 20_000, "we have no power", "our roof collapsed", "we need food", "a tree fell on our car", "we smell a gas leak", "we need insulin"),
	)
	dice.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
	for batch := range slices.Chunk(reports, 500) {
		r.sendAll(batch)
	}
	got := r.await("with the flood first", func(got *ranking.Ranking) bool {
		return got.Complete && got.Producers[0].Cut == uint64(len(reports)) && len(got.Events) >= 3 && got.Events[0].Reporters >= 1470
	})
	flood := got.Events[0]
	if flood.Kind != "flood" || len(flood.Area) < 4 || flood.ExtentM > 3000 || got.Events[1].Kind != "fire" || got.Events[2].Reporters < 50 {
		t.Errorf("the scores are %s, and the flood is %+v", scores(got), flood)
	}
	if len(got.Events) > 3 && got.Events[3].Reporters > 5 {
		t.Errorf("households made an event: %s", scores(got))
	}

	var collection struct {
		Features []struct{ Geometry struct{ Type string } }
	}
	r.must(json.Unmarshal([]byte(r.read("/v1/rankings/latest.geojson")), &collection))
	if first, second := collection.Features[0].Geometry.Type, collection.Features[1].Geometry.Type; !strings.HasSuffix(first, "Polygon") || second != "Point" {
		t.Errorf("GeoJSON draws the flood as a %s and the fire as a %s", first, second)
	}
	_, first, _ := strings.Cut(r.read("/v1/rankings/latest.cap"), "<area>")
	if first, _, _ = strings.Cut(first, "</area>"); strings.Count(first, "<circle>") < 4 {
		t.Errorf("CAP gives the flood the area %s", first)
	}
	r.verified()
}

// The reports in testdata/shift were written by a model.
func TestEachIncidentOfAShiftTakesOneRow(t *testing.T) {
	t.Parallel()
	program := lay(t, 1).program
	rows := func(file string) (rows []string) {
		const dir = "testdata/shift/"
		out, err := exec.CommandContext(t.Context(), program, "rank", dir+file, "--fleet", dir+"fleet.json", "--places", dir+"places.csv").Output()
		var got ranking.Ranking
		if lines := bytes.Split(bytes.TrimSpace(out), []byte("\n")); err != nil || json.Unmarshal(lines[len(lines)-1], &got) != nil {
			t.Fatalf("ranking %s: %v: %s", file, err, out)
		}
		for _, e := range got.Events {
			rows = append(rows, fmt.Sprint(e.Title, slices.Sorted(slices.Values(e.Kinds))))
		}
		return rows
	}
	shift, places := rows("shift.jsonl"), []string{"Pelican", "Heron Flats", "Anne", "Civic Center", "Cypress", "Delta", "Magnolia", "Example Lane"}
	for _, place := range places {
		if len(shift) != len(places) || !slices.ContainsFunc(shift, func(row string) bool { return strings.Contains(row, place) }) {
			t.Fatalf("want a row for each of %q, got %q", places, shift)
		}
	}
	if home := rows("one-site-many-needs.jsonl"); len(home) != 1 || !strings.HasSuffix(home[0], "[flood fuel medical power rescue]") {
		t.Errorf("want one nursing home with five kinds, got %q", home)
	}
}
