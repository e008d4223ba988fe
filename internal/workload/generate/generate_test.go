package generate

import (
	"cmp"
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
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/workload"
)

var (
	worlds = []string{Gulf, Highlands}
	shapes = []string{Ordinary, Flat, Split, Surge}
)

func plan(t rapid.TB, o Options) *Workload {
	t.Helper()
	w, err := New(o)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

type standing struct {
	truth string
	score int
}

// standings ranks the true events by the reports received before end, with a window of 6.
func standings(reports []Report, end time.Time) (order []standing) {
	votes := map[[3]string]int{}
	for _, r := range reports {
		if r.Truth != "" && r.Received.Before(end) {
			age := int(end.Add(-1).Sub(r.Received) / Daily().Epoch)
			votes[[3]string{r.Truth, r.Producer, cmp.Or(r.Reporter, r.ID)}] = max(6-age, 0)
		}
	}
	scores := map[string]int{}
	for voter, value := range votes {
		scores[voter[0]] += value
	}
	for _, truth := range slices.Sorted(maps.Keys(scores)) {
		order = append(order, standing{truth, scores[truth]})
	}
	slices.SortStableFunc(order, func(a, b standing) int { return b.score - a.score })
	return order
}

func rankOf(order []standing, role string) int {
	return 1 + slices.IndexFunc(order, func(s standing) bool { return strings.HasPrefix(s.truth, role+"-") })
}

func after(d time.Duration) time.Time { return Daily().Start.Add(d) }

func TestFolderHoldsTheStream(t *testing.T) {
	o := Options{Seed: 3, Cloudlets: 5, ReportsPerHour: 2000, Faulty: 0.4, RoundTrip: time.Second, Loss: 0.1}
	dir, w := t.TempDir(), plan(t, o)
	if err := Write(dir, o); err != nil {
		t.Fatal(err)
	}
	open := func(name string) *os.File {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
		return file
	}
	var read []Report
	err := workload.ReadTruth(open(workload.ReportsFile), func(l workload.Line, truth string) error {
		read = append(read, Report{Line: l, Truth: truth})
		return nil
	})
	made := slices.Collect(w.Reports())
	for i := range made {
		made[i].Normalize() // as the reader does
	}
	if diff := gocmp.Diff(made, read); err != nil || diff != "" || len(read) != 2000 {
		t.Errorf("%d reports, error %v, difference %s", len(read), err, diff)
	}
	f, err := fleet.Read(filepath.Join(dir, workload.FleetFile))
	if err != nil || !gocmp.Equal(f, w.Fleet, cmpopts.EquateComparable(netip.AddrPort{})) || f.Producers[4].RTTMs != 1000 || f.Producers[4].Loss != 0.1 {
		t.Errorf("fleet %+v, error %v", f, err)
	}
	faults, err := workload.ReadFaults(filepath.Join(dir, workload.FaultsFile))
	if err != nil || !slices.Equal(faults, w.Faults) || len(faults) != 4 {
		t.Errorf("want two faults for each of two cloudlets, got %v, error %v", faults, err)
	}
	if places, err := rules.ReadPlaces(open(workload.PlacesFile)); err != nil || len(places) == 0 || len(places) >= len(w.land.landmarks) {
		t.Errorf("%d places of %d landmarks, error %v", len(places), len(w.land.landmarks), err)
	}
	o.Seed++
	if other := slices.Collect(plan(t, o).Reports()); other[0].Text == read[0].Text {
		t.Error("another seed begins with the same report")
	}
}

func TestAnyOptionsGiveValidReports(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := Options{
			Seed:           rapid.Uint64().Draw(t, "seed"),
			World:          rapid.SampledFrom(worlds).Draw(t, "world"),
			Shape:          rapid.SampledFrom(shapes).Draw(t, "shape"),
			Cloudlets:      rapid.IntRange(1, 60).Draw(t, "cloudlets"),
			ReportsPerHour: rapid.IntRange(1, 20_000).Draw(t, "rate"),
			Epoch:          time.Duration(rapid.IntRange(1, 30).Draw(t, "epoch")) * time.Second,
			Start:          after(time.Duration(rapid.IntRange(0, 100_000).Draw(t, "start")) * time.Millisecond),
			Faulty:         rapid.Float64Range(0, 1).Draw(t, "faulty"),
		}
		o.Duration = o.Epoch * time.Duration(rapid.IntRange(1, 60).Draw(t, "tenths")) / 10
		w, last, ids := plan(t, o), o.Start, map[string]bool{}
		for r := range w.Reports() {
			if r.Producer == "" || r.Received.IsZero() || r.Text == "" || strings.ContainsAny(r.Text, "{}*|") || ids[r.ID] ||
				r.Received.Before(last) || !r.Received.Before(o.Start.Add(o.Duration)) ||
				r.Location != nil && !geo.OnEarth(r.Location.Lat, r.Location.Lon) {
				t.Fatalf("after %v: %+v", last, r)
			}
			last, ids[r.ID] = r.Received, true
		}
		if want := int(math.Round(o.reportsIn(o.Duration))); len(ids) < want || len(ids) > want && o.Shape != Surge {
			t.Errorf("%d reports, want %d", len(ids), want)
		}
		for _, f := range w.Faults {
			if f.At() < 0 || f.At() > o.Duration || f.For() <= 0 {
				t.Errorf("fault %+v", f)
			}
		}
	})
}

