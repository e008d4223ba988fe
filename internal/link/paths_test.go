package link

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// These tests run on the smallest budget, which simulate checks.

func (s *site) killMapping() {
	n := s.rig.network
	port := s.socket().port
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dead[port] = true
}

func TestALinkOutlivesItsNATMappings(t *testing.T) {
	logged := captureLog(t)
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0.02))
		r.startHub()
		s.killMapping()
		up, down := s.connect(10 * time.Second)
		for range 5 {
			time.Sleep(daily)
			s.killMapping()
			r.pass(up, down, 300, 10*time.Second)
			r.pass(down, up, 300, 3*time.Second)
			s.killMapping() // and nobody has anything to say
			time.Sleep(100 * time.Second)
			r.pass(down, up, 300, 2*time.Second)
		}
		s.set(shape{kbps: 64, cut: true})
		time.Sleep(2 * time.Minute)
	})
	logged("no hub answers")
}

func TestEverythingCrossesASmallMTU(t *testing.T) {
	logged := captureLog(t)
	for mtu, limit := range map[int]time.Duration{1200: 3 * time.Second, 1000: 3 * time.Second, 800: 20 * time.Second, 576: 20 * time.Second} {
		for _, budget := range []int64{0, 12_000} {
			simulateAs(t, fmt.Sprint(mtu, ", budget ", budget), daily, func(t *testing.T, r *rig) {
				narrow := satellite(64, 0.02)
				narrow.mtu = mtu
				s := r.add(64, budget, narrow)
				r.startHub()
				up, down := s.connect(5 * time.Second)
				go servePhotos(up)
				r.pass(up, down, 1500, time.Second)
				limit, photoLimit := limit, limit+3*time.Second
				if budget > 0 {
					limit, photoLimit = daily+time.Minute, 10*daily
				}
				long := junk(1, 3000)
				must(0, down.Send(long))
				r.expect(up, long, limit)
				t.Logf("a preview took %v", r.fetch(down, 14_000, photoLimit))
			})
		}
	}
	logged("loses large packets")
}

func TestAHubsNameOutlastsDNSAndARestart(t *testing.T) {
	logged := captureLog(t)
	simulate(t, daily, func(t *testing.T, r *rig) {
		var answer atomic.Value
		answer.Store("")
		s := r.add(64, 12_000, satellite(64, 0))
		s.options = func(o *CloudletOptions) {
			o.Hubs = []string{fmt.Sprint("hub.invalid:", hubPort)}
			o.Lookup = func(ctx context.Context, _ string) ([]netip.Addr, error) {
				if addr, err := netip.ParseAddr(answer.Load().(string)); err == nil {
					return []netip.Addr{addr}, nil
				}
				<-ctx.Done()
				return nil, errors.New("the DNS server does not answer")
			}
		}
		s.restart()
		r.startHub()
		if _, err := s.dialer.Dial(r.within(time.Minute)); err == nil || !strings.Contains(s.dialer.State().Trouble, "look up") {
			t.Errorf("with no address yet, dialling gave %v and %+v", err, s.dialer.State())
		}
		answer.Store("127.0.0.1")
		s.connect(90 * time.Second)
		for _, wrong := range []string{"", "127.0.0.9", ""} { // the second is a captive portal's
			time.Sleep(time.Minute)
			answer.Store(wrong)
			s.restart()
			s.connect(2 * time.Second)
		}
	})
	logged("the DNS server does not answer")
}

func TestACloudletSeesWithinAFewKeepAlivesThatItsHubHasDied(t *testing.T) {
	for idle := time.Minute; idle < 3*time.Minute; idle += 7 * time.Second {
		simulate(t, daily, func(t *testing.T, r *rig) {
			s := r.add(64, 12_000, satellite(64, 0.02))
			r.startHub()
			s.connect(5 * time.Second)
			for start := time.Now(); time.Since(start) < idle; time.Sleep(time.Second) {
				if state := s.dialer.State(); !state.Up || state.Overdue {
					t.Fatalf("a working link is %+v", state)
				}
			}
			r.killHub()
			if time.Sleep(3*s.dialer.keepAlive() + overdueAfter + time.Second); !s.dialer.State().Overdue {
				t.Errorf("after %v idle: %+v", idle, s.dialer.State())
			}
		})
	}
}
