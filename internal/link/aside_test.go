package link

import (
	"context"
	"path/filepath"
	"testing"
	"time"
)

// standIn opens a second hub's port, and listens aside on it.
func (r *rig) standIn() *Listener {
	port := must(OpenAside(r.network.open(hubPort+1, nil), r.hubKeyFile(1)))
	l := must(Listen(HubOptions{Port: port.Aside(), Aside: true, Dir: filepath.Join(r.dir, "aside"), Epoch: r.epoch, Cloudlets: r.fleet(), Now: time.Now}))
	context.AfterFunc(r.t.Context(), func() { l.Close(); port.Close() })
	return l
}

func (s *site) aside() *Dialer {
	r := s.rig
	return must(NewDialer(CloudletOptions{
		Aside: true, Beside: s.dialer, OpenSocket: s.openSocket, KeyFile: filepath.Join(r.dir, s.ID+".key"), Dir: filepath.Join(r.dir, s.ID+"-aside"),
		Hubs: []string{loopback(hubPort).String(), loopback(hubPort + 1).String()}, HubKeys: r.hubKeys, Epoch: r.epoch, Uplink: s.Uplink,
	}))
}

// The rig checks the budget of the path that both links share.
func TestALinkAsideAndTheLeadersKeepToOneBudget(t *testing.T) {
	for _, budget := range []int64{12_000, 200_000} {
		simulate(t, time.Minute, func(t *testing.T, r *rig) {
			s := r.add(128, budget, satellite(128, 0))
			r.startHub()
			standIn := r.standIn()
			for range 3 {
				up, down := s.connect(3 * time.Minute)
				flood(up, down)
				flood(down, up)
				time.Sleep(90 * time.Second)
				up.Close()
				down.Close()

				aside := s.aside()
				up = must(aside.Dial(r.within(3 * time.Minute)))
				down = must(standIn.Accept(r.within(time.Minute)))
				sent, got := flood(up, down), flood(down, up)
				if time.Sleep(150 * time.Second); sent() == 0 || got() == 0 {
					t.Errorf("on a budget of %d, %d bytes went up and %d came down", budget, sent(), got())
				}
				down.Close()
				aside.Close()
			}
		})
	}
}

func TestNeitherEndTakesALinkAsideForALeaders(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		s := r.add(128, 0, satellite(128, 0))
		r.startHub()
		aside := s.aside()
		defer aside.Close()
		if _, err := aside.Dial(r.within(time.Minute)); err == nil {
			t.Error("a leader has taken a link aside")
		}
		// Somebody on the way has dropped the first byte.
		hello := newHello(aside.self, newSessionID(aside.self.public()))
		welcome, _, err := answerHello(r.hub.port.self, aside.self.public(), hello.id, hello.message)
		if _, _, failure := hello.finish(welcome, aside.hubKeys); err != nil || failure == nil {
			t.Errorf("the handshake gave %v and %v", err, failure)
		}
	})
}

// Both senders have all that they can send, and the leader is back at any moment of a window, by its old link or a new one.
func TestALeaderThatReturnsLeavesAStandInItsHalf(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for _, epoch := range []time.Duration{time.Second, time.Minute} {
			simulate(t, epoch, func(t *testing.T, r *rig) {
				s := r.add(512, 12_000, satellite(512, 0.05))
				r.startHub()
				standIn := r.standIn()
				up, down := s.connect(time.Minute)
				for turn := range time.Duration(7) {
					r.setDead(hubPort, true)
					aside := s.aside()
					must(aside.Dial(r.within(5 * time.Minute)))
					other := must(standIn.Accept(r.within(time.Minute)))
					_ = other.Send(make([]byte, 100_000))
					time.Sleep(5*time.Second + epoch*turn/7)
					r.setDead(hubPort, false)
					if restarts {
						aside.Close()
						s.restart(hubPort)
					}
					if restarts || up.Err() != nil || down.Err() != nil {
						up, down = s.connect(5 * time.Minute)
					}
					heard := down.LastHeard()
					for !restarts && down.Err() == nil && !down.LastHeard().After(heard) {
						time.Sleep(time.Millisecond)
					}
					_ = down.Send(make([]byte, 12_000))
					time.Sleep(time.Second)
					aside.Close()
					r.expect(up, make([]byte, 12_000), 5*time.Minute)
					time.Sleep(s.dialer.lentFor() + time.Second)
				}
				if s.dialer.downlink.lent.on() {
					t.Error("the leader never gets the whole budget back")
				}
			})
		}
	}
}

// The cut begins before a long message, or at some moment of its way.
func TestAStandInAllowsForWhatTheLeaderSentIntoTheCut(t *testing.T) {
	for _, budget := range []int64{12_000, 200_000} {
		for after := time.Duration(0); after < 3*time.Second; after += 200 * time.Millisecond {
			simulate(t, time.Minute, func(t *testing.T, r *rig) {
				s := r.add(512, budget, satellite(512, 0))
				r.startHub()
				standIn := r.standIn()
				_, down := s.connect(time.Minute)
				time.Sleep(2 * time.Minute)
				r.setDead(hubPort, after == 0)
				_ = down.Send(make([]byte, budget))
				time.Sleep(after)
				r.setDead(hubPort, true)
				time.Sleep(20 * time.Second)
				aside := s.aside()
				defer aside.Close()
				must(aside.Dial(r.within(time.Minute)))
				_ = must(standIn.Accept(r.within(time.Minute))).Send(make([]byte, budget))
				time.Sleep(time.Minute)
				if most := int64(s.down.busiest(r.epoch)); most > budget {
					t.Errorf("with a cut after %v, %d bytes came down in an epoch, on a budget of %d", after, most, budget)
				}
			})
		}
	}
}