func TestRefusesBadOptions(t *testing.T) {
	for cause, o := range map[string]Options{
		"world": {World: "mars"}, "shape": {Shape: "round"}, "cloudlets": {Cloudlets: -1}, "an hour": {ReportsPerHour: -1},
		"duration": {Duration: -1}, "epoch": {Epoch: 1}, "year": {Start: time.Unix(-1e9, 0)},
		"round trip": {RoundTrip: -1}, "loss": {Loss: 2}, "faulty": {Faulty: math.NaN()},
	} {
		if _, err := New(o); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, want one about %s", err, cause)
		}
	}
}

func TestOrdinaryIsMessy(t *testing.T) {
	for _, world := range worlds {
		w := plan(t, Options{World: world, ReportsPerHour: 500_000, Duration: 5 * time.Minute})
		reports := slices.Collect(w.Reports())
		shares, loads, senders := map[string]float64{}, map[string]int{}, map[string]int{}
		for _, r := range reports {
			claimed, _ := time.Parse(time.RFC3339, r.Time)
			for name, holds := range map[string]bool{
				"photos":      r.PhotoCount > 0,
				"no pin":      r.Location == nil,
				"no event":    r.Truth == "",
				"households":  strings.HasPrefix(r.Truth, "home-"),
				"wrong clock": claimed.Sub(r.Received).Abs() > time.Hour,
				"repeats":     r.Reporter != "" && senders[r.Reporter] > 0,
			} {
				if holds {
					shares[name] += 1 / float64(len(reports))
				}
			}
			loads[r.Producer]++
			senders[r.Reporter]++
		}
		for name, want := range map[string]float64{"photos": 0.1, "no pin": 0.19, "no event": 0.13, "households": 0.17, "wrong clock": 0.11, "repeats": 0.1} {
			if math.Abs(shares[name]/want-1) > 0.25 {
				t.Errorf("%s: %s on %.3f of the reports, want about %v", world, name, shares[name], want)
			}
		}
		if busiest := slices.Max(slices.Collect(maps.Values(loads))); busiest < 5*len(reports)/400 {
			t.Errorf("%s: the busiest cloudlet has only %d of %d reports", world, busiest, len(reports))
		}
		order := standings(reports, after(5*time.Minute))
		for _, role := range []string{"related", "wide", "long", "moving", "novel", "neighbour", "samespot", "namesake"} {
			if rank := rankOf(order, role); rank < 1 || rank > 100 {
				t.Errorf("%s: the heaviest %s event has rank %d", world, role, rank)
			}
		}
	}
}

func TestEventsFadeAndReturn(t *testing.T) {
	w := plan(t, Options{Cloudlets: 5, ReportsPerHour: 10_000, Duration: 3 * time.Hour})
	reports := slices.Collect(w.Reports())
	lastTop, returns := map[string]int{}, 0
	for epoch := 1; epoch <= 36; epoch++ {
		for _, s := range standings(reports, after(time.Duration(epoch)*5*time.Minute))[:25] {
			if last, was := lastTop[s.truth]; was && epoch-last > 6 {
				returns++
			}
			lastTop[s.truth] = epoch
		}
	}
	if len(lastTop) < 35 || returns < 3 {
		t.Errorf("%d events reached the top 25, and %d returned after a whole window", len(lastTop), returns)
	}
}

func TestFlat(t *testing.T) {
	w := plan(t, Options{Shape: Flat, Duration: 5 * time.Minute})
	reports := slices.Collect(w.Reports())
	order, tied := standings(reports, after(5*time.Minute)), 0
	for _, s := range order {
		if math.Abs(float64(s.score)/float64(order[24].score)-1) <= 0.03 {
			tied++
		}
	}
	holders := map[string]bool{}
	for _, r := range reports {
		if r.Truth == order[100].truth {
			holders[r.Producer] = true
		}
	}
	if tied < 500 || len(holders) < 100 {
		t.Errorf("%d events within 3%% of rank 25, and one of them at %d cloudlets", tied, len(holders))
	}
}

func TestSplit(t *testing.T) {
	w := plan(t, Options{Shape: Split, Cloudlets: 20, ReportsPerHour: 1_000_000, Duration: 10 * time.Minute})
	reports, end := slices.Collect(w.Reports()), after(10*time.Minute)
	if rank := rankOf(standings(reports, end), "split"); rank < 1 || rank > 3 {
		t.Errorf("the whole event has rank %d", rank)
	}
	for i, r := range reports {
		if strings.HasPrefix(r.Truth, "split-") { // a cloudlet's last digit gives its fragment
			reports[i].Truth = "fragment-" + r.Producer[len(r.Producer)-1:]
		}
	}
	if rank := rankOf(standings(reports, end), "fragment"); rank <= 25 {
		t.Errorf("a fragment has rank %d", rank)
	}
}

func TestSurge(t *testing.T) {
	w := plan(t, Options{Shape: Surge, Cloudlets: 20, ReportsPerHour: 100_000, Duration: 15 * time.Minute})
	reports, end := slices.Collect(w.Reports()), after(15*time.Minute)
	before, at := rankOf(standings(reports, end.Add(-2*time.Second)), "surge"), rankOf(standings(reports, end), "surge")
	if before != 0 || at < 1 || at > 12 {
		t.Errorf("rank %d two seconds before the epoch's end, and %d at it", before, at)
	}
}

func BenchmarkReports(b *testing.B) {
	w := plan(b, Daily())
	reports := 0
	for i := 0; b.Loop(); i++ {
		reports += len(w.land.slice(i % w.land.sliceCount()))
	}
	b.ReportMetric(float64(reports)/b.Elapsed().Seconds(), "reports/s")
}
