// Package netem emulates slow, lossy links between UDP programs on loopback,
// without root.
//
// A Link is a relay with one socket. What arrives from the hub's address goes
// down to the cloudlet, and anything else is the cloudlet's and goes up. Each
// direction is a bounded queue, then a wire of fixed rate, then a fixed delay,
// at whose end a packet may be lost. Packets are never reordered. Beyond its own
// Line, a link may cross others that it shares.
package netem

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// HeaderBytes is what IPv4 and UDP add to each datagram.
	HeaderBytes = 28
	// DefaultQueueBytes is 4 s of a 64 kbps link, and 0.5 s of a 512 kbps one.
	DefaultQueueBytes = 32 << 10

	fullPacketBytes  = 1250
	maxDatagramBytes = 1<<16 - 1
)

// Direction is one way of a link.
type Direction int

// The directions.
const (
	Up   Direction = iota // from the cloudlet to the hub
	Down                  // from the hub to the cloudlet
)

// Shape describes one direction of a link. The zero Shape is a perfect link.
type Shape struct {
	// Kbps is the rate at IP level. Zero means no limit.
	Kbps float64
	// Delay is one way.
	Delay time.Duration
	// Loss is the fraction of packets that are lost.
	Loss float64
	// Fade is the mean length of an outage, if losses come in those. Burst gives it
	// instead as the time that so many full packets take on the wire. With no Fade,
	// and a Burst of 1 or less, each packet is lost independently.
	Fade  time.Duration
	Burst float64
	// QueueBytes bounds what may wait for the wire. Zero means DefaultQueueBytes.
	QueueBytes int
	// Cut loses every packet, those on their way included.
	Cut bool
	// Until HeldUntil the link stalls: no packet leaves its queue.
	HeldUntil time.Time
}

func (s Shape) firstFree(now time.Time) time.Time {
	if now.Before(s.HeldUntil) {
		return s.HeldUntil
	}
	return now
}

func (s Shape) fade() time.Duration {
	if s.Fade > 0 || s.Burst <= 1 || s.Kbps <= 0 {
		return s.Fade
	}
	return time.Duration(s.Burst * fullPacketBytes * 8 / s.Kbps * float64(time.Millisecond))
}

// Link is an emulated link between one cloudlet and one hub. It is safe for
// concurrent use.
type Link struct {
	// Line is the cloudlet's own stretch.
	*Line
	socket   *net.UDPConn
	tcp      *os.File
	hub      netip.AddrPort
	cloudlet atomic.Pointer[netip.AddrPort] // where it last sent from
	lines    []*Line                        // from the cloudlet to the hub
	ways     [2]hop
	tap      atomic.Pointer[Tap]
	meters   [2]meter
	stopped  chan struct{}
}

// New starts a link to the hub at an IPv4 loopback address, with the same
// shape each way. The seed decides which packets are lost. The shared lines are
// in the order in which the cloudlet's packets cross them.
func New(hub string, shape Shape, seed uint64, shared ...*Line) (*Link, error) {
	address, err := netip.ParseAddrPort(hub)
	if err != nil || !address.Addr().Is4() || !address.Addr().IsLoopback() {
		return nil, fmt.Errorf("emulate a link: %q is not an address like 127.0.0.1:7100", hub)
	}
	return start(address, shape, seed, shared)
}

// NewRemote is New for a hub on another machine. The cloudlet must still be on this one.
func NewRemote(hub string, shape Shape, seed uint64, shared ...*Line) (*Link, error) {
	address, err := net.ResolveUDPAddr("udp4", hub)
	if err != nil {
		return nil, fmt.Errorf("emulate a link: %w", err)
	}
	return start(netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port()), shape, seed, shared)
}

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

func start(address netip.AddrPort, shape Shape, seed uint64, shared []*Line) (*Link, error) {
	own := loopback
	if !address.Addr().IsLoopback() {
		own = netip.IPv4Unspecified()
	}
	socket, tcp, err := openPort(own)
	if err != nil {
		return nil, fmt.Errorf("emulate a link: %w", err)
	}
	if err := requestStamps(socket); err != nil {
		return nil, errors.Join(fmt.Errorf("emulate a link: %w", err), socket.Close(), tcp.Close())
	}
	l := &Link{Line: NewLine(shape, shape, seed), socket: socket, tcp: tcp, hub: address, stopped: make(chan struct{})}
	l.lines = append([]*Line{l.Line}, shared...)
	l.ways = [2]hop{Up: l.way(Up, nil), Down: l.way(Down, nil)}
	go l.relay()
	return l, nil
}

