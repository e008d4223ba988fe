package store

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
)

func TestAReportFromBetweenTwoRebootsCountsForItsOwnEpoch(t *testing.T) {
	countsLate := func(rebootsAgain bool) (wrong error) {
		onSite(t, func(s *site) {
			s.hear(0)
			s.reboot()
			sent := s.saveAfter(time.Minute)
			if time.Sleep(10 * time.Minute); rebootsAgain {
				s.reboot()
			}
			s.hear(0)
			saved, err := s.Get(1)
			if must(s.t, err); saved.Received.Sub(sent) > time.Second {
				wrong = fmt.Errorf("it counts from %v later", saved.Received.Sub(sent))
			}
		})
		return wrong
	}
	must(t, countsLate(false))
	knownbug.Always(t, "reboots-move-a-report", countsLate(true))
}
