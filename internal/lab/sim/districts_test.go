package sim

import (
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/district/districttest"
	"crest/internal/model/fleet"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

func TestRoundsEqualStepInEveryDistrict(t *testing.T) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := range (*seeds + 5) / 6 {
		group.Go(func() error {
			s, err := Random(*firstSeed + n)
			if err != nil {
				return err
			}
			// The fewest leave part of the region outside them all.
			d := dice{rand.New(rand.NewPCG(s.Seed, 4))}
			s.Rules.Districts, s.Rules.DistrictK = districttest.Strips(pick(d, 2, 5), 29, -90, 0.5, 0.1), pick(d, 1, 3, 10)
			if d.IntN(3) == 0 {
				s = withClosings(s)
			}
			_, err = Run(s)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}

func withDistricts(t *testing.T, o generate.Options) Scenario {
	w, err := generate.New(o)
	dir := t.TempDir()
	if err == nil {
		err = w.WriteSetting(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	s := Scenario{Fleet: w.Fleet}
	sources := rules.Sources{Fleet: w.Fleet, Epoch: epoch, Window: "6", K: 25, DistrictsFile: filepath.Join(dir, workload.DistrictsFile), DistrictK: 10}
	if s.Rules, err = sources.Assemble(); err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		s.Reports = append(s.Reports, r.Line)
	}
	return s
}

func TestDistrictsLeaveNoCloudletOutOnTheSmallestBudget(t *testing.T) {
	t.Parallel()
	const epochs = 8
	o := generate.Options{
		Seed: 5, Shape: generate.Ordinary, Cloudlets: 64, ReportsPerHour: 30_000, Duration: epochs * epoch, RoundTrip: 600 * time.Millisecond,
	}
	o.Districts = 16
	s := withDistricts(t, o)
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].BudgetBytes = 12_000
	}
	away := s.Fleet.Producers[1].ID
	s.Faults = []workload.Fault{{AtS: 2*epoch.Seconds() + 10, ForS: 3 * epoch.Seconds(), Producer: away, Fault: workload.Kill}}
	result := mustRun(t, s)
	for n := range int64(epochs) {
		for _, m := range inEpoch(s, result, n)[0].Missing {
			if m.ID != away || n == epochs-1 {
				t.Errorf("epoch %d lacks %v", n, m)
			}
		}
	}
}

// A fiftieth of the state case has a fiftieth of its line, and so takes as long to get a catalog down.
func TestTheFirstRankingWithDistrictsIsNotLateBehindAThinLine(t *testing.T) {
	t.Parallel()
	o := generate.Options{Seed: 6, Shape: generate.Ordinary, Cloudlets: 20, ReportsPerHour: 200_000, Duration: 2 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts, o.HubLine = 20, fleet.HubLine{InKbps: 2000, OutKbps: 40}
	s := withDistricts(t, o)
	result := mustRun(t, s)
	if delays := everyDelay(t, &s, result); delays[len(delays)-1] > 4*time.Second {
		t.Errorf("the rankings were complete after %v", delays)
	}
	if ranked := inEpoch(s, result, 0)[0].Districts; slices.ContainsFunc(ranked, func(d ranking.District) bool { return len(d.Events) == 0 }) || len(ranked) != o.Districts {
		t.Errorf("of the first ranking's %d districts, one is empty", len(ranked))
	}
}

func TestCloudletsThatRestartWhileADraftOfTheCatalogSpreadsDoNotDelayLearn(t *testing.T) {
	t.Parallel()
	o := generate.Options{Seed: 6, Shape: generate.Ordinary, Cloudlets: 20, ReportsPerHour: 300_000, Duration: epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts, o.HubLine = 3, fleet.HubLine{InKbps: 2000, OutKbps: 16}
	s := withDistricts(t, o)
	s.Rules.Districts, s.Rules.Settings.K = nil, 150 // so light a threshold needs a denser sample, under the draft
	first := s.Rules.Settings.EpochOf(s.Reports[0].Received)
	calm := mustRun(t, s).Learnt[first]
	for i := range 4 {
		at := epoch - s.Rules.Timing().Lead() + time.Duration(10+3*i)*time.Second
		s.Faults = append(s.Faults, workload.Fault{AtS: at.Seconds(), ForS: 1, Producer: s.Fleet.Producers[i].ID, Fault: workload.Kill})
	}
	if got := mustRun(t, s).Learnt[first]; got.Before < calm.Before-5*time.Second || got.Missing > 0 {
		t.Errorf("Learn ended as %+v, and without restarts as %+v", got, calm)
	}
}

func TestDistrictsFitTheSmallestBudgetAtThePeak(t *testing.T) {
	t.Parallel()
	o := generate.Options{Seed: 7, Shape: generate.Ordinary, Cloudlets: 30, ReportsPerHour: 150_000, Duration: 2 * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 3
	s := withDistricts(t, o)
	for i := range s.Fleet.Producers {
		s.Fleet.Producers[i].BudgetBytes = 12_000
	}
	if delays := everyDelay(t, &s, mustRun(t, s)); delays[len(delays)-1] > 12*time.Second {
		t.Errorf("the rankings were complete after %v", delays)
	}
}
