package link

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"crest/internal/base/stopwatch"
	"crest/internal/model/config"
)

// Port is a hub's port for links. At one of several hubs it stays open while the hub does
// not lead. It then sends nothing of its own, but does its half of each cloudlet's handshake and
// keeps the welcome, so that the hub can speak to the whole fleet as soon as it is elected.
type Port struct {
	self    *identity
	addr    net.Addr
	replyBy socket // for a cloudlet that has yet to speak
	sockets []io.Closer
	fleet   func() []config.Enrolled
	ctx     context.Context
	stop    context.CancelFunc

	// unread has, for each socket, how long datagrams have been waiting in it.
	unread   []stopwatch.Watch
	greeters greeters
	// aside is nil in a Port that is itself another's.
	aside *Port

	listener atomic.Pointer[Listener]
	toLeader atomic.Pointer[tunnel]
	// searchedAt is when a hello last came, or a datagram was forwarded.
	searchedAt atomic.Pointer[time.Time]
	strangers  atomic.Int32 // TCP connections that have proved nothing

	mu       sync.Mutex
	tcp      net.Listener // nil unless the port has opened its own
	visitors map[keyHint]*visitor
	readAt   time.Time // when fleet was last called
}

// visitor is an enrolled cloudlet, as a hub that does not lead sees it.
type visitor struct {
	signer  // under mu
	keyText string
	work    *rate.Limiter // of handshakes

	mu         sync.Mutex
	handshakes handshakes
	heard      hearing
	// noticeAt is as in member, and is cleared by a hello.
	noticeAt *time.Time
	// unknown is the last standby session that it has named and this hub lacks, or nil.
	unknown *notice
}

// OpenPort opens a UDP address, for Listeners to use in turn. fleet returns the enrolled cloudlets.
func OpenPort(addr, keyFile string, fleet func() []config.Enrolled) (*Port, error) {
	return openPort(addr, nil, keyFile, fleet)
}

// openPort uses simulated in place of addr, if it is set.
func openPort(addr string, simulated net.PacketConn, keyFile string, fleet func() []config.Enrolled) (*Port, error) {
	self, err := loadIdentity(keyFile)
	if err != nil {
		return nil, err
	}
	p := &Port{self: self, fleet: fleet, visitors: map[keyHint]*visitor{}}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.startGreeters()
	if p.aside = p.newAside(); simulated != nil {
		s := packetSocket{simulated}
		p.replyBy, p.sockets = s, []io.Closer{s}
		go s.read(s, p.receive)
		return p, nil
	}
	sockets, err := openHubSockets(addr)
	if err != nil {
		p.stop()
		return nil, err
	}
	p.addr, p.replyBy = sockets[0].LocalAddr(), sockets[0]
	p.unread = make([]stopwatch.Watch, len(sockets))
	for i, s := range sockets {
		p.sockets = append(p.sockets, s)
		go s.read(p.receive, &p.unread[i])
	}
	return p, nil
}

// Addr returns the address that the Port is bound to.
func (p *Port) Addr() net.Addr { return p.addr }

// Close releases the port.
func (p *Port) Close() (err error) {
	p.stop()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tcp != nil {
		err = p.tcp.Close()
	}
	for _, s := range p.sockets {
		err = errors.Join(err, s.Close())
	}
	return err
}

func (p *Port) receive(d datagram, from route) {
	switch {
	case d.kind == kindAside:
		p.receiveAside(d, from)
		from.endTCP()
	case d.kind == kindHello || d.kind == kindVisit:
		p.greeters.offer(d, from)
	case d.kind == kindStandby && p.listener.Load() == nil:
		p.hearStandby(d, from)
	default:
		p.take(d, from)
	}
}

func (p *Port) take(d datagram, from route) {
	l, stranded := p.listener.Load(), false
	if d.kind == kindSpent || (d.kind == kindVisit || d.kind == kindHello) && versionIn(d.body) == version {
		stranded = p.hear(d, from, l != nil)
	}
	if l != nil {
		l.receive(d, from)
	} else {
		p.forward(d, from, stranded)
	}
}

