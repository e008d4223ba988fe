package link

import (
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/model/config"
)

func TestARaisedCapReachesACloudletThatHasSpentItsDay(t *testing.T) {
	for _, raised := range []int64{0, 3 * config.MinDailyBytes} {
		t.Run(fmt.Sprint(raised), func(t *testing.T) {
			simulate(t, daily, func(t *testing.T, r *rig) {
				s := r.add(64, 600_000, satellite(64, 0))
				s.DailyBytes = config.MinDailyBytes
				s.restart(hubPort)
				r.startHub()
				var ordered atomic.Bool
				r.hub.amending = func(string) bool { return ordered.Load() }
				s.chatter(false)
				time.Sleep(daily)
				s.dialer.mu.Lock()
				forged := datagram{kindCap, *s.dialer.noticed, binary.AppendVarint(nil, 0)}.signed(s.dialer.self.key)
				s.dialer.mu.Unlock()
				if s.dialer.takeCap(forged); !s.dialer.account.DaySpent() {
					t.Fatal("the cap is not spent, or a forged one has replaced it")
				}
				nextNotice := s.dialer.noticeGap() + time.Minute // Its NAT lets nothing in before that.
				s.DailyBytes = raised
				must(0, r.hub.Enrol(s.Enrolled))
				if time.Sleep(nextNotice); !s.dialer.account.DaySpent() {
					t.Fatal("a cap that no operator has ordered replaced the cloudlet's own")
				}
				ordered.Store(true)
				began := time.Now()
				if time.Sleep(nextNotice); s.up.since(began) < 10_000 {
					t.Errorf("the cloudlet rests on: %+v", s.dialer.Usage())
				}
			})
		})
	}
}
