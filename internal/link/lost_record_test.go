package link

import (
	"testing"
	"time"
)

func TestHubsThatHaveLostEveryRecordOfTheBudgetsSpeakWithinSeconds(t *testing.T) {
	for name, reopens := range map[string]bool{"at once": false, "after asking for the time": true} {
		simulateAs(t, name, daily, func(t *testing.T, r *rig) {
			s, c := r.add(64, 0, satellite(64, 0)), &council{}
			r.elect(c, 0)
			_, down := s.connect(time.Minute)
			must(0, down.Send(junk(1, 3<<20)))
			time.Sleep(daily)
			r.hub.Close()
			c.records, c.ledBefore = nil, true
			if r.elect(c, 0); reopens {
				s.connect(10 * time.Second)
				r.hub.Close()
				r.elect(c, 0)
			}
			up, down := s.connect(10 * time.Second)
			r.pass(down, up, 500, 10*time.Second)
			must(0, down.Send(junk(2, 1<<20)))
			time.Sleep(2 * daily) // The rig checks the budget.
		})
	}
}
