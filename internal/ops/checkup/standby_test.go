package checkup

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"crest/internal/cloudlet/status"
)

func TestAHubThatHasOnlyItsStandbyLeftIsNearlySpent(t *testing.T) {
	for sent, want := range map[int]bool{54_000: true, 40_000: false} {
		var h hub
		if err := json.Unmarshal(fmt.Appendf(nil, `{"cloudlets": [{"id": "p0", "link": {"up": true, "sent_epoch": %d, "budget_bytes": 64000}}]}`, sent), &h); err != nil {
			t.Fatal(err)
		}
		if warns := slices.ContainsFunc(h.lines(), func(l status.Line) bool { return l.Name == "budget" && l.Level == status.Warning }); warns != want {
			t.Errorf("with %d bytes sent, it warns: %v", sent, warns)
		}
	}
}
