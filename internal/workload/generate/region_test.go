package generate

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	mapped "crest/internal/model/district"
	"crest/internal/model/geo"
	"crest/internal/workload"
)

func smallRegion(phase string) Options {
	o := Region(phase)
	o.Cloudlets, o.Districts, o.ReportsPerHour = 200, 30, o.ReportsPerHour/10
	return o
}

func TestRegionNamesAreUniqueOnlyLocally(t *testing.T) {
	r := plan(t, Region(Peak)).land
	districtsOf, shared := map[string]int{}, 0
	for _, seat := range r.seats() {
		here := map[string]bool{}
		for _, p := range seat.landmarks {
			for _, name := range append([]string{p.name[0]}, p.nicknames...) {
				if here[name] {
					t.Errorf("the district of %s has %q twice", seat.name, name)
				}
				here[name] = true
				if districtsOf[name]++; districtsOf[name] == 2 {
					shared++
				}
			}
		}
	}
	twins := 0
	for i, a := range r.towns.items {
		for _, b := range r.towns.items[:i] {
			if a.name != b.name {
				continue
			}
			if twins++; a.centre.distance(b.centre) < sameTownNameM {
				t.Errorf("two towns called %s are %.0f m apart", a.name, a.centre.distance(b.centre))
			}
		}
	}
	if shared < len(districtsOf)/4 || twins < 100 {
		t.Errorf("districts share only %d of %d names, and %d pairs of towns share one", shared, len(districtsOf), twins)
	}
}

func TestRegionGoesDarkByWholeDistricts(t *testing.T) {
	w := plan(t, Region(Peak))
	cuts, forever := map[string]workload.Fault{}, 0
	for _, f := range w.Faults {
		if f.Fault != workload.Cut {
			continue
		}
		if f.ForS == workload.ForeverS {
			forever++
		} else if f.For() < time.Hour || f.For() > 72*time.Hour {
			t.Errorf("%s is dark for %v", f.Producer, f.For())
		}
		if f.At() >= w.land.Duration {
			t.Errorf("%s goes dark after the end, at %v", f.Producer, f.At())
		}
		cuts[f.Producer] = f
	}
	if len(cuts) != 800 || forever != 80 {
		t.Errorf("%d cloudlets go dark, %d of them for ever: want 800 and 80", len(cuts), forever)
	}
	for _, seat := range w.land.seats() {
		first := cuts[seat.cloudlets[0].id]
		for _, c := range seat.cloudlets {
			if f := cuts[c.id]; f.AtS != first.AtS || f.ForS != first.ForS {
				t.Errorf("in one district: %v and %v", first, f)
			}
		}
	}
}

func TestRegionDayRisesFromALullAndReturnsToOne(t *testing.T) {
	o := smallRegion(WholeDay)
	o.ReportsPerHour, o.Duration = 4000, 34*time.Hour
	var all, chatter [34]float64
	for r := range plan(t, o).Reports() {
		hour := r.Received.Sub(o.Start) / time.Hour
		if all[hour]++; r.Truth == "" {
			chatter[hour]++
		}
	}
	for _, hour := range []int{0, 20} {
		if all[hour] != 100 || chatter[hour] < 50 {
			t.Errorf("the lull of hour %d has %v reports, %v of them chatter", hour, all[hour], chatter[hour])
		}
	}
	for _, hour := range []int{7, 31} {
		if math.Abs(all[hour]-4000) > 100 || chatter[hour] > all[hour]/5 {
			t.Errorf("the peak of hour %d has %v reports, %v of them chatter", hour, all[hour], chatter[hour])
		}
	}
}

