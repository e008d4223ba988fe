package history

import (
	"slices"
	"testing"
)

func TestTotalsAreCountedFromTheReceipts(t *testing.T) {
	for name, fire := range map[string]Total{"right": {36, 36, 0}, "a report short": {35, 35, 0}, "too many ranked": {36, 37, 0}, "one closed": {36, 36, 1}, "too few ranked": {36, 20, 0}} {
		r := sound()
		for epoch := range epochs {
			n := len(ranked(r, epoch).Producers) * min(epoch+1, 2)
			ranked(r, epoch).Totals = map[string]Total{"fire": {9 * n, 9 * n, 0}, "gas": {6 * n, 6 * n, 0}, "rescue": {6 * n, 0, 0}}
		}
		ranked(r, epochs-1).Totals["fire"] = fire
		if found := Judge(r).Violations; (len(found) == 0) != (name == "right") || slices.ContainsFunc(found, func(v Violation) bool { return v.Promise != Exact }) {
			t.Errorf("%s gives %v", name, found)
		}
	}
}
