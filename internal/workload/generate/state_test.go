package generate

import (
	"encoding/json"
	"maps"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/peterstace/simplefeatures/geom"

	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/workload"
)

func TestTheStatesFolderHasItsLinesAndDistricts(t *testing.T) {
	o := Night()
	o.Fitful = 0.01
	dir, w := t.TempDir(), plan(t, o)
	if err := Write(dir, o); err != nil {
		t.Fatal(err)
	}
	f, err := fleet.Read(filepath.Join(dir, workload.FleetFile))
	if diff := gocmp.Diff(w.Fleet, f, cmpopts.EquateComparable(netip.AddrPort{})); err != nil || diff != "" {
		t.Fatalf("the fleet reads back otherwise: %v\n%s", err, diff)
	}
	meshes, slow := map[string]int{}, 0
	for _, p := range f.Producers {
		if meshes[p.UplinkID]++; p.Kbps == slowKbps {
			slow++
		}
	}
	alone := meshes[""]
	delete(meshes, "")
	if largest := slices.Max(slices.Collect(maps.Values(meshes))); alone != 500 || slow != 50 || largest != 20 {
		t.Errorf("%d cloudlets have a link of their own, %d are slow, and the largest mesh has %d", alone, slow, largest)
	}

	faults, err := workload.ReadFaults(filepath.Join(dir, workload.FaultsFile))
	if err != nil {
		t.Fatal(err)
	}
	var longest, silent time.Duration
	for _, fault := range faults {
		if fault.Fault == workload.Stall {
			longest = max(longest, fault.For())
		} else {
			silent += min(fault.For(), o.Duration-fault.At())
		}
	}
	if longest < time.Minute || longest > longestStall || silent != 10*57*time.Minute {
		t.Errorf("the longest stall takes %v, and the ten fitful links are down for %v in all", longest, silent)
	}

	var districts geom.GeoJSONFeatureCollection
	data, _ := os.ReadFile(filepath.Join(dir, workload.DistrictsFile))
	if err := json.Unmarshal(data, &districts); err != nil || len(districts) != 64 {
		t.Fatalf("%d districts: %v", len(districts), err)
	}
	for i, p := range f.Producers {
		var homes []any
		for _, d := range districts {
			if geom.Intersects(d.Geometry, geom.XY{X: p.Lon, Y: p.Lat}.AsPoint().AsGeometry()) {
				homes = append(homes, d.Properties["name"])
			}
		}
		if town := w.land.cloudlets.items[i].town.name; len(homes) != 1 || homes[0] != town {
			t.Fatalf("%s of %s lies in %v", p.ID, town, homes)
		}
	}
}

// eventsByTruth returns the events that are no household's.
func eventsByTruth(w *Workload) map[string]*event {
	events := map[string]*event{}
	for _, e := range w.land.events {
		events[e.truth] = e
	}
	return events
}

func TestDistrictsDifferAndHearOfEachOther(t *testing.T) {
	o := State()
	o.Duration = time.Minute
	w := plan(t, o)
	events, towns := eventsByTruth(w), map[string]*town{}
	for _, c := range w.land.cloudlets.items {
		towns[c.id] = c.town
	}
	loads, all, outside := map[*town]int{}, map[*event]float64{}, map[*event]float64{}
	for r := range w.Reports() {
		loads[towns[r.Producer]]++
		if e := events[r.Truth]; e != nil {
			if all[e]++; towns[r.Producer] != e.town {
				outside[e]++
			}
		}
	}
	if sorted := slices.Sorted(maps.Values(loads)); sorted[len(sorted)-1] < loadRatio*sorted[0] {
		t.Errorf("the districts' loads are %v", sorted)
	}
	share, fled := 0.0, 0
	for e, n := range all {
		if share += outside[e] / n / float64(len(all)); n >= 20 && outside[e] == n {
			fled++
		}
	}
	if math.Abs(share-0.25) > 0.03 || fled == 0 {
		t.Errorf("%.2f of the mean event's reports come from other districts, and all of %d large ones'", share, fled)
	}
}

func TestRelativesWildFixesAndChatterHaveTheirShares(t *testing.T) {
	w := plan(t, Options{Seed: 2, Cloudlets: 50, ReportsPerHour: 20_000, Hardships: Hardships{Relatives: 0.3, WildFixes: 0.1, Chatter: 0.5}})
	events := eventsByTruth(w)
	var all, chatter, ofEvents, far, namingTown, wild float64
	for r := range w.Reports() {
		if all++; r.Truth == "" {
			chatter++
		}
		e := events[r.Truth]
		if e == nil {
			continue
		}
		switch ofEvents++; {
		case r.Location == nil || r.Location.AccuracyM == 0:
		case r.Location.AccuracyM >= 20_000:
			wild++
		case geo.FromDegrees(r.Location.Lat, r.Location.Lon).Distance(geo.FromDegrees(w.land.degrees(e.at))) > 40_000:
			if far++; strings.Contains(strings.ToLower(r.Text), strings.ToLower(e.town.name)) {
				namingTown++
			}
		}
	}
	for name, c := range map[string][2]float64{
		"chatter": {chatter / all, 0.565}, "wild fixes": {wild / ofEvents, 0.07}, "sharp pins beyond 40 km": {far / ofEvents, 0.215}, "those that name the town": {namingTown / far, 0.79},
	} {
		if math.Abs(c[0]-c[1]) > 0.03 {
			t.Errorf("%s: a share of %.3f, want %.3f", name, c[0], c[1])
		}
	}
}
