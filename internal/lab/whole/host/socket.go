//go:build linux

package host

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The ports from firstEphemeral on go to sockets that ask for none.
	firstEphemeral = 32768
	// sendTime is how long a write to a connection takes, so that no exchange is free.
	sendTime = 150 * time.Microsecond
	// These bound what may wait for a reader.
	streamBytes   = 1 << 20
	mostDatagrams = 4096
)

var loopback = [4]byte{127, 0, 0, 1}

// socket is a UDP or TCP socket on 127.0.0.1, which is the only address, or an end of a pipe.
type socket struct {
	world          *World
	isUDP          bool
	port, peerPort uint16
	// changed is for those who wait to read, and to write.
	changed [2]news

	datagrams []datagram

	listens bool
	callers []*socket

	other *socket
	// unread is what the other end has written. It writes no more once hasEnded.
	unread           bytes.Buffer
	hasEnded, closed bool
}

type datagram struct {
	from uint16
	data []byte
}

func (s *socket) wake() {
	s.changed[0].announce()
	s.changed[1].announce()
}

func (s *socket) ports() map[uint16]*socket {
	if s.isUDP {
		return s.world.udp
	}
	return s.world.tcp
}

func (c call) socket() (int, errno) {
	if c.int(0) != unix.AF_INET {
		return 0, unix.EAFNOSUPPORT
	}
	if c.int(2) == unix.IPPROTO_MPTCP {
		return 0, unix.EPROTONOSUPPORT
	}
	return c.addSocket(&socket{world: c.world, isUDP: c.int(1)&^(unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC) == unix.SOCK_DGRAM}), 0
}

func (c call) addSocket(s *socket) int {
	return c.add(&shared{object: s, flags: unix.O_RDWR | unix.O_NONBLOCK})
}

func (c call) pipe() (int, errno) {
	reader := &socket{world: c.world}
	reader.other = &socket{world: c.world, other: reader}
	ends := [2]int32{int32(c.addSocket(reader)), int32(c.addSocket(reader.other))}
	*pointer[[2]int32](c, 0) = ends
	return 0, 0
}

// portOf reads an address, which must be this machine's.
func portOf(address *unix.RawSockaddrInet4) (uint16, errno) {
	if address.Addr[0] != loopback[0] && address.Addr != [4]byte{} {
		return 0, unix.ENETUNREACH
	}
	return bits.ReverseBytes16(address.Port), 0
}

func putAddress(address *unix.RawSockaddrInet4, size *uint32, port uint16) {
	if address != nil {
		*address, *size = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: bits.ReverseBytes16(port), Addr: loopback}, unix.SizeofSockaddrInet4
	}
}

func (c call) putAddress(i int, port uint16) {
	putAddress(pointer[unix.RawSockaddrInet4](c, i), pointer[uint32](c, i+1), port)
}

// takePort gives the socket the next free port, unless it has one.
func (s *socket) takePort() {
	for w := s.world; s.port == 0; {
		if w.lastPort = max(w.lastPort+1, firstEphemeral); s.ports()[w.lastPort] == nil {
			s.port, s.ports()[w.lastPort] = w.lastPort, s
		}
	}
}

func bind(c call, s *socket) (int, errno) {
	switch port, err := portOf(pointer[unix.RawSockaddrInet4](c, 1)); {
	case err != 0:
		return 0, unix.EADDRNOTAVAIL
	case port == 0:
		s.takePort()
	case s.ports()[port] != nil:
		return 0, unix.EADDRINUSE
	default:
		s.port, s.ports()[port] = port, s
	}
	return 0, 0
}

func listen(_ call, s *socket) (int, errno) {
	s.listens = true
	return 0, 0
}

func connect(c call, s *socket) (_ int, err errno) {
	if s.peerPort, err = portOf(pointer[unix.RawSockaddrInet4](c, 1)); err != 0 {
		return 0, err
	}
	if s.takePort(); s.isUDP {
		return 0, 0
	}
	c.world.takeAbout(sendTime)
	listener := c.world.tcp[s.peerPort]
	if listener == nil || !listener.listens {
		return 0, unix.ECONNREFUSED
	}
	s.other = &socket{world: c.world, port: s.peerPort, peerPort: s.port, other: s}
	listener.callers = append(listener.callers, s.other)
	listener.wake()
	return 0, 0
}

func accept(c call, s *socket) (int, errno) {
	if len(s.callers) == 0 {
		return 0, unix.EAGAIN
	}
	caller := s.callers[0]
	s.callers[0], s.callers = nil, s.callers[1:]
	c.putAddress(1, caller.peerPort)
	return c.addSocket(caller), 0
}

func getsockname(c call, s *socket) (int, errno) {
	c.putAddress(1, s.port)
	return 0, 0
}

func getpeername(c call, s *socket) (int, errno) {
	if s.peerPort == 0 {
		return 0, unix.ENOTCONN
	}
	c.putAddress(1, s.peerPort)
	return 0, 0
}

