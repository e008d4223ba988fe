package link

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

func TestCloudletsReturnAfterAHubIsKilled(t *testing.T) {
	for _, c := range []struct{ epoch, downFor, limit time.Duration }{
		{time.Second, 0, 5 * time.Second},
		{2 * time.Second, 10 * time.Second, 5 * time.Second},
		{2 * time.Second, 10 * time.Minute, 5 * time.Second},
		{daily, time.Second, 3 * time.Second},
		{daily, time.Hour, 20 * time.Second},
	} {
		t.Run(fmt.Sprint(c.epoch, " epoch, down for ", c.downFor), func(t *testing.T) {
			simulate(t, c.epoch, func(t *testing.T, r *rig) {
				s := r.add(64, 12_000, satellite(64, 0))
				r.startHub()
				up, _ := s.connect(3 * time.Second)
				time.Sleep(time.Minute)
				r.killHub()
				go func() {
					<-up.Done()
					_, _ = s.dialer.Dial(t.Context())
				}()
				time.Sleep(c.downFor)
				r.startHub()
				start := time.Now()
				if _, err := r.hub.Accept(r.within(c.limit)); err != nil {
					t.Fatal(err)
				}
				t.Logf("back after %v", time.Since(start))
			})
		})
	}
}

func TestMessagesAndPhotosResumeAfterAPartition(t *testing.T) {
	for _, cutFor := range []time.Duration{time.Second, 7 * time.Second, 25 * time.Second} {
		t.Run(cutFor.String(), func(t *testing.T) {
			simulate(t, 2*time.Second, func(t *testing.T, r *rig) {
				s := r.add(256, 0, satellite(256, 0))
				r.startHub()
				up, down := s.connect(3 * time.Second)
				photos := flood(up, down)
				time.Sleep(5 * time.Second)
				s.set(shape{kbps: 256, cut: true})
				if err := errors.Join(up.Send([]byte("up")), down.Send([]byte("down"))); err != nil {
					t.Fatal(err)
				}
				time.Sleep(cutFor)
				s.set(satellite(256, 0))
				start, before := time.Now(), photos()
				r.expect(down, []byte("up"), 2500*time.Millisecond)
				r.expect(up, []byte("down"), time.Second)
				t.Logf("both arrived after %v", time.Since(start))
				time.Sleep(8 * time.Second)
				if got := photos() - before; got < 15_000 {
					t.Errorf("only %d bytes of photos followed", got)
				}
			})
		})
	}
}

func TestALongPartitionEndsBothEnds(t *testing.T) {
	simulate(t, 2*time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		s.set(shape{kbps: 64, cut: true})
		time.Sleep(40 * time.Second)
		if !errors.Is(up.Err(), errSilent) || !errors.Is(down.Err(), errSilent) {
			t.Fatalf("the ends say %v and %v", up.Err(), down.Err())
		}
		time.AfterFunc(time.Hour, func() { s.set(satellite(64, 0)) })
		s.connect(time.Hour + 4*time.Second)
	})
}

func TestTheHubFollowsANewAddress(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		time.Sleep(time.Minute)
		r.network.bind(s.socket(), 0, s.path)
		r.pass(down, up, 100, 27*time.Second)
		r.network.bind(s.socket(), 0, s.path)
		r.pass(up, down, 100, time.Second)
		r.pass(down, up, 100, time.Second)
	})
}

func TestACloudletFindsTheHubThatAnswers(t *testing.T) {
	simulate(t, 2*time.Second, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		s.restart(hubPort+1, hubPort+2, hubPort)
		r.startHub()
		up, _ := s.connect(10 * time.Second)
		r.network.bind(r.hubSocket, hubPort+2, nil)
		if _, err := up.Receive(r.within(4 * time.Second)); !errors.Is(err, errMoved) {
			t.Fatalf("the connection to a vanished hub gave %v", err)
		}
		if up, _ = s.connect(6 * time.Second); up.Peer() != loopback(hubPort+2).String() {
			t.Errorf("connected to %s", up.Peer())
		}
	})
}

func TestAnIdleLinkIsCheapAndKeepsItsNATMapping(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		s := r.add(64, 12_000, satellite(64, 0))
		r.startHub()
		up, down := s.connect(3 * time.Second)
		time.Sleep(daily)
		start := time.Now()
		for time.Since(start) < 10*daily {
			time.Sleep(time.Second)
			if quiet := time.Since(down.LastHeard()); quiet > 26*time.Second {
				t.Fatalf("silent for %v", quiet)
			}
		}
		sent, got := s.up.since(start)/10, s.down.since(start)/10
		t.Logf("%d bytes up and %d down an epoch", sent, got)
		if sent+got > 1000 {
			t.Error("an idle link costs too much")
		}
		r.pass(down, up, 100, time.Second)
	})
}

func TestASecondAddressOfTheLeaderDoesNotUnsettleALink(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		s := r.add(64, 0, satellite(64, 0))
		s.restart(hubPort, hubPort+1)
		r.startHub()
		r.network.mu.Lock()
		r.network.sockets[hubPort+1] = r.hubSocket
		r.network.mu.Unlock()
		up, _ := s.connect(3 * time.Second)
		if time.Sleep(3 * time.Minute); up.Err() != nil {
			t.Error(up.Err())
		}
	})
}
