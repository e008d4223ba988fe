package link

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"crest/internal/base/stopwatch"
)

// socket carries datagrams, over UDP or TCP.
type socket interface {
	write(data []byte, to route) error
}

// route is the way to a peer.
type route struct {
	socket socket
	remote netip.AddrPort
	// local is the address that the peer dialled, at a hub that listens on all of its own.
	local netip.Addr
}

func (r route) overTCP() bool {
	_, is := r.socket.(tcpEnd)
	return is
}

// direct reports whether the route is by UDP, with no other node in between.
func (r route) direct() bool { return !r.overTCP() && !r.forwarded() && !r.relayed() }

// overhead is what a datagram gains below this package.
func (r route) overhead() int {
	if r.overTCP() {
		return ipHeader(r.remote) + tcpHeader + lengthSize
	}
	return ipHeader(r.remote) + 8
}

func ipHeader(to netip.AddrPort) int {
	if to.Addr().Is4() {
		return 20
	}
	return 40
}

// handler takes a datagram, whose body is valid only during the call.
type handler func(datagram, route)

func (h handler) take(data []byte, from route) {
	if d, ok := parseDatagram(data); ok {
		h(d, from)
	}
}

func addrPortOf(addr net.Addr) netip.AddrPort {
	a, ok := addr.(interface{ AddrPort() netip.AddrPort })
	if !ok {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(a.AddrPort().Addr().Unmap(), a.AddrPort().Port())
}

// packetSocket is a cloudlet's UDP socket, or a simulated one at either end.
type packetSocket struct{ net.PacketConn }

func (s packetSocket) write(data []byte, to route) error {
	_, err := s.WriteTo(data, net.UDPAddrFromAddrPort(to.remote))
	return err
}

// read runs until the socket is closed. Replies go by via.
func (s packetSocket) read(via socket, handle handler) {
	for buf := make([]byte, maxRelayed+1); ; {
		n, from, err := s.ReadFrom(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			handle.take(buf[:n], route{socket: via, remote: addrPortOf(from)})
		}
	}
}

const (
	// hubBuffer, in the kernel's reckoning, holds twice the pushes of 10,000 cloudlets, which come at one
	// moment and fall unevenly. A kernel grants one socket far less, so a hub shares its port among up to maxSockets.
	hubBuffer  = 128 << 20
	maxSockets = 320
	batchSize  = 16
)

// hubSocket is one of the sockets on a hub's port. The kernel sends each cloudlet's datagrams to the same one.
type hubSocket struct{ *net.UDPConn }

// openHubSockets fails if another process has the port.
func openHubSockets(addr string) ([]hubSocket, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf("opening the link: %w", err)
	}
	first := hubSocket{conn.(*net.UDPConn)}
	sockets, wanted := []hubSocket{first}, min(max(hubBuffer/first.prepare(), min(runtime.GOMAXPROCS(0), 8)), maxSockets)
	share := func(_, _ string, raw syscall.RawConn) error {
		return setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	}
	if raw, err := first.SyscallConn(); err != nil || share("", "", raw) != nil {
		wanted = 1
	}
	for range wanted - 1 {
		// Fewer sockets only hold fewer packets.
		if conn, _ := (&net.ListenConfig{Control: share}).ListenPacket(context.Background(), "udp", first.LocalAddr().String()); conn != nil {
			s := hubSocket{conn.(*net.UDPConn)}
			s.prepare()
			sockets = append(sockets, s)
		}
	}
	return sockets, nil
}

func setOption(raw syscall.RawConn, level, option, value int) (err error) {
	failure := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, value) })
	return errors.Join(err, failure)
}

// prepare returns the size of the buffer that the kernel granted.
func (s hubSocket) prepare() (granted int) {
	if addrPortOf(s.LocalAddr()).Addr().IsUnspecified() {
		// A socket of one family refuses the other's option.
		_ = ipv4.NewPacketConn(s.UDPConn).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(s.UDPConn).SetControlMessage(ipv6.FlagDst, true)
	}
	_ = s.SetReadBuffer(hubBuffer / 16)
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { granted, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) })
	}
	return max(granted, 1)
}

// read runs until the socket is closed. behind runs from when a datagram comes until none is left.
func (s hubSocket) read(handle handler, behind *stopwatch.Watch) {
	defer behind.Stop()
	batch, reader := make([]ipv4.Message, batchSize), ipv4.NewPacketConn(s.UDPConn)
	for i := range batch {
		batch[i] = ipv4.Message{Buffers: [][]byte{make([]byte, maxRelayed+1)}, OOB: make([]byte, 128)}
	}
	for drained := true; ; {
		n, err := reader.ReadBatch(batch, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if drained {
			behind.Start()
		}
		for _, m := range batch[:max(n, 0)] {
			handle.take(m.Buffers[0][:m.N], route{s, addrPortOf(m.Addr), dialled(m.OOB[:m.NN])})
		}
		if drained = n < batchSize || s.isEmpty(); drained {
			behind.Stop()
		}
	}
}

// dialled returns the address that a datagram was sent to, if its control messages say.
func dialled(control []byte) (local netip.Addr) {
	if len(control) == 0 {
		return local
	}
	var v4 ipv4.ControlMessage
	var v6 ipv6.ControlMessage
	if v6.Parse(control) == nil && v6.Dst != nil {
		local, _ = netip.AddrFromSlice(v6.Dst)
	} else if v4.Parse(control) == nil {
		local, _ = netip.AddrFromSlice(v4.Dst)
	}
	return local.Unmap()
}

// write replies from the address that was dialled, since a NAT drops a reply from any other.
func (s hubSocket) write(data []byte, to route) error {
	var control []byte
	if to.local.Is4() {
		control = (&ipv4.ControlMessage{Src: to.local.AsSlice()}).Marshal()
	} else if to.local.Is6() {
		control = (&ipv6.ControlMessage{Src: to.local.AsSlice()}).Marshal()
	}
	_, _, err := s.WriteMsgUDPAddrPort(data, control, to.remote)
	return err
}

// keptPorts are those of a search's first minute. A hub replies to the port of a packet that may have been queued for that long.
const keptPorts = 8

// ports is a cloudlet's UDP socket. It sends from the newest port, and still reads those before.
type ports struct {
	open   func() (net.PacketConn, error)
	handle handler

	mu      sync.Mutex
	sockets []net.PacketConn // oldest first
}

// openSocket calls open, or opens a real one if that is nil.
func openSocket(open func() (net.PacketConn, error)) (net.PacketConn, error) {
	if open != nil {
		return open()
	}
	return net.ListenPacket("udp", ":0")
}

func (p *ports) change() error {
	conn, err := openSocket(p.open)
	if err != nil {
		return fmt.Errorf("opening the link: %w", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.sockets) == keptPorts {
		p.sockets[0].Close()
	}
	p.sockets = append(last(p.sockets, keptPorts-1), conn)
	go packetSocket{conn}.read(p, p.handle)
	return nil
}

func (p *ports) write(data []byte, to route) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return packetSocket{p.sockets[len(p.sockets)-1]}.write(data, to)
}

func (p *ports) close() (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.sockets {
		err = errors.Join(err, conn.Close())
	}
	return err
}
