package link

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// forward has a follower forward to the leader.
func (c *council) forward(t *testing.T, follower, leader int) {
	near, far := net.Pipe()
	go c.ports[follower].ForwardTo(t.Context(), near)
	go c.ports[leader].TakeForwarded(far)
}

func (r *rig) setDead(port int, dead bool) {
	r.network.mu.Lock()
	defer r.network.mu.Unlock()
	r.network.dead[port] = dead
}

func TestACloudletThatReachesOnlyAFollowerLinksAndLaterGoesDirect(t *testing.T) {
	for _, budget := range []int64{0, 12_000} {
		simulate(t, time.Minute, func(t *testing.T, r *rig) {
			s, c := r.add(64, budget, satellite(64, 0.02)), &council{}
			s.restart(hubPort, hubPort+1, hubPort+2)
			r.elect(c, 0)
			c.forward(t, 1, 0)
			c.forward(t, 2, 0)
			r.setDead(hubPort, true)
			up, down := s.connect(8 * time.Second)
			time.Sleep(2 * forwardFor)
			r.pass(up, down, 900, 3*time.Second)
			r.pass(down, up, 900, 3*time.Second)

			r.setDead(hubPort, false)
			time.Sleep(2 * r.epoch)
			r.setDead(hubPort+1, true)
			r.setDead(hubPort+2, true)
			r.pass(down, up, 900, time.Second)
			r.pass(up, down, 900, time.Second)
		})
	}
}

func TestFollowersForwardNothingForCloudletsThatReachTheLeader(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		s, c := r.add(64, 0, satellite(64, 0)), &council{}
		s.restart(hubPort+1, hubPort)
		r.elect(c, 0)
		c.forward(t, 1, 0)
		s.connect(3 * time.Second)
		time.Sleep(10 * r.epoch)
		for range c.ports[1].toLeader.Load().spoken.Range {
			t.Error("the leader has spoken through the follower")
		}
	})
}

func TestAFrameThatWasHeldUpIsDropped(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		r.startHub()
		near, far := net.Pipe()
		sender, taken := newTunnel(t.Context()), make(chan string, 3)
		go newTunnel(t.Context()).run(far, func(data []byte, _ route) { taken <- string(data) })
		for i, text := range []string{"first", "stale", "fresh"} {
			_ = sender.write([]byte(text), route{})
			time.Sleep(time.Duration(i%2) * 2 * staleAfter)
			must(near.Write(<-sender.frames))
		}
		if got := <-taken + " " + <-taken; got != "first fresh" {
			t.Error(got)
		}
	})
}

func FuzzFrame(f *testing.F) {
	t := newTunnel(f.Context())
	_ = t.write([]byte("data"), route{remote: netip.MustParseAddrPort("[2001:db8::1]:7"), local: netip.MustParseAddr("192.0.2.1")})
	f.Add((<-t.frames)[1:])
	f.Fuzz(func(t *testing.T, frame []byte) {
		if _, _, data, err := parseFrame(frame); err == nil && len(data) >= len(frame) {
			t.Errorf("%d bytes came out of %d", len(data), len(frame))
		}
	})
}
