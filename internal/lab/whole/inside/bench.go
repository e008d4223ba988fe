//go:build linux

package inside

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"crest/internal/lab/bench"
	"crest/internal/lab/whole"
	"crest/internal/workload"
)

const workloadFolder = "/workload"

// measure runs a benchmark. Its files go to the real folder kept, unless that is empty.
func measure(rt Runtime, o bench.Options, kept string) (outcome whole.Outcome) {
	var figures strings.Builder
	err := bringWorkload(rt, o.Workload)
	if err == nil {
		time.Sleep(max(0, o.Epoch-startBeforeCut))
		o.Crest, o.Workload = program, workloadFolder
		err = bench.Run(context.Background(), o, &figures, os.Stderr)
	}
	if kept != "" {
		err = errors.Join(err, keep(rt, os.TempDir(), kept))
	}
	if outcome.Summary = figures.String(); err != nil {
		outcome.Failure = err.Error()
	}
	return outcome
}

// bringWorkload copies a real folder's workload into the simulation.
func bringWorkload(rt Runtime, from string) error {
	err := os.Mkdir(workloadFolder, 0o700)
	for _, name := range []string{workload.FleetFile, workload.ReportsFile, workload.PlacesFile, workload.FaultsFile, workload.DistrictsFile} {
		var data []byte
		var failure error
		rt.Outside(func() { data, failure = os.ReadFile(filepath.Join(from, name)) })
		if failure == nil {
			failure = os.WriteFile(filepath.Join(workloadFolder, name), data, 0o600)
		}
		if needed := name == workload.FleetFile || name == workload.ReportsFile; needed || !errors.Is(failure, os.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
