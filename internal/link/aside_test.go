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
