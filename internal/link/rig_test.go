package link

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/link/lane"
	"crest/internal/model/config"
)

const (
	hubPort = 7000
	// hubSkew is how far the hub's clock is from the cloudlets'.
	hubSkew = 27 * 365 * 24 * time.Hour
)

// rig is a hub and its cloudlets on a simulated network, in virtual time.
type rig struct {
	t         *testing.T
	dir       string
	epoch     time.Duration
	network   *network
	hubKeys   []string
	hub       *Listener
	hubSocket *simSocket
	sites     []*site
	// hubKbps is the rate that startHub declares.
	hubKbps float64
	// clockStep is added to the clock of startHub.
	clockStep atomic.Int64
}

// site is a cloudlet.
type site struct {
	config.Enrolled
	*path
	rig    *rig
	dialer *Dialer
	// options, if set, may change those of the next start.
	options func(*CloudletOptions)

	mu          sync.Mutex
	sockets     []*simSocket
	clockErrors []time.Duration
}

// simulate runs a test on a rig, and then checks that no link exceeded its budget.
func simulate(t *testing.T, epoch time.Duration, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, dir: t.TempDir(), epoch: epoch, network: &network{sockets: map[int]*simSocket{}, paths: map[int]*path{}, dead: map[int]bool{}}}
		for hub := range 3 {
			r.hubKeys = append(r.hubKeys, must(NewKey(r.hubKeyFile(hub))))
		}
		defer func() {
			r.hub.Close()
			for _, s := range r.sites {
				s.dialer.Close()
				s.checkBudget()
			}
		}()
		test(t, r)
	})
}

func simulateAs(t *testing.T, name string, epoch time.Duration, test func(*testing.T, *rig)) {
	t.Run(name, func(t *testing.T) { simulate(t, epoch, test) })
}

func (r *rig) hubKeyFile(hub int) string { return filepath.Join(r.dir, fmt.Sprint("h", hub, ".key")) }

func (s *site) checkBudget() {
	for name, d := range map[string]*direction{"up": &s.up, "down": &s.down} {
		if most := d.busiest(s.rig.epoch + 200*time.Millisecond); int64(most) > s.BudgetBytes {
			s.rig.t.Errorf("%s sent %d bytes %s in an epoch, on a budget of %d", s.ID, most, name, s.BudgetBytes)
		}
	}
}

// add enrols and starts a cloudlet. A budget of 0 is 80% of kbps.
func (r *rig) add(kbps float64, budget int64, real shape) *site {
	if budget == 0 {
		budget = int64(kbps * 100 * r.epoch.Seconds())
	}
	id := fmt.Sprint("p", len(r.sites))
	s := &site{rig: r, path: newPath(uint64(len(r.sites)), real)}
	s.Enrolled = config.Enrolled{
		ID: id, PublicKey: must(NewKey(filepath.Join(r.dir, id+".key"))),
		Uplink: config.Uplink{Kbps: kbps, BudgetBytes: budget},
	}
	r.sites = append(r.sites, s)
	s.start(hubPort)
	return s
}

func (r *rig) startHub() {
	r.hubSocket = r.network.open(hubPort, nil)
	r.hub = must(Listen(HubOptions{
		Socket: r.hubSocket, KeyFile: r.hubKeyFile(0), Dir: filepath.Join(r.dir, "hub"), OutKbps: r.hubKbps,
		Epoch: r.epoch, Cloudlets: r.fleet(), Now: func() time.Time { return time.Now().Add(hubSkew + time.Duration(r.clockStep.Load())) },
	}))
}

func (s *site) start(hubPorts ...int) {
	r := s.rig
	o := CloudletOptions{
		OpenSocket: s.openSocket, KeyFile: filepath.Join(r.dir, s.ID+".key"), Dir: filepath.Join(r.dir, s.ID),
		HubKeys: r.hubKeys, Epoch: r.epoch, Uplink: s.Uplink,
		OnClock: func(hubTime, at time.Time, _ time.Duration) {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.clockErrors = append(s.clockErrors, hubTime.Sub(at.Add(hubSkew)).Abs())
		},
	}
	for _, port := range hubPorts {
		o.Hubs = append(o.Hubs, loopback(port).String())
	}
	if s.options != nil {
		s.options(&o)
	}
	s.dialer = must(NewDialer(o))
}

