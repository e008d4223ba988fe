package link

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
	"crest/internal/model/config"
)

func TestLosingItsBudgetFileDoesNotRefillACloudletsBudget(t *testing.T) {
	for name, lose := range map[string]func(string) error{"deleted": os.Remove, "damaged": func(path string) error { return os.Truncate(path, 3) }} {
		simulateAs(t, name, daily, func(t *testing.T, r *rig) {
			s := r.add(64, 60_000, satellite(64, 0))
			s.DailyBytes = config.MinDailyBytes
			s.restart(hubPort)
			r.startHub()
			for _, pause := range []time.Duration{time.Minute, time.Minute, time.Hour, time.Hour, time.Hour} {
				s.chatter(false)
				time.Sleep(pause)
				s.kill()
				must(0, lose(filepath.Join(r.dir, s.ID+budgetSuffix)))
				s.start(hubPort)
			}
			if sent := int64(s.up.busiest(budget.Day)); sent < s.DailyBytes*3/4 || sent > s.DailyBytes {
				t.Errorf("%d bytes were sent in a day, on a cap of %d", sent, s.DailyBytes)
			}
		})
	}
}

func TestHubsThatHaveLostTheirLogDoNotRefillABudget(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		s, c := r.add(64, 24_000, satellite(64, 0)), &council{}
		for range 2 {
			c.records = nil
			r.elect(c, 0)
			c.ledBefore = true
			_, down := s.connect(2 * time.Minute)
			must(0, down.Send(junk(1, 100_000)))
			time.Sleep(10 * time.Second)
			r.hub.Close()
		}
		if sent := s.down.since(time.Time{}); sent < 40_000 {
			t.Errorf("only %d bytes were sent, so the budget was not put to the test", sent)
		}
	})
}

// Anyone can learn the start of a cloudlet's key, and send from its address.
func TestNoStrangerKeepsACloudletFromConnecting(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		s.DailyBytes = 2 * config.MinDailyBytes
		r.startHub()
		must(NewKey(filepath.Join(r.dir, "stranger.key")))
		stranger, key, from := must(loadIdentity(filepath.Join(r.dir, "stranger.key"))), s.dialer.self.public(), s.elsewhere()
		go func() {
			for sleep.For(t.Context(), 50*time.Millisecond) {
				id := newSessionID(key)
				for _, forged := range []datagram{newHello(stranger, id).datagram(kindHello), {kindSealed, id, junk(1, 30)}, {kind: kindAlive, session: id}} {
					r.network.deliver(hubPort, parcel{forged.bytes(), from})
					s.fromSite(forged)
				}
			}
		}()
		for range 2 {
			time.Sleep(time.Minute)
			s.kill()
			s.start(hubPort)
			up, down := s.connect(3 * time.Second)
			r.pass(down, up, 100, time.Second)
		}
	})
}

func TestAForgedKeepAliveShowsNoLife(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		time.Sleep(time.Minute)
		if silent := time.Since(down.LastHeard()); silent > s.dialer.keepAlive()+time.Second {
			t.Errorf("an idle cloudlet was last heard %v ago", silent)
		}
		s.kill()
		time.Sleep(time.Second)
		heard := down.LastHeard()
		s.fromSite(datagram{kind: kindAlive, session: up.id})
		time.Sleep(time.Second)
		if down.LastHeard() != heard {
			t.Error("a dead cloudlet was heard")
		}
	})
}

func TestASlowReadingOfTheClockCountsIfItRefutesTheBest(t *testing.T) {
	simulate(t, 5*time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, shape{kbps: 64, delay: 20 * time.Millisecond})
		r.clockStep.Store(int64(-3 * time.Second))
		r.startHub()
		s.connect(3 * time.Second)
		time.Sleep(time.Minute)
		s.up.set(satellite(64, 0))
		s.down.set(satellite(64, 0))
		r.clockStep.Store(0)
		if time.Sleep(30 * time.Second); s.lastClockError() > time.Second/2 {
			t.Errorf("the cloudlet's clock is %v off", s.lastClockError())
		}
	})
}

func (s *site) lastClockError() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clockErrors[len(s.clockErrors)-1]
}

func TestANewLeaderKnowsWhoseDayIsSpent(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s, c := r.add(64, 600_000, satellite(64, 0)), &council{}
		s.DailyBytes = config.MinDailyBytes
		s.restart(hubPort, hubPort+1, hubPort+2)
		r.elect(c, 0)
		s.chatter(false)
		time.Sleep(daily)
		r.elect(c, 1)
		if time.Sleep(10 * time.Second); !r.hub.OverBudget(s.ID) {
			t.Error("the new leader does not know why the cloudlet is away")
		}
	})
}

func TestACloudletWhoseLinkACloneHasTakenSoonCallsAgain(t *testing.T) {
	simulate(t, 3*time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, _ := s.connect(3 * time.Second)
		clone := s.startClone()
		defer clone.dialer.Close()
		clone.connect(3 * time.Second)
		if time.Sleep(8 * time.Second); up.Err() == nil {
			t.Error("the original has not called again, so the hub cannot know that there are two")
		}
	})
}

func TestCopiesOfAnOldHelloKeepNoCloudletFromConnecting(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		s.keepCallingFrom(s.elsewhere())
		time.Sleep(time.Minute)
		s.connect(3 * time.Second)
	})
}

func TestAnOlderBudgetFileDoesNotRefillACloudletsBudget(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		path := filepath.Join(r.dir, s.ID+budgetSuffix)
		older := must(os.ReadFile(path))
		for range 3 {
			s.chatter(false)
			time.Sleep(time.Minute)
			s.kill()
			must(0, os.WriteFile(path, older, 0o600))
			s.start(hubPort)
		}
		if sent := s.up.busiest(daily); sent < 10_000 {
			t.Errorf("only %d bytes were sent, so the budget was not put to the test", sent)
		}
	})
}

func TestHubsThatHaveLostTheirLogDoNotRefillADailyCap(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s, c := r.add(64, 60_000, satellite(64, 0)), &council{}
		s.DailyBytes = config.MinDailyBytes
		for range 2 {
			c.records = nil
			r.elect(c, 0)
			c.ledBefore = true
			s.restart(hubPort)
			s.chatter(true)
			time.Sleep(time.Hour)
			r.hub.Close()
		}
		if sent := int64(s.down.busiest(budget.Day)); sent > s.DailyBytes {
			t.Errorf("%d bytes were sent in a day, on a cap of %d", sent, s.DailyBytes)
		}
	})
}

func TestALongOutageLeavesTheEndOfADailyCapToCalls(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(512, 400_000, satellite(512, 0))
		s.DailyBytes = 1_000_000
		s.restart(hubPort)
		r.startHub()
		up, down := s.connect(time.Minute)
		for !s.dialer.DayLow() {
			r.pass(up, down, 10_000, 10*time.Minute)
		}
		r.hub.Close()
		began := time.Now()
		<-up.Done()
		if _, err := s.dialer.Dial(r.within(12 * time.Hour)); err == nil {
			t.Fatal("it has found a hub")
		}
		if sent := int64(s.up.since(began)); sent > s.DailyBytes/16 {
			t.Errorf("the search took %d bytes", sent)
		}
		r.startHub()
		s.connect(daily + 10*time.Second)
	})
}
