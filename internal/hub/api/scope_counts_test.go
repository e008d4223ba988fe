package api

import (
	"encoding/json"
	"strings"
	"testing"

	"crest/internal/hub/calls"
)

func TestACountOfClosedCallsIsLeftOutUntilItIsWhole(t *testing.T) {
	for _, lacks := range []bool{false, true} {
		shown, err := json.Marshal(callCounts{Counts: calls.Counts{Open: 2, LacksClosed: lacks}})
		if err != nil || strings.Contains(string(shown), `"closed":0`) == lacks || !strings.Contains(string(shown), `"open":2`) {
			t.Errorf("if it lacks some: %t, the counts are %s, %v", lacks, shown, err)
		}
	}
}
