package link

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/sleep"
)

// thinLine is the region's, for a tenth of its fleet.
var thinLine = sharing{fleet: 200, behind: 200, kbps: 200, upKbps: 1000, queue: time.Second}

// behindThinLine returns a fleet whose own links lose nothing, with no hub yet.
func (r *rig) behindThinLine() *crowd {
	c := &crowd{rig: r, line: newPath(0, shape{})}
	thinLine.shapeAt(c.line, 1)
	for range thinLine.fleet {
		r.add(256, 0, satellite(256, 0)).beyond = c.line
	}
	r.hubKbps = thinLine.kbps
	return c
}

func (c *crowd) connectInTurn() {
	for _, site := range c.sites {
		up, down := site.connect(time.Minute)
		c.ups, c.downs = append(c.ups, up), append(c.downs, down)
	}
	time.Sleep(time.Minute)
}

func TestALeaderWhoseLeaseLapsesLosesOnlyThatTime(t *testing.T) {
	const size, lapse = 1500, 300 * time.Millisecond
	simulate(t, daily, func(t *testing.T, r *rig) {
		c, hubs := r.behindThinLine(), &council{}
		r.elect(hubs, 0)
		c.connectInTurn()
		setLeader := func(hub int) {
			hubs.mu.Lock()
			defer hubs.mu.Unlock()
			hubs.leader = hub
		}
		began := time.Now()
		time.AfterFunc(time.Second, func() { setLeader(-1) })
		time.AfterFunc(time.Second+lapse, func() { setLeader(0) })
		for _, down := range c.downs {
			must(0, down.Send(junk(1, size)))
		}
		for _, up := range c.ups {
			r.expect(up, junk(1, size), daily)
		}
		if took, least := time.Since(began), airtime(size*thinLine.fleet, thinLine.kbps*bytesPerKbit); took > least*5/4+lapse {
			t.Errorf("it took %v, where the line needs %v", took, least)
		}
	})
}

func TestAFleetThatAnswersAtOnceRepeatsNothing(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := r.behindThinLine()
		r.startHub()
		c.connectInTurn()
		cost := func(ups []*Conn) int {
			began, sent := time.Now(), 0
			for _, up := range ups {
				must(0, up.SendUrgent(make([]byte, 100)))
			}
			time.Sleep(3 * time.Second)
			for _, s := range c.sites[:len(ups)] {
				sent += s.up.since(began)
			}
			return sent / len(ups)
		}
		// Spare pieces leave at random times, so now and then an answer is acknowledged before its last.
		lone := make([]int, 15)
		for i := range lone {
			lone[i] = cost(c.ups[:1])
		}
		slices.Sort(lone)
		if alone, together := lone[len(lone)/2], cost(c.ups); together > alone*21/20 {
			t.Errorf("an answer takes %d bytes alone, and %d among the fleet's", alone, together)
		}
	})
}

func TestWelcomesToAWholeFleetLeaveNoQueueOnTheHubsLine(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		c := r.behindThinLine()
		r.startHub()
		var dialling sync.WaitGroup
		for _, s := range c.sites {
			dialling.Go(func() {
				if _, err := s.dialer.Dial(r.within(time.Minute)); err != nil {
					t.Error(err)
				}
			})
		}
		dialling.Wait()
		const span = 500 * time.Millisecond
		if queue := airtime(c.line.down.busiest(span), thinLine.kbps*bytesPerKbit) - span; queue > 100*time.Millisecond {
			t.Errorf("a heartbeat would have waited %v", queue)
		}
	})
}

// inlet notes the longest queue that what a hub reads would have made on its line.
type inlet struct {
	net.PacketConn
	idleAt  time.Time
	longest atomic.Int64
}

func (in *inlet) ReadFrom(buf []byte) (int, net.Addr, error) {
	n, from, err := in.PacketConn.ReadFrom(buf)
	in.idleAt = later(in.idleAt, time.Now()).Add(airtime(n+28, thinLine.upKbps*bytesPerKbit))
	in.longest.Store(max(in.longest.Load(), int64(time.Until(in.idleAt))))
	return n, from, err
}

func TestAFleetWhoseCopiesTheNewLeaderHasDoesNotSwampItsLine(t *testing.T) {
	const resumed = 700
	simulate(t, daily, func(t *testing.T, r *rig) {
		c, hubs := r.behindThinLine(), &council{standsBy: true}
		c.line.up.set(shape{})
		successor := &inlet{PacketConn: r.network.open(hubPort+1, nil)}
		hubs.ports[1] = must(openPort("", successor, r.hubKeyFile(1), r.fleet))
		defer hubs.ports[1].Close()
		for _, s := range r.sites {
			s.restart(hubPort, hubPort+1, hubPort+2)
			go func() {
				for conn, err := s.dialer.Dial(t.Context()); err == nil; conn, err = s.dialer.Dial(t.Context()) {
					_ = conn.SendUrgent(make([]byte, resumed))
					<-conn.Done()
				}
			}()
		}
		r.elect(hubs, 0)
		r.sleepToCut(2)
		r.depose(hubs)
		for _, s := range r.sites {
			s.push(junk(1, 100))
		}
		time.Sleep(3 * time.Second)
		synctest.Wait() // A reader that is under way would put the old value back.
		successor.longest.Store(0)
		r.elect(hubs, 1)
		if copies := r.copiesWithin(5 * time.Second); len(copies) != len(r.sites) {
			t.Fatalf("it has %d copies", len(copies))
		}
		for _, s := range r.sites {
			if conn := s.dialer.conn(); conn == nil || conn.currentRoute().remote.Port() != hubPort+1 {
				t.Fatalf("%s has not moved", s.ID)
			}
		}
		if queue := time.Duration(successor.longest.Load()); queue > 200*time.Millisecond {
			t.Errorf("its line had a queue of %v", queue)
		}
	})
}

// slowStream carries 5 KB a second, as a connection that starts slowly does for a tenth of the region.
type slowStream struct {
	net.Conn
	ctx context.Context
}

func (s slowStream) Write(data []byte) (int, error) {
	sleep.For(s.ctx, airtime(len(data), 5000))
	return s.Conn.Write(data)
}

func TestAHubThatReturnsHasAStandbySessionWithTheWholeFleetByTheNextCut(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		hubs := &council{}
		for _, s := range r.behindThinLine().sites {
			s.restart(hubPort, hubPort+1)
			go s.stayLinked(t.Context())
		}
		r.elect(hubs, 0)
		time.Sleep(time.Minute)
		near, far := net.Pipe()
		go hubs.ports[1].ForwardTo(t.Context(), slowStream{near, t.Context()})
		go hubs.ports[0].TakeForwarded(far)
		r.sleepToCut(1)
		for _, s := range r.sites {
			s.dialer.mu.Lock()
			has := s.dialer.targets[1].standby != nil
			if s.dialer.mu.Unlock(); !has {
				t.Fatalf("%s has none", s.ID)
			}
		}
	})
}
