// Package wallclocktest builds a crest whose wall clock a test can set.
package wallclocktest

import (
	"testing"

	"crest/internal/lab/bench/wallclock"
	"crest/internal/ops/cluster/clustertest"
)

// Build is clustertest.Build for such a program.
func Build(t testing.TB) string {
	t.Helper()
	return clustertest.BuildAs(t, "settable", func() ([]string, error) { return wallclock.Flags(t.Context(), t.TempDir()) })
}
