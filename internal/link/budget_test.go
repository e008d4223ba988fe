package link

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// simulate checks the budgets themselves. These tests press on them, and check what still gets through.

func TestAHeldLinkSaysSoResumesAndDelaysNobodyElse(t *testing.T) {
	for _, fromHub := range []bool{true, false} {
		t.Run(fmt.Sprint("from the hub: ", fromHub), func(t *testing.T) {
			simulate(t, daily, func(t *testing.T, r *rig) {
				poor, rich := r.add(512, 12_000, satellite(512, 0.02)), r.add(512, 0, satellite(512, 0))
				r.startHub()
				from, to := poor.connect(time.Minute)
				if fromHub {
					from, to = to, from
				}
				up, down := rich.connect(3 * time.Second)
				msg := junk(1, 24_000)
				if err := from.Send(msg); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Minute)
				if !r.hub.OverBudget(poor.ID) || r.hub.OverBudget(rich.ID) {
					t.Error("OverBudget does not single out the held link")
				}
				r.pass(down, up, 5000, time.Second)
				r.expect(to, msg, 2*daily)
				time.Sleep(daily + time.Minute)
				if r.hub.OverBudget(poor.ID) {
					t.Error("OverBudget has not cleared")
				}
			})
		})
	}
}

func TestPhotosLeaveTheRankingItsReserve(t *testing.T) {
	for _, c := range []struct {
		epoch   time.Duration
		fromHub bool
	}{{2 * time.Second, false}, {daily, false}, {daily, true}} {
		t.Run(fmt.Sprint(c.epoch, ", from the hub: ", c.fromHub), func(t *testing.T) {
			simulate(t, c.epoch, func(t *testing.T, r *rig) {
				s := r.add(512, 12_000, satellite(512, 0))
				r.startHub()
				up, down := s.connect(3 * time.Second)
				from, to := up, down
				if c.fromHub {
					from, to = down, up
				}
				photos := flood(from, to)
				for range 20 {
					time.Sleep(c.epoch - time.Second/2)
					r.pass(down, up, 100, 400*time.Millisecond)
					r.pass(up, down, 900, 400*time.Millisecond)
				}
				t.Logf("photo bytes in 20 epochs: %d", photos())
				if photos() < 15_000 {
					t.Error("photos do not even trickle")
				}
			})
		})
	}
}

func TestAbortEndsAPhotoWriteThatWaitsForTheBudget(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(512, 12_000, satellite(512, 0))
		r.startHub()
		up, _ := s.connect(3 * time.Second)
		b, start := must(up.OpenBulk(t.Context())), time.Now()
		time.AfterFunc(10*time.Second, b.Abort)
		if _, err := b.Write(make([]byte, 150_000)); !errors.Is(err, errAborted) || time.Since(start) != 10*time.Second {
			t.Errorf("after %v the write gave %v", time.Since(start), err)
		}
	})
}

func TestCrashLoopsDoNotRefillABudget(t *testing.T) {
	for _, victim := range []string{"hub", "cloudlet"} {
		t.Run(victim, func(t *testing.T) {
			simulate(t, time.Minute, func(_ *testing.T, r *rig) {
				s := r.add(512, 20_000, satellite(512, 0.02))
				r.startHub()
				for i := range 40 {
					ctx := r.within(time.Duration(3+i%7*i%5*8) * time.Second)
					if up, err := s.dialer.Dial(ctx); err == nil {
						_ = up.Send(make([]byte, 50_000))
						if down, err := r.hub.Accept(ctx); err == nil {
							_ = down.Send(make([]byte, 50_000))
						}
					}
					<-ctx.Done()
					if victim == "hub" {
						r.killHub()
						r.startHub()
					} else {
						s.kill()
						s.start(hubPort)
					}
				}
				s.connect(2 * time.Minute)
			})
		})
	}
}

func TestPhotosBarelyDelayTheRanking(t *testing.T) {
	for _, c := range []struct {
		declared, real, leastShare float64
		limit                      time.Duration
		bucket                     int
	}{
		{64, 64, 0.6, 750 * time.Millisecond, 0},
		{512, 512, 0.6, 400 * time.Millisecond, 0},
		{512, 64, 0.5, 1300 * time.Millisecond, 0},
		{512, 20, 0.4, 2500 * time.Millisecond, 0},
		{512, 64, 0.5, 1500 * time.Millisecond, 3000},
		{512, 20, 0.4, 5 * time.Second, 3000},
	} {
		t.Run(fmt.Sprint(c.real, " of ", c.declared, " kbps, bucket ", c.bucket), func(t *testing.T) {
			simulate(t, daily, func(t *testing.T, r *rig) {
				real := satellite(c.real, 0)
				real.bucket = c.bucket
				s := r.add(c.declared, 0, real)
				r.startHub()
				up, down := s.connect(4 * time.Second)
				start, photos := time.Now(), flood(up, down)
				var delays []time.Duration
				for range 60 {
					time.Sleep(1500 * time.Millisecond)
					sent := time.Now()
					r.pass(up, down, 200, 10*time.Second)
					delays = append(delays, time.Since(sent))
				}
				share := float64(photos()) / time.Since(start).Seconds() / (c.real * 125)
				t.Logf("delay: median %v, p95 %v, worst %v; photos took %.0f%% of the link", quantile(delays, 0.5), quantile(delays, 0.95), quantile(delays, 1), 100*share)
				if quantile(delays, 1) > c.limit || share < c.leastShare {
					t.Errorf("wanted at most %v, and at least %.0f%%", c.limit, 100*c.leastShare)
				}
			})
		})
	}
}

func TestALargeMessageAdaptsToALinkSlowerThanDeclared(t *testing.T) {
	for _, real := range []float64{20, 64, 512} {
		simulate(t, daily, func(t *testing.T, r *rig) {
			s := r.add(512, 0, satellite(real, 0.02))
			r.startHub()
			up, down := s.connect(time.Minute)
			const size = 200_000
			start, ideal := time.Now(), time.Duration(size*8/real*1e6)
			r.pass(down, up, size, 2*ideal+10*time.Second)
			sent := s.down.since(start)
			t.Logf("%v kbps: %v against %v, on %d bytes", real, time.Since(start), ideal, sent)
			if sent > size*5/4 {
				t.Errorf("%d bytes went to carry %d", sent, size)
			}
		})
	}
}

func TestACloudletThatCrashesOnASmallBudgetKeepsWhatIsLeftForTheRanking(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		s.connect(2 * time.Second)
		time.Sleep(10 * time.Second)
		s.kill()
		s.start(hubPort)
		up, down := s.connect(2 * time.Second)
		time.Sleep(10 * time.Second)
		r.pass(up, down, 4000, 2*time.Second)
		photos := flood(up, down)
		if time.Sleep(2 * daily); photos() == 0 {
			t.Error("photos never resumed")
		}
	})
}
