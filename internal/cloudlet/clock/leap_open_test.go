package clock

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
)

// Hubs that were restored without a witness have forgotten that their clock was put forward. So only BehindAt keeps a report from just after a drill's end out of the drill.
func TestATimelineKnowsHowFarBehindItWasBeforeAReboot(t *testing.T) {
	forgets := func(nextBoot string) error {
		const step = Stamp(10 * time.Minute)
		line, began := &Timeline{Boot: "first"}, Stamp(time.Hour)
		line.Observe(Anchor{Hub: began}, 0, 0)
		stamp, saved := Stamp(line.Append(time.Minute, 1)), began+Stamp(time.Minute)+step
		line.Resume(nextBoot, 2*time.Minute, 1)
		line.Observe(Anchor{Hub: saved + Stamp(time.Minute), Uptime: 2 * time.Minute}, 2*time.Minute, 1)
		if behind := line.BehindAt(saved); stamp+Stamp(behind) < saved {
			return fmt.Errorf("a stamp is %v behind, and the timeline says %v", time.Duration(saved-stamp), behind)
		}
		return nil
	}
	if err := forgets("first"); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "reboot-hides-a-forgotten-step", forgets("second"))
}
