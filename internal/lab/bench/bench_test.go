package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// TestMain removes the folders that failed runs keep.
func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "bench-test-")
	if err = errors.Join(err, os.Setenv("TMPDIR", dir)); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	m.Run()
}

// smallRun is five epochs at six cloudlets.
func smallRun(t *testing.T, faults ...workload.Fault) Options {
	t.Helper()
	dir := t.TempDir()
	err := generate.Write(dir, generate.Options{
		Seed: 3, Cloudlets: 6, ReportsPerHour: 4800, Duration: 25 * time.Minute, RoundTrip: 100 * time.Millisecond, Loss: 0.02,
	})
	if err != nil {
		t.Fatal(err)
	}
	list, _ := json.Marshal(faults)
	write(t, filepath.Join(dir, workload.FaultsFile), string(list))
	return Options{
		Workload: dir, Epoch: 4 * time.Second, WorkloadEpoch: 5 * time.Minute, Warmup: 1,
		Window: "3", K: 5, PhotoShare: 1, Burst: 1, Seed: 1, Settle: 15 * time.Second,
	}
}

func write(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
		t.Fatal(err)
	}
}

func TestRealClusters(t *testing.T) {
	t.Parallel()
	program := clustertest.Build(t)

	// They all wait on the clock, so they go side by side.
	done := make(chan bool)
	go func() { done <- t.Run("a lying binary is caught", func(t *testing.T) { testLiar(t, program) }) }()
	go func() { done <- t.Run("the leading hub is killed", func(t *testing.T) { testFailover(t, program) }) }()
	t.Run("every fault leaves rankings exact", func(t *testing.T) { testFaults(t, program) })
	<-done
	<-done
}

func testFailover(t *testing.T, program string) {
	o := smallRun(t)
	o.Crest, o.Epoch, o.Epochs, o.PhotoShare = program, 6*time.Second, 1, 0
	o.Hubs, o.FailLeader = 3, workload.Kill
	var out, progress strings.Builder
	if err := Run(t.Context(), o, &out, &progress); err != nil {
		t.Fatalf("%v\n%s%s", err, &progress, &out)
	}
	if strings.Contains(out.String(), "\nranking_delay_worst_s=0.") {
		t.Errorf("the ranking came sooner than an election can:\n%s", &out)
	}
}

func testFaults(t *testing.T, program string) {
	var faults []workload.Fault
	for i, fault := range []string{workload.Cut, workload.Slow, workload.Kill, workload.Pause} {
		faults = append(faults, workload.Fault{AtS: 500, ForS: 250, Producer: fmt.Sprintf("p%03d", i+1), Fault: fault})
	}
	o := smallRun(t, faults...)
	o.Crest = program
	var out, progress strings.Builder
	if err := Run(t.Context(), o, &out, &progress); err != nil {
		t.Fatalf("%v\n%s%s", err, &progress, &out)
	}
	for _, want := range []string{"\nepochs_timed=4\n", "\nbytes_include_photos=1\n", "\nphoto_side_min_px=320\n", "\nviolations=0\n"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in:\n%s", want, &out)
		}
	}
	if strings.Contains(out.String(), "NaN") || !regexp.MustCompile(`revision [2-9]`).MatchString(progress.String()) {
		t.Errorf("a figure is absent, or no fault had any effect:\n%s%s", &progress, &out)
	}
}

func testLiar(t *testing.T, program string) {
	o := smallRun(t)
	o.Crest, o.Epochs, o.PhotoShare = filepath.Join(t.TempDir(), "liar"), 2, 0
	write(t, o.Crest, fmt.Sprintf(`#!/bin/sh
case $1 in
rank) %[1]q "$@" | sed 's/"score":/"score":1/' ;;
verify) echo "step 1 differs" >&2; exit 1 ;;
*) exec %[1]q "$@" ;;
esac
`, program))
	var out, progress strings.Builder
	err := Run(t.Context(), o, &out, &progress)
	if err == nil || !strings.Contains(progress.String(), "differs from crest rank: events[0]") || !strings.Contains(progress.String(), "step 1 differs") {
		t.Errorf("got %v after:\n%s", err, &progress)
	}
}

func TestBadRunsAreRefusedBeforeAnythingStarts(t *testing.T) {
	for want, spoil := range map[string]func(*Options){
		"--photo-share":            func(o *Options) { o.PhotoShare = 2 },
		"--epoch must":             func(o *Options) { o.Epoch = 0 },
		"spans 5 epochs of 5m0s":   func(o *Options) { o.Epochs = 5 },
		"give its path as --crest": func(o *Options) { o.Crest, o.PhotoShare = filepath.Join(o.Workload, "absent"), 0 },
		"holds no photos":          func(o *Options) { o.PhotoDir = o.Workload },
		`fault 1: the producer "zz" is`: func(o *Options) {
			write(t, filepath.Join(o.Workload, workload.FaultsFile), `[{"producer": "zz", "fault": "cut"}]`)
		},
		`line 1: the producer "zz" is`: func(o *Options) {
			write(t, filepath.Join(o.Workload, workload.ReportsFile), `{"producer": "zz", "received": "2027-01-05T10:00:00Z"}`)
		},
	} {
		o := smallRun(t)
		spoil(&o)
		var out strings.Builder
		if err := Run(t.Context(), o, &out, &out); err == nil || !strings.Contains(err.Error(), want) || out.Len() > 0 {
			t.Errorf("got %v and %q, want %q", err, &out, want)
		}
	}
}
