package sim

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"crest/internal/model/rules"
	"crest/internal/workload"
	"crest/internal/workload/generate"
)

// unrevised replays the demo's storm in epochs of some length, and says so if the rankings that lacked a cut cloudlet still do eight epochs later.
func unrevised(t *testing.T, short time.Duration) error {
	const epochs, cutIn, waited = 14, 2, 8
	o := generate.Daily()
	o.Seed, o.Cloudlets, o.ReportsPerHour, o.Districts, o.Epoch, o.Duration = 1, 12, 18_000, 4, epoch, epochs*epoch
	w, err := generate.New(o)
	dir := t.TempDir()
	if err == nil {
		err = w.WriteSetting(dir)
	}
	s := Scenario{Fleet: w.Fleet, Faults: []workload.Fault{{AtS: (cutIn + 0.5) * short.Seconds(), ForS: 2 * short.Seconds(), Producer: "p002", Fault: workload.Cut}}}
	if err == nil {
		s.Rules, err = rules.Sources{
			Fleet: w.Fleet, Epoch: short, Window: "6", K: 25, PlacesFile: filepath.Join(dir, workload.PlacesFile), DistrictsFile: filepath.Join(dir, workload.DistrictsFile), DistrictK: 10,
		}.Assemble()
	}
	if err != nil {
		t.Fatal(err)
	}
	for r := range w.Reports() {
		r.Received = o.Start.Add(r.Received.Sub(o.Start) / (epoch / short))
		s.Reports = append(s.Reports, r.Line)
	}
	result, by := mustRun(t, s), o.Start.Add((cutIn+2+waited)*short)
	for n := int64(cutIn); n < cutIn+2; n++ {
		if !slices.ContainsFunc(inEpoch(s, result, n), func(p Published) bool { return p.Complete && p.PublishedAt.Before(by) }) {
			return fmt.Errorf("epoch %d is still partial", n)
		}
	}
	return nil
}

func TestShortEpochsWithDistrictsAreRevised(t *testing.T) {
	t.Parallel()
	if err := unrevised(t, 4*time.Second); err != nil {
		t.Error(err)
	}
}
