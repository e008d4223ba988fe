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
