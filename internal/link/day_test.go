package link

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/link/budget"
)

// chatter keeps a cloudlet connected and one end sending more than it may, until the dialer closes.
func (s *site) chatter(fromHub bool) {
	dialer, hub, ctx := s.dialer, s.rig.hub, s.rig.t.Context()
	pour := func(c *Conn, sends bool) {
		if sends {
			_ = c.Send(make([]byte, 1<<20))
		}
		<-c.Done()
	}
	go func() {
		for c, err := dialer.Dial(ctx); err == nil; c, err = dialer.Dial(ctx) {
			pour(c, !fromHub)
		}
	}()
	go func() {
		for c, err := hub.Accept(ctx); err == nil; c, err = hub.Accept(ctx) {
			go pour(c, fromHub)
		}
	}()
}

func TestADailyCapHoldsThroughRestartsAndFailovers(t *testing.T) {
	for name, fromHub := range map[string]bool{"up": false, "down": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, daily, func(t *testing.T, r *rig) {
				s, c := r.add(64, 60_000, satellite(64, 0.02)), &council{}
				s.DailyBytes = 600_000
				began, way := time.Now(), &s.up
				if fromHub {
					way = &s.down
				}
				for hub := range 3 {
					s.kill()
					s.start(hubPort, hubPort+1, hubPort+2)
					r.elect(c, hub)
					s.chatter(fromHub)
					if time.Sleep(7 * time.Hour); !r.hub.OverBudget(s.ID) {
						t.Errorf("hub %d does not know why the cloudlet is away", hub)
					}
				}
				first := way.since(began)
				time.Sleep(8 * time.Hour)
				if next := way.since(began) - first; first < 500_000 || next < 300_000 {
					t.Errorf("%d bytes were sent on the first day, and %d early on the next", first, next)
				}
				if most := max(s.up.busiest(budget.Day), s.down.busiest(budget.Day)); int64(most) > s.DailyBytes {
					t.Errorf("%d bytes were sent in a day", most)
				}
			})
		})
	}
}

func TestLosingItsFolderDoesNotRefillACloudletsBudget(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		for range 3 {
			s.chatter(false)
			time.Sleep(time.Minute)
			s.kill()
			must(0, os.RemoveAll(filepath.Join(r.dir, s.ID)))
			s.start(hubPort)
		}
		if sent := s.up.busiest(daily); sent < 10_000 {
			t.Errorf("only %d bytes were sent, so the budget was not put to the test", sent)
		}
	})
}
