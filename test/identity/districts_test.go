package identity

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/workload/generate"
)

// Most of a quiet district's events have a few reports, and any stray one that gets a row shows its event twice.
func TestQuietDistrictsShowTheirLeadersOnce(t *testing.T) {
	t.Parallel()
	const floor = 0.87
	wanted, shownOnce := 0, 0
	for _, seed := range []uint64{7101, 7102} {
		s, o := storm{dir: t.TempDir()}, generate.Night()
		o.Seed = seed
		must(t, generate.Write(s.dir, o))
		r, _ := s.withDistricts(t).score(t)
		wanted, shownOnce = wanted+r.Districts.Wanted, shownOnce+r.Districts.ShownOnce
	}
	if share := float64(shownOnce) / float64(wanted); share < floor {
		t.Errorf("districts show %.3f of their leaders once, want %.2f", share, floor)
	}
}

// The goal is no such row. This lull has some within its first hour.
func TestNoRowOfARegionJoinsFarScenes(t *testing.T) {
	t.Parallel()
	s, o := storm{dir: t.TempDir()}, generate.Region(generate.Lull)
	o.Seed = 44001
	must(t, generate.Write(s.dir, o))
	r, _ := s.withDistricts(t).score(t)
	var wrong error
	if far := r.FarRows + r.Districts.FarRows; far > 0 {
		wrong = fmt.Errorf("%d rows join scenes over 20 km apart", far)
	}
	knownbug.Always(t, "row-joins-far-scenes", wrong)
}
