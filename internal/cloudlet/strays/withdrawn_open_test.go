package strays

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

func TestALateCopyOfAReportThatWasCorrectedAndThenWithdrawnDoesNotCount(t *testing.T) {
	f, withdrawal := newFleet(t, t.TempDir(), t.Cleanup, 2), version("c", "b")
	home, other := f.sites[0], f.sites[1]
	withdrawal.Withdraws = true
	f.send(home, version("a", ""))
	f.send(home, version("b", "a"))
	f.send(home, withdrawal)
	f.finish()
	f.sites = []*site{other}
	f.send(other, version("a", ""))
	f.finish()
	var wrong error
	if counted := f.counted(); len(counted) > 0 {
		wrong = fmt.Errorf("%v count", counted)
	}
	knownbug.Always(t, "late-copy-outlives-withdrawn-correction", wrong)
}
