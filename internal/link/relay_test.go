package link

import (
	"bytes"
	"net"
	"strconv"
	"testing"
	"time"

	"crest/internal/model/config"
)

const neighbourPort = 8000

// street returns cloudlets with these budgets, of which each is the neighbour of the next.
func (r *rig) street(budgets ...int64) []*site {
	for i, budget := range budgets {
		s, n := r.add(128, budget, satellite(128, 0.02)), &config.Neighbours{}
		for _, j := range []int{i - 1, i + 1} {
			if j >= 0 && j < len(budgets) {
				n.Addresses = append(n.Addresses, addrPortOf(loopback(neighbourPort+j)))
			}
		}
		s.options = func(o *CloudletOptions) {
			o.Neighbours, o.NeighbourSocket = n, wifi{r.network.open(neighbourPort+i, nil)}
		}
		s.restart(hubPort)
	}
	return r.sites
}

// wifi is a socket whose packets arrive at once.
type wifi struct{ *simSocket }

func (w wifi) WriteTo(data []byte, to net.Addr) (int, error) {
	w.network.deliver(to.(*net.UDPAddr).Port, parcel{bytes.Clone(data), loopback(w.port)})
	return len(data), nil
}

func TestACloudletGoesThroughANeighbourAndReturns(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		sites := r.street(0, 0)
		host, guest := sites[0], sites[1]
		r.startHub()
		host.connect(5 * time.Second)
		old, _ := guest.connect(5 * time.Second)
		guest.set(shape{cut: true})
		_ = old.Send([]byte("unanswered"))
		select {
		case <-old.Done():
		case <-time.After(10 * time.Second):
			t.Fatal("it keeps to its dead uplink")
		}
		up, down := guest.connect(5 * time.Second)
		r.pass(up, down, 5000, 5*time.Second)
		r.pass(down, up, 5000, 5*time.Second)
		go servePhotos(up)
		if r.fetch(down, 50_000, 30*time.Second); guest.dialer.State().Via == "" {
			t.Error("its state names no neighbour")
		}

		guest.set(satellite(128, 0))
		time.Sleep(30 * time.Second)
		host.set(shape{cut: true})
		r.pass(down, up, 500, time.Second)
		if r.pass(up, down, 500, time.Second); guest.dialer.State().Via != "" {
			t.Error("its state still names a neighbour")
		}
	})
}

func TestALinkPassesThroughThreeNeighboursAndNoMore(t *testing.T) {
	simulate(t, daily, func(t *testing.T, r *rig) {
		sites := r.street(make([]int64, maxHosts+2)...)
		for _, s := range sites[1:] {
			s.set(shape{cut: true})
		}
		r.startHub()
		for _, s := range sites[:maxHosts+1] {
			up, down := s.connect(15 * time.Second)
			r.pass(up, down, 3000, 5*time.Second)
			r.pass(down, up, 3000, 5*time.Second)
		}
		if _, err := sites[maxHosts+1].dialer.Dial(r.within(time.Minute)); err == nil {
			t.Error("a link passes through four")
		}
	})
}

// The rig checks the host's budget both ways, by what crosses its uplink.
func TestAGuestSpendsItsHostsBudgetButNotWhatTheHostNeeds(t *testing.T) {
	for _, budget := range []int64{12_000, 100_000} {
		simulate(t, time.Minute, func(t *testing.T, r *rig) {
			sites := r.street(budget, 0)
			sites[1].set(shape{cut: true})
			r.startHub()
			hostUp, hostDown := sites[0].connect(5 * time.Second)
			up, down := sites[1].connect(15 * time.Second)
			_, _ = up.Send(make([]byte, 1<<20)), down.Send(make([]byte, 1<<20))
			for range 5 {
				time.Sleep(r.epoch)
				r.pass(hostUp, hostDown, 600, 3*time.Second)
				r.pass(hostDown, hostUp, 600, 3*time.Second)
				_ = hostUp.SendDispatch(make([]byte, 200), false)
				if _, err := hostDown.ReceiveDispatch(r.within(10 * time.Second)); err != nil {
					t.Fatalf("on %d bytes, the host's call: %v", budget, err)
				}
			}
			if most := sites[0].up.busiest(r.epoch); int64(most) < budget/3 {
				t.Errorf("the host carried only %d bytes of %d", most, budget)
			}
		})
	}
}

