package history

import (
	"slices"
	"testing"
)

func TestTotalsAreCountedFromTheReceipts(t *testing.T) {
	for name, fire := range map[string]Total{"right": {36, 36}, "a report short": {35, 35}, "too many ranked": {36, 37}, "too few ranked": {36, 20}} {
		r := sound()
		for epoch := range epochs {
			n := len(ranked(r, epoch).Producers) * min(epoch+1, 2)
			ranked(r, epoch).Totals = map[string]Total{"fire": {9 * n, 9 * n}, "gas": {6 * n, 6 * n}, "rescue": {6 * n, 0}}
		}
		ranked(r, epochs-1).Totals["fire"] = fire
		if found := Judge(r).Violations; (len(found) == 0) != (name == "right") || slices.ContainsFunc(found, func(v Violation) bool { return v.Promise != Exact }) {
			t.Errorf("%s gives %v", name, found)
		}
	}
}
