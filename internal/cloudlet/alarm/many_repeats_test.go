package alarm

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

func TestCarryingSomeOfOverAHundredRepeatsCountsNoneTwice(t *testing.T) {
	miscounted := func(repeats int) (wrong error) {
		synctest.Test(t, func(t *testing.T) { // A slow machine must not part the fold.
			home := newBoard(newBench(t))
			home.save(slices.Repeat([]report.Report{says("a", atElm, "")}, repeats)...)
			if rows := home.settle(); len(rows) != 1 || rows[0].Calls != repeats {
				t.Fatalf("before the carry, the rows are %s", summary(rows))
			}
			carrier := home.neighbour()
			carrier.save(home.export(usualRun + 2)[usualRun:]...)
			if rows := carrier.settle(); len(rows) != 1 {
				t.Fatalf("after the carry, the rows are %s", summary(rows))
			} else if rows[0].Calls != repeats {
				wrong = fmt.Errorf("%d calls count as %d", repeats, rows[0].Calls)
			}
		})
		return wrong
	}
	if err := miscounted(mostSenders); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "many-repeats-count-twice", miscounted(usualRun+mostSenders+20))
}
