package sim

import (
	"testing"
	"time"

	"crest/internal/model/district/districttest"
	"crest/internal/workload/generate"
)

// The mean window is as at five times a region's peak.
func TestAWideFleetsHeavyCloudletOnASlowLinkStaysQuiet(t *testing.T) {
	t.Parallel()
	const epochs = 2
	o := generate.Options{Seed: 9, Shape: generate.Ordinary, Cloudlets: 30, ReportsPerHour: 16_000, Duration: epochs * epoch, RoundTrip: 600 * time.Millisecond}
	o.Districts = 10
	s := withDistricts(t, o)
	s.Rules.Districts = districttest.Strips(101, 28, -92, 4, 0.04)
	heavy := &s.Fleet.Producers[0]
	heavy.Kbps, heavy.RTTMs = 22, 1800
	for i := range s.Reports {
		if i%4 == 0 {
			s.Reports[i].Producer = heavy.ID
		}
	}
	s.Standby = true
	result := mustRun(t, s)
	for n := range int64(epochs) {
		if ranked := inEpoch(s, result, n)[0]; !ranked.Complete || ranked.Quiet < o.Cloudlets {
			t.Errorf("epoch %d took %v with %d quiet, lacking %d", n, delay(ranked), ranked.Quiet, len(ranked.Missing))
		}
	}
}