func getsockopt(c call, s *socket) (int, errno) {
	switch option := c.int(2); {
	case c.int(1) != unix.SOL_SOCKET:
		return 0, unix.ENOPROTOOPT
	case option == unix.SO_TYPE && s.isUDP:
		*pointer[int32](c, 3) = unix.SOCK_DGRAM
	case option == unix.SO_TYPE:
		*pointer[int32](c, 3) = unix.SOCK_STREAM
	case option == unix.SO_RCVBUF:
		*pointer[int32](c, 3) = 1 << 30
	}
	return 0, 0
}

func shutdown(c call, s *socket) (int, errno) {
	if s.other != nil && c.int(1) != unix.SHUT_RD {
		s.other.hasEnded = true
		s.other.wake()
	}
	return 0, 0
}

func (s *socket) close() {
	if s.closed = true; s.ports()[s.port] == s {
		delete(s.ports(), s.port)
	}
	for _, caller := range s.callers {
		caller.close()
	}
	if s.other != nil {
		s.other.hasEnded = true
		s.other.wake()
	}
}

func (s *socket) read(into []byte) (int, errno) {
	n, _, err := s.receive(into, 0)
	return n, err
}

func (s *socket) receive(into []byte, flags int) (n int, from uint16, _ errno) {
	peeks := flags&unix.MSG_PEEK != 0
	switch {
	case len(s.datagrams) > 0:
		first := s.datagrams[0]
		if !peeks {
			s.datagrams[0], s.datagrams = datagram{}, s.datagrams[1:]
		}
		return copy(into, first.data), first.from, 0
	case s.unread.Len() > 0:
		if n = copy(into, s.unread.Bytes()); !peeks {
			s.unread.Next(n)
			s.other.changed[1].announce()
		}
	case !s.hasEnded:
		return 0, 0, unix.EAGAIN
	}
	return n, s.peerPort, 0
}

func (s *socket) write(data []byte) (int, errno) {
	if s.isUDP {
		return s.send(data, nil)
	}
	isPipe, n := s.port == 0, len(data)
	if !isPipe {
		s.world.takeAbout(sendTime)
	}
	switch {
	case s.other == nil || s.other.closed || s.other.hasEnded:
		return 0, unix.EPIPE
	case isPipe: // A child's output has no poller to wait with.
	case s.other.unread.Len() >= streamBytes:
		return 0, unix.EAGAIN
	default:
		n = min(n, streamBytes)
		s.world.noteTraffic(s.peerPort, data[:n])
	}
	s.other.unread.Write(data[:n])
	s.other.changed[0].announce()
	return n, 0
}

// send loses a datagram that nobody takes. Without an address, it goes to the socket's peer.
func (s *socket) send(data []byte, to *unix.RawSockaddrInet4) (_ int, err errno) {
	port := s.peerPort
	if to != nil {
		if port, err = portOf(to); err != 0 {
			return 0, err
		}
	}
	s.takePort()
	s.world.noteTraffic(port, data)
	if r := s.world.udp[port]; r != nil && len(r.datagrams) < mostDatagrams {
		r.datagrams = append(r.datagrams, datagram{s.port, bytes.Clone(data)})
		r.changed[0].announce()
	}
	return len(data), 0
}

// noteTraffic adds to the hash, which never fails.
func (w *World) noteTraffic(to uint16, data []byte) {
	var header [8]byte
	binary.BigEndian.PutUint64(header[:], uint64(time.Now().UnixNano())<<16|uint64(to))
	_, _ = w.traffic.Write(header[:])
	_, _ = w.traffic.Write(data)
}

func sendto(c call, s *socket) (int, errno) {
	return s.send(c.bytes(1), pointer[unix.RawSockaddrInet4](c, 4))
}

func sendmsg(c call, s *socket) (int, errno) {
	m := pointer[unix.Msghdr](c, 1)
	return s.send(gather(m.Iov, int(m.Iovlen)), (*unix.RawSockaddrInet4)(unsafe.Pointer(m.Name)))
}

func recvfrom(c call, s *socket) (int, errno) {
	n, from, err := s.receive(c.bytes(1), c.int(3))
	c.putAddress(4, from)
	return n, err
}

// receiveMessage fills the first buffer only, and gives no control messages.
func (s *socket) receiveMessage(m *unix.Msghdr) (int, errno) {
	n, from, err := s.receive(unsafe.Slice(m.Iov.Base, m.Iov.Len), 0)
	if err == 0 {
		putAddress((*unix.RawSockaddrInet4)(unsafe.Pointer(m.Name)), &m.Namelen, from)
		m.Controllen, m.Flags = 0, 0
	}
	return n, err
}

func recvmsg(c call, s *socket) (int, errno) { return s.receiveMessage(pointer[unix.Msghdr](c, 1)) }

// recvmmsg gives one message at a time.
func recvmmsg(c call, s *socket) (int, errno) {
	first := pointer[struct {
		header unix.Msghdr
		size   uint32
	}](c, 1)
	n, err := s.receiveMessage(&first.header)
	first.size = uint32(n)
	return 1, err
}