func (s *site) restart(hubPorts ...int) {
	s.dialer.Close()
	s.start(hubPorts...)
}

func (s *site) openSocket() (net.PacketConn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sockets = append(s.sockets[max(len(s.sockets)-1, 0):], s.rig.network.open(0, s.path))
	return s.sockets[len(s.sockets)-1], nil
}

// socket returns the one that the cloudlet sends from.
func (s *site) socket() *simSocket {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sockets[len(s.sockets)-1]
}

// fromSite delivers a datagram to the hub, as if from the cloudlet's address.
func (s *site) fromSite(d datagram) {
	s.rig.network.deliver(hubPort, parcel{d.bytes(), loopback(s.socket().port)})
}

// toSite delivers a datagram to the cloudlet, as if from the hub's address.
func (s *site) toSite(d datagram) {
	s.rig.network.deliver(s.socket().port, parcel{d.bytes(), loopback(hubPort)})
}

// pendingHello returns the cloudlet's hello for one of its hubs.
func (s *site) pendingHello(hub int) *hello {
	s.dialer.mu.Lock()
	defer s.dialer.mu.Unlock()
	return s.dialer.targets[hub].hello
}

func (s *site) newHello() *hello {
	return newHello(s.dialer.self, newSessionID(s.dialer.self.public()))
}

// sealed returns a packet under the Conn's keys.
func (c *Conn) sealed(p *lane.Packet) (body []byte) {
	c.locked(func() { body = c.keys.current.seal(rankingLane, p) })
	return body
}

// kill stops a node as kill -9 would: it says nothing more, and its budget's
// record stays as it was.
func (r *rig) kill(file string, sock *simSocket, stop func() error) {
	sock.Close()
	synctest.Wait()
	file = filepath.Join(r.dir, file)
	record := must(os.ReadFile(file))
	if err := stop(); err != nil {
		r.t.Fatal(err)
	}
	if err := os.WriteFile(file, record, 0o600); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) killHub() { r.kill(filepath.Join("hub", budgetFile), r.hubSocket, r.hub.Close) }
func (s *site) kill()   { s.rig.kill(s.ID+budgetSuffix, s.socket(), s.dialer.Close) }

func (r *rig) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(r.t.Context(), d)
	r.t.Cleanup(cancel)
	return ctx
}

// connect returns the cloudlet's end and the hub's, or fails the test after limit.
func (s *site) connect(limit time.Duration) (up, down *Conn) {
	s.rig.t.Helper()
	ctx := s.rig.within(limit)
	up, err := s.dialer.Dial(ctx)
	for err == nil && (down == nil || down.id != up.id) {
		down, err = s.rig.hub.Accept(ctx)
	}
	if err != nil {
		s.rig.t.Fatalf("%s did not connect within %v: %v", s.ID, limit, err)
	}
	return up, down
}

// expect fails the test unless the next message is want, within limit.
func (r *rig) expect(c *Conn, want []byte, limit time.Duration) {
	r.t.Helper()
	got, err := c.Receive(r.within(limit))
	if err != nil || string(got) != string(want) {
		r.t.Fatalf("wanted a message of %d bytes within %v; got %d bytes, error %v", len(want), limit, len(got), err)
	}
}

// pass sends a message and expects it within limit.
func (r *rig) pass(from, to *Conn, size int, limit time.Duration) {
	r.t.Helper()
	msg := junk(uint64(size), size)
	if err := from.SendUrgent(msg); err != nil {
		r.t.Fatal(err)
	}
	r.expect(to, msg, limit)
}

// flood sends photo bytes until the connection ends, and returns a count of those that have arrived.
func flood(from, to *Conn) (arrived func() int) {
	var mu sync.Mutex
	var total int
	go func() {
		b, err := from.OpenBulk(context.Background())
		for err == nil {
			_, err = b.Write(make([]byte, 15_000))
		}
	}()
	go func() {
		b, err := to.AcceptBulk(context.Background())
		for buf, n := make([]byte, 4096), 0; err == nil; {
			n, err = b.Read(buf)
			mu.Lock()
			total += n
			mu.Unlock()
		}
	}()
	return func() int {
		mu.Lock()
		defer mu.Unlock()
		return total
	}
}
