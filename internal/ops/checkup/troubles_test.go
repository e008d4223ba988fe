package checkup

import (
	"testing"

	"crest/internal/cloudlet/status"
	"crest/internal/model/health"
)

func TestACloudletsFaultFailsTheHubThatSpeaksForIt(t *testing.T) {
	for kind, fails := range map[health.Kind]bool{
		health.MirrorDown: true, health.ReportsHeld: true, health.PhotosRefused: true, health.Unwitnessed: true, health.DiskLow: false, health.CallsWaiting: false,
	} {
		for _, speaks := range []bool{false, true} {
			h := hub{Troubles: []health.Trouble{kind.At("p0", "Text.")}, speaksForFleet: speaks}
			if got := h.troubleLines()[0].Level; got == status.Fault != (fails && speaks) {
				t.Errorf("%s has the level %v, where the hub speaks for the fleet: %v", kind, got, speaks)
			}
		}
	}
}

func TestASecondClusterIsAFault(t *testing.T) {
	h := hub{Troubles: []health.Trouble{health.SecondCluster.At("h0", "Text.")}}
	if got := h.troubleLines()[0].Level; got != status.Fault {
		t.Errorf("it has the level %v", got)
	}
}