// hear notes a notice, a hello or a visit, and does the hub's half of the handshake unless it leads.
// It reports whether the cloudlet has searched for so long that it seems unable to reach the leader.
func (p *Port) hear(d datagram, from route, leads bool) (stranded bool) {
	v := p.visitor(d.session.hint())
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	d, ok := v.verify(d)
	if !ok {
		return false
	}
	if d.kind == kindSpent {
		v.noticeAt = new(time.Now())
		return false
	}
	v.noticeAt, v.unknown = nil, nil
	if v.heard.note(d.kind, time.Now()); d.kind == kindHello {
		p.searchedAt.Store(new(time.Now()))
	}
	if !leads && !from.overTCP() && (v.handshakes.find(d.session) != nil || v.work.Allow()) {
		if h := v.handshakes.answer(p.self, v.key, d, from); h != nil && d.kind == kindVisit && time.Since(h.toldAt) > quickGap {
			h.toldAt = time.Now() // A visit comes twice.
			p.tellLeader(h.id, h.welcome)
		}
	}
	v.heard.overTCP = from.overTCP()
	return v.heard.isStranded()
}

// visitor returns nil for a key that is not enrolled.
func (p *Port) visitor(hint keyHint) *visitor {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.visitors[hint] == nil && p.fleet != nil && time.Since(p.readAt) > time.Second {
		for _, e := range p.fleet() {
			if key, err := config.ParsePublicKey(e.PublicKey); err == nil && p.visitors[keyHint(key)] == nil {
				p.visitors[keyHint(key)] = &visitor{signer: signer{key: key}, keyText: e.PublicKey, work: rate.NewLimiter(1, maxHandshakes)}
			}
		}
		p.readAt = time.Now()
	}
	return p.visitors[hint]
}

// visitorWith returns nil unless the port knows that very key.
func (p *Port) visitorWith(key ed25519.PublicKey) *visitor {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v := p.visitors[keyHint(key)]; v != nil && v.key.Equal(key) {
		return v
	}
	return nil
}

// takeOver returns the handshakes that wait for the cloudlet with this key, each once, and the visitor's noticeAt and unknown.
func (p *Port) takeOver(key ed25519.PublicKey) (taken handshakes, noticeAt *time.Time, unknown *notice) {
	v := p.visitorWith(key)
	if v == nil {
		return nil, nil, nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	taken, unknown, v.handshakes, v.unknown = v.handshakes, v.unknown, nil, nil
	return taken, v.noticeAt, unknown
}

// maxHandshakes bounds those that a hub holds for one cloudlet. It is above
// quickReplies, so that a burst of repeated hellos does not displace a true one.
const maxHandshakes = 8

// handshake is one that a hub has answered, and the cloudlet has yet to finish.
type handshake struct {
	id             sessionID
	hello, welcome []byte
	keys           *keys
	madeAt         time.Time
	// from and heardAt are of the hello's last copy, or of the session's last datagram.
	from    route
	heardAt time.Time
	// toldAt is when a follower last gave the welcome to its leader.
	toldAt time.Time
	standing
}

// handshakes are in the order of heardAt.
type handshakes []*handshake

func (hs handshakes) find(id sessionID) *handshake {
	for _, h := range hs {
		if h.id == id {
			return h
		}
	}
	return nil
}

func (hs *handshakes) remove(h *handshake) {
	*hs = slices.DeleteFunc(*hs, func(other *handshake) bool { return other == h || time.Since(other.madeAt) > standbyFor+renewAfter })
}

// answer returns the handshake for a hello, which is the same for each copy, or nil if the hello is bad.
func (hs *handshakes) answer(self *identity, cloudlet ed25519.PublicKey, d datagram, from route) *handshake {
	hs.remove(nil)
	hello, _ := helloIn(d.body)
	h := hs.find(d.session)
	if h == nil {
		welcome, keys, err := answerHello(self, cloudlet, d.session, hello)
		if err != nil {
			return nil
		}
		h = &handshake{id: d.session, hello: bytes.Clone(hello), welcome: welcome, keys: keys, madeAt: time.Now()}
	} else if !bytes.Equal(h.hello, hello) {
		return nil
	}
	h.from, h.heardAt = from, time.Now()
	hs.remove(h)
	*hs = append((*hs)[max(len(*hs)+1-maxHandshakes, 0):], h)
	return h
}
