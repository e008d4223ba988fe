package link

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// shape describes one direction of a simulated link.
type shape struct {
	kbps  float64
	delay time.Duration
	loss  float64
	fade  time.Duration // if set, loss comes as outages of this mean length
	cut   bool
	mtu   int // if set, larger packets vanish
	// jitter adds up to so much delay, without reordering. queue, if set, replaces the 32 KB.
	jitter time.Duration
	queue  int
	// bucket, if set, lets so many bytes through at once after a pause, as a token bucket does.
	bucket int
}

func satellite(kbps, loss float64) shape {
	return shape{kbps: kbps, delay: 300 * time.Millisecond, loss: loss}
}

type sighting struct {
	at   time.Time
	size int
}

// direction is a queue of 32 KB, a wire and a delay, in virtual time. It counts
// what it is offered without the help of the code under test.
type direction struct {
	mu     sync.Mutex
	shape  shape
	random *rand.Rand
	idleAt time.Time
	lastAt time.Time // of arrival
	seen   []sighting
	// fading is the state of the link until changeAt.
	fading   bool
	changeAt time.Time
}

func (d *direction) set(s shape) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shape = s
}

func (d *direction) carry(size int, deliver func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	size += 28
	d.seen = append(d.seen, sighting{now, size})
	airtime := func(size int) time.Duration { return time.Duration(float64(size*8) / d.shape.kbps * 1e6) }
	if d.shape.cut || size > cmp.Or(d.shape.mtu, size) || d.idleAt.Sub(now) > airtime(cmp.Or(d.shape.queue, 32<<10)) {
		return
	}
	d.idleAt = later(d.idleAt, now.Add(-airtime(d.shape.bucket)))
	d.idleAt = d.idleAt.Add(airtime(size))
	if !d.lose() {
		at := later(d.idleAt, now).Add(d.shape.delay)
		if d.shape.jitter > 0 {
			at = later(at.Add(time.Duration(d.random.Int64N(int64(d.shape.jitter)))), d.lastAt.Add(time.Microsecond))
		}
		d.lastAt = at
		time.AfterFunc(at.Sub(now), deliver)
	}
}

func (d *direction) lose() bool {
	if d.shape.fade == 0 {
		return d.random.Float64() < d.shape.loss
	}
	if d.idleAt.Sub(d.changeAt) > time.Minute {
		d.changeAt, d.fading = d.idleAt, d.random.Float64() >= d.shape.loss
	}
	for !d.changeAt.After(d.idleAt) {
		mean := float64(d.shape.fade)
		if d.fading = !d.fading; !d.fading {
			mean *= (1 - d.shape.loss) / d.shape.loss
		}
		d.changeAt = d.changeAt.Add(time.Duration(d.random.ExpFloat64() * mean))
	}
	return d.fading
}

// since returns the bytes offered from t on.
func (d *direction) since(t time.Time) (total int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, s := range d.seen {
		if !s.at.Before(t) {
			total += s.size
		}
	}
	return total
}

// busiest returns the most bytes offered in any span of the given length.
func (d *direction) busiest(span time.Duration) (most int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sum, first := 0, 0
	for _, s := range d.seen {
		for sum += s.size; s.at.Sub(d.seen[first].at) > span; first++ {
			sum -= d.seen[first].size
		}
		most = max(most, sum)
	}
	return most
}

// path is a cloudlet's link.
type path struct {
	up, down direction
	// beyond is the next line toward the hubs, which other links may share, or nil.
	beyond *path
}

func (p *path) carryUp(size int, deliver func()) {
	if p == nil {
		deliver()
		return
	}
	p.up.carry(size, func() { p.beyond.carryUp(size, deliver) })
}

func (p *path) carryDown(size int, deliver func()) {
	if p == nil {
		deliver()
		return
	}
	p.beyond.carryDown(size, func() { p.down.carry(size, deliver) })
}

func newPath(seed uint64, s shape) *path {
	p := &path{}
	p.up.random, p.down.random = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	p.set(s)
	return p
}

func (p *path) set(s shape) {
	p.up.set(s)
	p.down.set(s)
}

// network joins sockets by port.
type network struct {
	mu      sync.Mutex
	sockets map[int]*simSocket
	paths   map[int]*path // by any port that a cloudlet has had
	dead    map[int]bool  // ports whose NAT mapping has died
	last    int
	// lines has, by a hub's port, a line that is its own.
	lines map[int]*path
}

type parcel struct {
	data []byte
	from net.Addr
}

// nowhere is the one address that reaches no socket.
var nowhere = net.IPv4(127, 0, 0, 9)

// simSocket is a net.PacketConn on a network. Closing it is all that the network
// sees of a process being killed.
type simSocket struct {
	net.PacketConn
	network *network
	port    int
	inbox   chan parcel
	closed  chan struct{}
	once    sync.Once
	// sentTo is a cloudlet's NAT: it lets in only what comes from a port that was sent to in the last 30 s.
	sentTo map[int]time.Time
}

func loopback(port int) *net.UDPAddr { return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port} }

// open returns a hub's socket on a port, or a cloudlet's behind a path.
func (n *network) open(port int, p *path) *simSocket {
	s := &simSocket{network: n, inbox: make(chan parcel, 4096), closed: make(chan struct{})}
	if p != nil {
		s.inbox, s.sentTo = make(chan parcel, 64), map[int]time.Time{}
	}
	n.bind(s, port, p)
	return s
}

// bind moves a socket to a port, as a NAT may. Port 0 is a fresh one.
func (n *network) bind(s *simSocket, port int, p *path) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if port == 0 {
		n.last++
		port = 10000 + n.last
	}
	delete(n.sockets, s.port)
	s.port, n.sockets[port], n.paths[port] = port, s, p
}

func (s *simSocket) WriteTo(data []byte, to net.Addr) (int, error) {
	select {
	case <-s.closed:
		return 0, net.ErrClosed
	default:
	}
	n, port := s.network, to.(*net.UDPAddr).Port
	n.mu.Lock()
	p := parcel{bytes.Clone(data), loopback(s.port)}
	dead := n.dead[s.port] || n.dead[port] || to.(*net.UDPAddr).IP.Equal(nowhere)
	first, second := n.lines[s.port].carryDown, n.paths[port].carryDown
	if own := n.paths[s.port]; own != nil {
		first, second, s.sentTo[port] = own.carryUp, n.lines[port].carryUp, time.Now()
	}
	n.mu.Unlock()
	first(len(data), func() {
		second(len(data), func() {
			if !dead {
				n.deliver(port, p)
			}
		})
	})
	return len(data), nil
}

func (n *network) deliver(port int, p parcel) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if s := n.sockets[port]; s != nil && (s.sentTo == nil || time.Since(s.sentTo[p.from.(*net.UDPAddr).Port]) < 30*time.Second) {
		select {
		case s.inbox <- p:
		default:
		}
	}
}

func (s *simSocket) ReadFrom(buf []byte) (int, net.Addr, error) {
	select {
	case p := <-s.inbox:
		return copy(buf, p.data), p.from, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *simSocket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}
