package strays

import (
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/report"
)

// A report, its corrections and the withdrawal of the last reach a cloudlet in any order. That cloudlet then dies.
func TestNoLateCopyOfACorrectedAndThenWithdrawnReportCounts(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(t, dir, t.Cleanup, 2)
		home, other := f.sites[0], f.sites[1]
		versions := []report.Report{version("a", ""), version("b", "a"), version("c", "b"), version("d", "c"), version("e", "d")}
		versions = versions[:rapid.IntRange(2, len(versions)).Draw(t, "versions")]
		last := len(versions) - 1
		versions[last].Withdraws = true
		for _, v := range rapid.Permutation(versions).Draw(t, "order") {
			if f.send(home, v); rapid.Bool().Draw(t, "told") {
				f.finish()
			}
		}
		f.finish()
		if f.sites = []*site{other}; rapid.Bool().Draw(t, "restart") {
			f.restart(other)
		}
		f.send(other, rapid.SampledFrom(versions[:last]).Draw(t, "copy"))
		if f.finish(); len(f.counted()) > 0 {
			t.Fatalf("%v count", f.counted())
		}
	})
}
