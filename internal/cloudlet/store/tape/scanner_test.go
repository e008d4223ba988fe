package tape

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"
)

func TestAScannerWaitsForABadSectorOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, spare, _ := filled(t)
		file.unreadable = func(page int64) bool { return page == BodyAt/PageBytes+5 }
		tape, _, err := Open(file, spare)
		if err != nil {
			t.Fatal(err)
		}
		scanner := tape.Scanner()
		first, began := maps.Collect(scanner.Scan(0)), time.Now()
		if second := maps.Collect(scanner.Scan(0)); len(second) != len(first) || time.Since(began) > 0 {
			t.Errorf("the second scan finds %d of %d entries in %v", len(second), len(first), time.Since(began))
		}
	})
}
