package bench

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/base/ports"
	"crest/internal/model/fleet"
	"crest/internal/ops/cluster"
	"crest/internal/ops/cluster/clustertest"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload/generate"
)

func TestHostsWithEmulatedLinesAndDistricts(t *testing.T) {
	t.Parallel()
	o := Options{
		Workload: t.TempDir(), Crest: clustertest.Build(t), Epoch: 6 * time.Second, WorkloadEpoch: 5 * time.Minute,
		Epochs: 2, Window: "3", K: 5, DistrictK: 3, Hubs: 1, Burst: 1, CallShare: 0.02, Settle: 12 * time.Second,
	}
	must(t, generate.Write(o.Workload, generate.Options{
		Seed: 3, Cloudlets: 4, ReportsPerHour: 2400, Duration: 10 * time.Minute,
		Hardships: generate.Hardships{Districts: 2, Meshed: 0.5, HubLine: fleet.HubLine{InKbps: 2000, OutKbps: 1000}},
	}))
	in, err := readSetting(o)
	must(t, err)
	free, err := ports.Free(2) // A hub also takes the port after its own.
	must(t, err)
	p := newProduct(o, in, t.TempDir())
	_, err = p.command(t.Context(), append([]string{"init", "--dir", p.clusterDir(), "--hub-hosts", strings.Replace(free[0], "127.0.", "127.2.", 1)}, p.flags...)...)
	must(t, err)

	plan := Plan{Options: o, Start: rehearsal.EpochStart(time.Now().Add(10*time.Second), o.Epoch).Add(o.Epoch)}
	machines := []Host{{Node: cluster.Node{ID: "h0"}}, {Part: 0, Parts: 2}, {Part: 1, Parts: 2}}
	var folders []string
	var running sync.WaitGroup
	for _, h := range machines {
		h.Plan, h.Cluster, h.Dir = plan, p.clusterDir(), t.TempDir()
		folders = append(folders, h.Dir)
		running.Go(func() { runHost(t.Context(), t, h) })
	}
	running.Wait()

	gather := func() (string, error) {
		var out strings.Builder
		err := Gather(t.Context(), o.Workload, o.Crest, folders, &out, &out)
		return out.String(), err
	}
	out, err := gather()
	if err != nil || !strings.Contains(out, "4 of 4 cloudlets") || strings.Contains(out, "_mean=0\n") || strings.Contains(out, "district_rankings_checked=0\n") || strings.Contains(out, "recounted_rows=0\n") {
		t.Fatalf("got %v, and want a complete ranking and every figure in:\n%s", err, out)
	}
	if !strings.Contains(out, "push arrived") || !strings.Contains(out, "leader until the commit") || !strings.Contains(out, "call_delay_median_s") || strings.Contains(out, "calls_timed=0\n") {
		t.Errorf("want the phases, the shares and the calls in:\n%s", out)
	}
	path := filepath.Join(folders[0], "h0"+recordSuffix)
	hub, err := readHostRecord(path)
	must(t, err)
	for _, seen := range hub.Hub.Epochs[1].Districts {
		seen.Rankings[0], seen.Rankings[1] = seen.Rankings[1], seen.Rankings[0]
	}
	clear(hub.Hub.Calls)
	must(t, hub.write(path))
	if out, err := gather(); err == nil || !strings.Contains(out, "the district") || !strings.Contains(out, "the board showed") {
		t.Errorf("with two districts' rankings swapped and no calls, got %v after:\n%s", err, out)
	}
}

func TestPartsHoldEachCloudletOnceAndEachMeshWhole(t *testing.T) {
	w, err := generate.New(generate.Options{Seed: 1, Cloudlets: 200, ReportsPerHour: 100, Duration: time.Hour, Hardships: generate.Hardships{Districts: 8, Meshed: 0.5}})
	must(t, err)
	const parts = 7
	held := map[fleet.Producer]int{}
	for n := range parts {
		part := partOf(w.Fleet, n, parts)
		for _, p := range part.Producers {
			if _, found := part.TerminalOf(p); found != (p.UplinkID != "") {
				t.Errorf("%s is apart from its terminal", p.ID)
			}
			held[p]++
		}
	}
	for _, p := range w.Fleet.Producers {
		if held[p] != 1 {
			t.Errorf("%s is in %d parts", p.ID, held[p])
		}
	}
}