func TestRegionEventsSpreadGainNamesAndAreReportedFromAfar(t *testing.T) {
	o := smallRegion(Peak)
	w := plan(t, o)
	events, cloudlets := eventsByTruth(w), map[string]*cloudlet{}
	for _, c := range w.land.cloudlets.items {
		cloudlets[c.id] = c
	}
	var all, afar, pleas, ofNewNames float64
	var young, grown []int64 // how far pins are from the middle, in percent of the radius
	for r := range w.Reports() {
		e, epoch := events[r.Truth], o.epochs(r.Received.Sub(o.Start))
		if strings.HasPrefix(r.Truth, "plea-") {
			pleas++
		}
		if e == nil {
			continue
		}
		if all++; cloudlets[r.Producer].town.district != e.town.district {
			afar++
		}
		for i, name := range e.nicknames {
			if e.coined[i] > 0 && slices.Contains(r.Facts.Links, nameKey(name)) {
				if ofNewNames++; epoch < e.coined[i]-0.001 {
					t.Errorf("%q is used in epoch %.1f, and coined in %.1f", name, epoch, e.coined[i])
				}
			}
		}
		if e.spreadEpochs > 0 && r.Location != nil {
			way := 100 * geo.FromDegrees(r.Location.Lat, r.Location.Lon).Distance(geo.FromDegrees(r.Facts.Lat, r.Facts.Lon)) / int64(e.radius)
			if part := (epoch - e.spreadFrom) / e.spreadEpochs; part < 0.25 {
				young = append(young, way)
			} else if part > 0.6 {
				grown = append(grown, way)
			}
		}
	}
	if share := afar / all; share < 0.18 || share > 0.35 || pleas < 70 || ofNewNames < 20 {
		t.Errorf("%.2f of events' reports come from afar, %v use a new name, and there are %v pleas", share, ofNewNames, pleas)
	}
	slices.Sort(young)
	slices.Sort(grown)
	if before, after := young[len(young)/4], grown[len(grown)/4]; after < 2*before {
		t.Errorf("a quarter of the pins are within %d%% of the radius at first, and %d%% later", before, after)
	}
}

func TestAnyRegionFolderHasTheFactsOfItsReports(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		o := Region(rapid.SampledFrom([]string{Peak, Lull, WholeDay}).Draw(t, "phase"))
		o.Seed, o.Districts = rapid.Uint64().Draw(t, "seed"), rapid.IntRange(2, 12).Draw(t, "districts")
		o.Cloudlets, o.ReportsPerHour, o.Duration = rapid.IntRange(o.Districts, 40).Draw(t, "cloudlets"), 1200, 10*time.Minute
		if err := Write(dir, o); err != nil {
			t.Fatal(err)
		}
		var want, got []workload.Facts
		for r := range plan(t, o).Reports() {
			if r.Truth != "" {
				want = append(want, *r.Facts)
			}
		}
		file, err := os.Open(filepath.Join(dir, workload.FactsFile))
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		err = workload.ReadFacts(file, func(f workload.Facts) error {
			got = append(got, f)
			return nil
		})
		if diff := gocmp.Diff(want, got); err != nil || diff != "" {
			t.Fatalf("the facts read back otherwise: %v\n%s", err, diff)
		}
		if _, err := workload.ReadFaults(filepath.Join(dir, workload.FaultsFile)); err != nil {
			t.Fatal(err)
		}
		if m, err := mapped.Read(filepath.Join(dir, workload.DistrictsFile)); err != nil || len(m.All()) != o.Districts {
			t.Fatalf("the %d districts do not read back: %v", o.Districts, err)
		}
	})
}

func TestRegionRefusesWhatItCannotMake(t *testing.T) {
	for cause, spoil := range map[string]func(*Options){
		"unknown phase":   func(o *Options) { o.Phase = "noon" },
		"the world gulf":  func(o *Options) { o.World = Highlands },
		"needs districts": func(o *Options) { o.Districts = 0 },
		"has pleas":       func(o *Options) { o.Phase = "" },
		"dark share":      func(o *Options) { o.Dark = 40 },
	} {
		o := smallRegion(Peak)
		spoil(&o)
		if _, err := New(o); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, want %q", err, cause)
		}
	}
}
