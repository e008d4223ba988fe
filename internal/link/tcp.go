package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/base/sleep"
	"crest/internal/link/budget"
)

// Where UDP is blocked, the same datagrams travel over TCP, each after its length.
// The kernel then sends acknowledgements and resends of its own. The budget keeps
// a margin for those, and is charged with what the kernel has counted.

const (
	lengthSize = 2
	tcpHeader  = 32 // with timestamps
	// segmentSize keeps resends small, and fits an MTU of 576.
	segmentSize = 512
	// tcpPatience is how long the kernel may go on resending, and a caller go without proving its key.
	tcpPatience = 10 * time.Second
	// A dial sends at most three SYNs in dialPatience, which cost dialCost over IPv6.
	dialPatience = 2800 * time.Millisecond
	dialCost     = 3 * 80
	meterGap     = 200 * time.Millisecond
)

// tcpSocket is one TCP connection.
type tcpSocket struct {
	conn  *net.TCPConn
	route route
	queue chan []byte
	ctx   context.Context
	end   context.CancelFunc
	// metered is closed once the socket has an account.
	metered chan struct{}

	mu      sync.Mutex
	account *budget.Account
	// settled is the IP bytes that the kernel had sent at the last look, and prepaid those of the frames since.
	settled, prepaid int
	// maxUnsent bounds what waits in the kernel, and so may leave in a later epoch.
	maxUnsent int
}

func tuneTCP(_, _ string, raw syscall.RawConn) error {
	return errors.Join(
		setOption(raw, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize),
		setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(tcpPatience.Milliseconds())),
	)
}

// newTCPSocket serves a connection until it or ctx ends.
func newTCPSocket(ctx context.Context, conn net.Conn, handle handler) *tcpSocket {
	s := &tcpSocket{conn: conn.(*net.TCPConn), queue: make(chan []byte, 64), metered: make(chan struct{})}
	s.route = route{socket: s, remote: addrPortOf(conn.RemoteAddr())}
	s.ctx, s.end = context.WithCancel(ctx)
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = tuneTCP("", "", raw) // it only saves bytes
	}
	_ = s.conn.SetKeepAlive(false)
	_ = s.conn.SetLinger(0) // nothing is resent after the close
	context.AfterFunc(s.ctx, func() {
		s.settle()
		conn.Close()
	})
	go s.read(handle)
	go s.flush()
	return s
}

func (s *tcpSocket) read(handle handler) {
	defer s.end()
	for from, buf := bufio.NewReader(s.conn), make([]byte, maxDatagram); ; {
		var size uint16
		if binary.Read(from, binary.BigEndian, &size) != nil || int(size) > len(buf) {
			return
		}
		if _, err := io.ReadFull(from, buf[:size]); err != nil {
			return
		}
		handle.take(buf[:size], s.route)
	}
}

// write never blocks: a datagram that finds the queue full is lost.
func (s *tcpSocket) write(data []byte, _ route) error {
	select {
	case s.queue <- append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...):
	default:
	}
	return nil
}

func (s *tcpSocket) flush() {
	defer s.end()
	for {
		select {
		case <-s.ctx.Done():
			return
		case frame := <-s.queue:
			if s.send(frame) != nil {
				return
			}
		}
	}
}

// send drops a frame that would have to wait behind too much.
func (s *tcpSocket) send(frame []byte) error {
	s.mu.Lock()
	crowded := int(s.info().Notsent_bytes) > s.maxUnsent
	if !crowded {
		s.prepaid += len(frame) + ipHeader(s.route.remote) + tcpHeader
	}
	s.mu.Unlock()
	if crowded {
		return nil
	}
	_, err := s.conn.Write(frame)
	return err
}

func (s *tcpSocket) info() (info unix.TCPInfo) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
		})
	}
	return info
}

// settle charges what the kernel has sent since the last call beyond the frames of that
// time, so a frame that waited in the kernel is charged again. It reports whether the socket may go on.
func (s *tcpSocket) settle() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.account == nil {
		return true
	}
	info := s.info()
	// The two more segments are the handshake's, and the reset at the end.
	sent := max(int(info.Bytes_sent)+int(info.Segs_out+2)*(ipHeader(s.route.remote)+tcpHeader), s.settled)
	owed := sent - s.settled - s.prepaid
	s.settled, s.prepaid = sent, 0
	return owed <= 0 || s.account.Charge(owed)
}

// meter charges an account with what the kernel sends unasked, and ends the socket before that could overspend it.
func (s *tcpSocket) meter(account *budget.Account) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.account != nil {
		return
	}
	s.account = account
	close(s.metered)
	margin, release := account.KeepMargin()
	s.maxUnsent = margin / 4
	go func() {
		for s.settle() && sleep.For(s.ctx, meterGap) {
		}
		s.end()
		time.AfterFunc(meterGap, release)
	}()
}

// endTCP closes a route's connection, if it has one.
func (r route) endTCP() {
	if s, ok := r.socket.(*tcpSocket); ok {
		s.end()
	}
}
