package link

import (
	"encoding/binary"
	"fmt"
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
				s.chatter(false)
				time.Sleep(daily)
				s.dialer.mu.Lock()
				forged := datagram{kindCap, *s.dialer.noticed, binary.AppendVarint(nil, 0)}.signed(s.dialer.self.key)
				s.dialer.mu.Unlock()
				s.toSite(forged)
				if time.Sleep(time.Second); !s.dialer.account.DaySpent() {
					t.Fatal("the cap is not spent, or a forged one has replaced it")
				}
				s.DailyBytes = raised
				must(0, r.hub.Enrol(s.Enrolled))
				if _, err := r.hub.Accept(r.within(10 * time.Second)); err != nil {
					t.Error("the cloudlet rests on:", err)
				}
			})
		})
	}
}