// way returns the hop that takes a packet across all lines and delivers it. It then calls arrived, unless that is nil.
func (l *Link) way(d Direction, arrived func(time.Time)) hop {
	deliver := [2]hop{Up: l.deliverUp, Down: l.deliverDown}[d]
	way := deliver
	if arrived != nil {
		way = func(data []byte, at time.Time) { deliver(data, at); arrived(at) }
	}
	for i, line := range l.lines {
		if d == Up {
			line = l.lines[len(l.lines)-1-i]
		}
		way = line.before(d, way)
	}
	return way
}

// Tap is told of each packet that is sent into a link. What it returns, unless nil, is called if the packet arrives.
type Tap func(d Direction, ipBytes int, sent time.Time) (arrived func(time.Time))

// SetTap shows the link's packets to a tap from now on.
func (l *Link) SetTap(tap Tap) { l.tap.Store(&tap) }

// openPort also holds the TCP port of the same number, which refuses every call.
// A cloudlet whose link is cut tries that, and must not reach another program.
func openPort(own netip.Addr) (udp *net.UDPConn, tcp *os.File, err error) {
	for range 100 {
		if udp, err = net.ListenUDP("udp4", &net.UDPAddr{IP: own.AsSlice()}); err != nil {
			return nil, nil, err
		}
		var fd int
		if fd, err = unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
			return nil, nil, errors.Join(err, udp.Close())
		}
		tcp = os.NewFile(uintptr(fd), "tcp")
		if err = unix.Bind(fd, &unix.SockaddrInet4{Addr: loopback.As4(), Port: udp.LocalAddr().(*net.UDPAddr).Port}); err == nil {
			return udp, tcp, nil
		}
		err = errors.Join(err, udp.Close(), tcp.Close())
	}
	return nil, nil, err
}

// Addr returns the address that the cloudlet dials in place of the hub's.
func (l *Link) Addr() string {
	return netip.AddrPortFrom(loopback, l.socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()).String()
}

// Offered returns the IP bytes that were sent into one direction from the
// instant from up to, but not at, to, whether or not they arrived.
func (l *Link) Offered(d Direction, from, to time.Time) int64 {
	return l.meters[d].between(from, to)
}

// Forget frees the record of what was offered before t, which takes 16 bytes a packet.
func (l *Link) Forget(t time.Time) {
	l.meters[Up].forget(t)
	l.meters[Down].forget(t)
}

// Close stops the link and loses what is on its way. Offered still answers.
func (l *Link) Close() error {
	err := errors.Join(l.socket.Close(), l.tcp.Close())
	<-l.stopped
	l.Set(Shape{Cut: true})
	return err
}

func (l *Link) relay() {
	defer close(l.stopped)
	buffer, control := make([]byte, maxDatagramBytes), make([]byte, stampBytes)
	for {
		n, controlBytes, _, from, err := l.socket.ReadMsgUDPAddrPort(buffer, control)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || from != l.hub && !from.Addr().IsLoopback() {
			continue
		}
		direction := Down
		if from != l.hub {
			direction = Up
			l.cloudlet.Store(&from)
		}
		at, way := arrival(control[:controlBytes], time.Now()), l.ways[direction]
		if tap := l.tap.Load(); tap != nil {
			way = l.way(direction, (*tap)(direction, n+HeaderBytes, at))
		}
		l.meters[direction].pass(n+HeaderBytes, bytes.Clone(buffer[:n]), at, way)
	}
}

// A failed write is one more lost packet, as on a real link.
func (l *Link) deliverUp(data []byte, _ time.Time) {
	_, _ = l.socket.WriteToUDPAddrPort(data, l.hub)
}

func (l *Link) deliverDown(data []byte, _ time.Time) {
	if to := l.cloudlet.Load(); to != nil {
		_, _ = l.socket.WriteToUDPAddrPort(data, *to)
	}
}
