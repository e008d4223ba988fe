package cloudlet

import (
	"testing"

	"crest/internal/model/config"
)

func TestASiteThatIsUpgradedWhileCutOffKeepsTheHubsEvents(t *testing.T) {
	site := &Site{Config: &config.Cloudlet{Dir: "testdata/2a105fa"}}
	if _, scheme := site.held(); scheme == nil || len(scheme.Events) != 2 {
		t.Errorf("it has the scheme %+v", scheme)
	}
}

// In each fixture E-1 was marked false, and E-2 stands.
func TestASiteThatIsUpgradedWhileCutOffKeepsTheClosings(t *testing.T) {
	for _, release := range []string{"068a042", "62bce8a", "e62e221/closed"} {
		frame, scheme := (&Site{Config: &config.Cloudlet{Dir: "testdata/" + release}, health: &health{}}).held()
		if scheme == nil || len(scheme.Events) != 2 {
			t.Errorf("from %s it has the scheme %+v", release, scheme)
		} else if ruled, closings := scheme.View().Rulings(frame.Rulings); !closings[1].Stands || len(ruled) != 1 || !ruled[0].Action.Closes() || ruled[0].Events[0] != "E-1" {
			t.Errorf("from %s it has the rulings %+v", release, ruled)
		}
	}
}
