package identity

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/model/rules"
	"crest/internal/ops/central"
	"crest/internal/workload"
	"crest/internal/workload/generate"
	"crest/internal/workload/stranger"
)

const (
	epoch     = 5 * time.Minute
	window    = 6
	k         = 25
	districtK = 10
)

// storm is an hour of generated reports.
type storm struct {
	dir   string
	fleet *fleet.Fleet
	rules *rules.Rules
	// districtsFile may be empty.
	districtsFile string
}

func newStorm(t *testing.T, world string, seed uint64, cloudlets, reports int) storm {
	t.Helper()
	s, o := storm{dir: t.TempDir()}, generate.Daily()
	o.World, o.Seed, o.Cloudlets, o.ReportsPerHour = world, seed, cloudlets, reports
	if slices.Contains(stranger.Styles(), world) {
		must(t, stranger.Write(s.dir, stranger.Options{
			Style: world, Seed: seed, Cloudlets: cloudlets, ReportsPerHour: reports,
			Start: o.Start, Duration: o.Duration, RoundTrip: o.RoundTrip, Loss: o.Loss,
		}))
	} else {
		must(t, generate.Write(s.dir, o))
	}
	return s.withRules(t)
}

// withRules reads the fleet and the gazetteer in s's folder.
func (s storm) withRules(t *testing.T) storm {
	t.Helper()
	var err error
	s.fleet, err = fleet.Read(filepath.Join(s.dir, workload.FleetFile))
	must(t, err)
	s.rules, err = rules.Sources{
		Fleet: s.fleet, PlacesFile: filepath.Join(s.dir, workload.PlacesFile), DistrictsFile: s.districtsFile, Epoch: epoch, Window: "6", K: k, DistrictK: districtK,
	}.Assemble()
	must(t, err)
	return s
}

// withDistricts is withRules, with the districts in s's folder.
func (s storm) withDistricts(t *testing.T) storm {
	t.Helper()
	s.districtsFile = filepath.Join(s.dir, workload.DistrictsFile)
	return s.withRules(t)
}

func (s storm) open() (io.ReadCloser, error) {
	return os.Open(filepath.Join(s.dir, workload.ReportsFile))
}

func (s storm) read(each func(workload.Line) error) error {
	reports, err := s.open()
	if err != nil {
		return err
	}
	defer reports.Close()
	return workload.ReadLines(reports, each)
}

func (s storm) file() *central.File { return &central.File{Read: s.read, KeepIDs: true} }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
