package link

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/link/lane"
	"crest/internal/model/config"
)

// These tests deliver datagrams that anyone who has seen a link could make or repeat.

// elsewhere is another host, whose replies the rig counts as the site's.
func (s *site) elsewhere() net.Addr {
	port := s.rig.network.open(0, s.path).port
	return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: port}
}

// keepCallingFrom sends hellos in the site's name, ten times a second, until the test ends.
func (s *site) keepCallingFrom(from net.Addr) {
	forged := parcel{s.newHello().datagram(kindHello).bytes(), from}
	go func() {
		for sleep.For(s.rig.t.Context(), 100*time.Millisecond) {
			s.rig.network.deliver(hubPort, forged)
		}
	}()
}

func TestHellosInACloudletsNameTakeLittleOfItsBudget(t *testing.T) {
	for _, c := range []struct {
		epoch         time.Duration
		budget, daily int64
	}{{daily, 12_000, 0}, {time.Hour, 12_000, 0}, {daily, 1_000_000, 100_000}} {
		simulate(t, c.epoch, func(t *testing.T, r *rig) {
			s := r.add(64, c.budget, satellite(64, 0))
			s.DailyBytes = c.daily
			r.startHub()
			s.keepCallingFrom(s.elsewhere())
			time.Sleep(time.Hour)
			inEpoch, inAll := int64(s.down.busiest(c.epoch)), int64(s.down.since(time.Time{}))
			if inEpoch > c.budget/4 || c.daily > 0 && inAll > c.daily/8 {
				t.Errorf("%+v: the hub sent %d bytes in an epoch, and %d in all", c, inEpoch, inAll)
			}
		})
	}
}

func TestHellosFromElsewhereDoNotShutACloudletOut(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		s.connect(3 * time.Second)
		s.keepCallingFrom(s.elsewhere())
		time.Sleep(time.Minute)
		s.kill()
		s.start(hubPort)
		s.connect(3 * time.Second)
	})
}

func TestAWelcomeFromItsOwnHubDoesNotMoveAWorkingLink(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		s.restart(hubPort, hubPort+1, hubPort+2)
		r.startHub()
		up, down := s.connect(3 * time.Second)
		time.Sleep(time.Minute)
		// It is the hello of the cloudlet's visits to another hub.
		s.fromSite(s.pendingHello(1).datagram(kindHello))
		time.Sleep(time.Second)
		r.pass(up, down, 100, time.Second)
	})
}

func TestAForgedNoticeOfALostSessionEndsNoLink(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		time.Sleep(time.Minute)
		s.toSite(datagram{kindUnknown, up.id, []byte{version}})
		time.Sleep(10 * time.Second)
		r.pass(up, down, 100, time.Second)
	})
}

func TestChallengesTakeLittleOfACloudletsBudget(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		up, _ := s.connect(3 * time.Second)
		time.Sleep(daily)
		start := time.Now()
		for time.Since(start) < daily {
			r.network.deliver(s.socket().port, parcel{datagram{kind: kindAlive, session: up.id}.bytes(), loopback(hubPort)})
			time.Sleep(100 * time.Millisecond)
		}
		if sent := s.up.since(start); sent > 2000 {
			t.Errorf("the cloudlet sent %d bytes", sent)
		}
	})
}

func TestARepeatedNoticeCountsOnlyUntilTheCloudletIsHeard(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		s.DailyBytes = 10 * config.MinDailyBytes
		r.startHub()
		up, down := s.connect(3 * time.Second)
		s.dialer.sendNotice()
		time.Sleep(time.Second)
		if r.pass(up, down, 100, time.Second); r.hub.OverBudget(s.ID) {
			t.Error("a cloudlet that sends is taken to have spent its day")
		}
	})
}

func TestAPacketOpensOnlyInItsOwnDirectionAndSession(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		farewell := &lane.Packet{Number: 1000, Close: true}
		old, _ := s.connect(3 * time.Second)
		ofOld := old.sealed(farewell)
		up, down := s.connect(3 * time.Second)
		s.toSite(datagram{kindSealed, up.id, up.sealed(farewell)})
		s.fromSite(datagram{kindSealed, up.id, down.sealed(farewell)})
		s.fromSite(datagram{kindSealed, up.id, ofOld})
		synctest.Wait()
		r.pass(up, down, 100, time.Second)
	})
}

func TestAWelcomeHoldsOnlyForItsOwnHelloAndAForgedOneSpoilsNothing(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		h, trusted := s.newHello(), s.dialer.hubKeys
		welcome, _, _ := answerHello(r.hub.port.self, h.self.public(), h.id, h.message)
		otherSession, otherSecret := *h, newHello(h.self, h.id)
		otherSession.id[7]++
		_, _, errSession := otherSession.finish(welcome, trusted)
		_, _, errSecret := otherSecret.finish(welcome, trusted)
		_, _, errHub := h.finish(welcome, trusted[1:])
		_, _, errZeros := h.finish(make([]byte, welcomeSize), trusted)
		if errSession == nil || errSecret == nil || !errors.Is(errHub, errStrangeHub) || errZeros == nil {
			t.Errorf("got %v; %v; %v; %v", errSession, errSecret, errHub, errZeros)
		}
		for i := range welcome {
			welcome[i] ^= 1
			if _, _, err := h.finish(welcome, trusted); err == nil {
				t.Errorf("byte %d is not bound", i)
			}
			welcome[i] ^= 1
		}
		if _, hub, err := h.finish(welcome, trusted); err != nil || !hub.Equal(trusted[0]) {
			t.Errorf("the true welcome gave %v", err)
		}
	})
}

func TestBytesBehindAWelcomeDoNotMakeItANewLeaders(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		s.restart(hubPort, hubPort+1, hubPort+2)
		r.startHub()
		up, down := s.connect(3 * time.Second)
		time.Sleep(time.Minute)
		h := s.pendingHello(1)
		welcome, _, _ := answerHello(r.hub.port.self, h.self.public(), h.id, h.message)
		s.toSite(datagram{kindWelcome, h.id, append(welcome, junk(1, 30)...)})
		time.Sleep(time.Second)
		r.pass(up, down, 100, time.Second)
	})
}
