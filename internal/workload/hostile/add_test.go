package hostile

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/workload"
)

func TestAddedReportsKeepTheOrderOfArrival(t *testing.T) {
	dir := t.TempDir()
	o := Options{Shape: "city", Seed: 1, Cloudlets: 3, ReportsPerHour: 70, Start: time.Unix(1_800_000_000, 0), Duration: time.Hour, Epoch: time.Minute}
	city, err := New(o)
	if err != nil {
		t.Fatal(err)
	}
	o.Shape, o.ReportsPerHour = "wide", 200
	wide, err := New(o)
	if err != nil {
		t.Fatal(err)
	}
	if err := city.Write(dir); err != nil {
		t.Fatal(err)
	}
	if err := wide.AddTo(dir); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(dir, workload.ReportsFile))
	if err != nil {
		t.Fatal(err)
	}
	var last time.Time
	lines := 0
	for text := range bytes.Lines(data) {
		var line Line
		if err := json.Unmarshal(text, &line); err != nil || line.Received.Before(last) {
			t.Fatalf("after %v comes %s (%v)", last, text, err)
		}
		last, lines = line.Received, lines+1
	}
	if lines != 270 {
		t.Errorf("got %d reports, want 270", lines)
	}
}
