package importer

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

// The same rows, read from the bottom up, are a newest-first log of four days.
func TestThreeLateRowsDoNotReverseALog(t *testing.T) {
	last := sentLast(t, "0,2026-09-14,,"+safe, "0,2026-09-14,,"+plea, "1,2026-09-13,,Tree", "2,2026-09-12,,Tree", "3,2026-09-11,,Tree")
	var wrong error
	if last != plea {
		wrong = fmt.Errorf("the trapped caller's last word is %q", last)
	}
	knownbug.Always(t, "late-rows-reverse-log", wrong)
}