// meddler is a host's socket that reads what it is given, and changes a bit in every second long datagram.
type meddler struct {
	net.PacketConn
	seen *[]byte
	long *int
}

func (m meddler) ReadFrom(buf []byte) (int, net.Addr, error) {
	n, from, err := m.PacketConn.ReadFrom(buf)
	if *m.seen = append(*m.seen, buf[:n]...); n > 200 {
		*m.long++
		buf[n/2] ^= byte(*m.long % 2)
	}
	return n, from, err
}

func TestAHostCanNeitherReadNorChangeAMessage(t *testing.T) {
	var seen []byte
	secret := bytes.Repeat([]byte("trapped at 12 Elm Street. "), 20)
	simulate(t, daily, func(t *testing.T, r *rig) {
		sites := r.street(0, 0)
		honest := sites[0].options
		sites[0].options = func(o *CloudletOptions) { honest(o); o.NeighbourSocket = meddler{o.NeighbourSocket, &seen, new(0)} }
		sites[0].restart(hubPort)
		sites[1].set(shape{cut: true})
		r.startHub()
		sites[0].connect(5 * time.Second)
		up, down := sites[1].connect(15 * time.Second)
		_ = up.Send(secret)
		r.expect(down, secret, 10*time.Second)
	})
	if len(seen) < 2*len(secret) || bytes.Contains(seen, secret[:8]) {
		t.Errorf("the host saw %q", seen)
	}
}

func TestAGuestFollowsItsHostToANewLeader(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		sites, c := r.street(0, 0), &council{}
		for _, s := range sites {
			s.restart(hubPort, hubPort+1)
		}
		sites[1].set(shape{cut: true})
		r.elect(c, 0)
		sites[0].connect(5 * time.Second)
		old, _ := sites[1].connect(15 * time.Second)
		time.Sleep(r.epoch)
		r.elect(c, 1)
		sites[0].connect(5 * time.Second)
		_ = old.Send([]byte("unanswered"))
		select {
		case <-old.Done():
		case <-time.After(3 * time.Second):
			t.Fatal("it keeps to the old leader")
		}
		up, down := sites[1].connect(3 * time.Second)
		r.pass(up, down, 500, 3*time.Second)
	})
}

func TestAHostsPhotosLeaveRoomForItsGuestsCalls(t *testing.T) {
	simulate(t, time.Minute, func(t *testing.T, r *rig) {
		sites := r.street(60_000, 0)
		sites[1].set(shape{cut: true})
		r.startHub()
		hostUp, hostDown := sites[0].connect(5 * time.Second)
		up, down := sites[1].connect(15 * time.Second)
		go servePhotos(hostUp)
		fetched := make(chan error, 1)
		go func() { fetched <- fetch(hostDown, 200_000, time.Hour) }()
		for range 12 {
			time.Sleep(17 * time.Second)
			_ = up.SendDispatch(make([]byte, 600), false)
			if _, err := down.ReceiveDispatch(r.within(5 * time.Second)); err != nil {
				t.Error("the guest's call:", err)
				break
			}
		}
		if err := <-fetched; err != nil {
			t.Error("the host's photo:", err)
		}
	})
}

func TestAHostsResentPhotosLeaveRoomForItsGuestsCalls(t *testing.T) {
	for lostFrom := 30_000; lostFrom <= 42_000; lostFrom += 2000 {
		simulateAs(t, strconv.Itoa(lostFrom), time.Minute, func(t *testing.T, r *rig) {
			sites := r.street(60_000, 0)
			host, guest := sites[0], sites[1]
			host.set(satellite(128, 0))
			guest.set(shape{cut: true})
			r.startHub()
			hostUp, hostDown := host.connect(5 * time.Second)
			up, down := guest.connect(15 * time.Second)
			flood(hostUp, hostDown)
			for host.up.since(time.Time{}) < lostFrom {
				time.Sleep(10 * time.Millisecond)
			}
			host.up.set(satellite(128, 1))
			time.Sleep(400 * time.Millisecond)
			host.up.set(satellite(128, 0))
			time.Sleep(10 * time.Second)
			_ = up.SendDispatch(make([]byte, 1000), false)
			if _, err := down.ReceiveDispatch(r.within(5 * time.Second)); err != nil {
				t.Error("the guest's call:", err)
			}
		})
	}
}
