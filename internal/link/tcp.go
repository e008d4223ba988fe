package link

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/link/budget"
)

// Where UDP is blocked, the same datagrams travel over TCP, each after its length.
// The kernel then sends acknowledgements and resends of its own. The budget keeps
// a margin for those, and is charged with what the kernel has counted. The kernel
// never holds more than half of the margin, and the socket is reset when a third is
// spent, so the rest pays even if all that it holds is sent again before the next look.

const (
	lengthSize = 2
	tcpHeader  = 32 // with timestamps
	// segmentSize keeps resends small, and fits an MTU of 576.
	segmentSize = 512
	// tcpPatience is how long the kernel may go on resending, and a caller go without proving its key.
	tcpPatience = 10 * time.Second
	// A dial sends at most three SYNs in dialPatience, at least synGap apart. Each costs synCost over IPv6.
	dialPatience = 2800 * time.Millisecond
	synGap       = 950 * time.Millisecond
	synCost      = 80
	dialCost     = 3 * synCost
	// The kernel's count is read after each frame, meterGap apart, and busyGap apart while it may resend.
	meterGap = 200 * time.Millisecond
	busyGap  = 20 * time.Millisecond
	// leastTCPBudget has the least margin that holds a full packet.
	leastTCPBudget = 12_000
)

// tcpEnd is a socket that is a TCP connection, at this node or at a follower.
type tcpEnd interface {
	socket
	// room returns the most that a packet with data may cost now. It leaves some for those without.
	room() int
	// chargeTo has an account pay for what the kernel sends unasked, until the connection ends.
	chargeTo(*budget.Account)
	hangUp()
}

// tcpAccount is the part of a budget.Account that pays for that.
type tcpAccount interface {
	KeepMargin() (release func())
	Margin() int
	Charge(size int) bool
}

// tcpSocket is one TCP connection.
type tcpSocket struct {
	conn  *net.TCPConn
	route route
	ctx   context.Context
	end   context.CancelFunc
	// metered is closed once the socket has an account.
	metered chan struct{}
	// kept is set if a follower forwards the connection.
	kept atomic.Pointer[keptTCP]

	mu      sync.Mutex
	account tcpAccount
	// settled is the IP bytes that the kernel had sent at the last look, and prepaid those of the frame since.
	settled, prepaid int
	margin           int
	timer            *time.Timer
}

func tuneTCP(_, _ string, raw syscall.RawConn) error {
	return errors.Join(
		setOption(raw, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentSize),
		setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(tcpPatience.Milliseconds())),
	)
}

// newTCPSocket serves a connection until it or ctx ends.
func newTCPSocket(ctx context.Context, conn net.Conn, handle handler) *tcpSocket {
	s := &tcpSocket{conn: conn.(*net.TCPConn), metered: make(chan struct{}), margin: budget.LeastMargin}
	s.route = route{socket: s, remote: addrPortOf(conn.RemoteAddr())}
	s.ctx, s.end = context.WithCancel(ctx)
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = tuneTCP("", "", raw) // it only saves bytes
	}
	_ = s.conn.SetKeepAlive(false)
	_ = s.conn.SetLinger(0) // nothing is resent after the close
	context.AfterFunc(s.ctx, func() {
		s.look()
		conn.Close()
	})
	go s.read(handle)
	return s
}

func (s *tcpSocket) read(handle handler) {
	defer s.end()
	for from, buf := bufio.NewReader(s.conn), make([]byte, maxRelayed); ; {
		var size uint16
		if binary.Read(from, binary.BigEndian, &size) != nil || int(size) > len(buf) {
			return
		}
		if _, err := io.ReadFull(from, buf[:size]); err != nil {
			return
		}
		s.look()
		handle.take(buf[:size], s.route)
	}
}

// write hands a datagram to the kernel, or loses it if the margin could not pay for its resend.
func (s *tcpSocket) write(data []byte, _ route) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	frame := append(binary.BigEndian.AppendUint16(nil, uint16(len(data))), data...)
	if s.settle(); s.ctx.Err() != nil || s.unacknowledged()+onWire(len(frame), s.route.remote) > s.margin/2 {
		return nil
	}
	s.prepaid = len(frame) + s.header()
	_ = s.conn.SetWriteDeadline(time.Now().Add(meterGap)) // it waits only if the kernel is short of memory
	if _, err := s.conn.Write(frame); err != nil {
		s.end()
	}
	s.meterIn(busyGap)
	return nil
}

func (s *tcpSocket) room() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return roomInMargin(s.margin, s.unacknowledged(), s.route.remote)
}

func roomInMargin(margin, held int, to netip.AddrPort) int {
	return margin*2/5 - held - 2*(ipHeader(to)+tcpHeader)
}

func (s *tcpSocket) header() int { return ipHeader(s.route.remote) + tcpHeader }

func onWire(size int, to netip.AddrPort) int {
	return size + (size/segmentSize+1)*(ipHeader(to)+tcpHeader)
}

// unacknowledged returns the IP bytes that it would take to send all that the kernel holds.
func (s *tcpSocket) unacknowledged() int {
	info, held := s.info()
	if held == 0 {
		return 0
	}
	return held + (int(info.Unacked)+(int(info.Notsent_bytes)+segmentSize-1)/segmentSize)*s.header()
}

func (s *tcpSocket) info() (info unix.TCPInfo, held int) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				info = *got
			}
			held, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ)
		})
	}
	return info, held
}

// settle needs the lock. It charges what the kernel has sent since the last call beyond the frame
// of that time, so a frame that waited in the kernel is charged again. It ends the socket when
// the rest of the margin is needed for what the kernel may yet send.
func (s *tcpSocket) settle() {
	if s.account == nil {
		return
	}
	s.margin = s.account.Margin()
	info, held := s.info()
	// The two more segments are the handshake's, and the reset at the end.
	sent := max(int(info.Bytes_sent)+int(info.Segs_out+2)*s.header(), s.settled)
	owed := sent - s.settled - s.prepaid
	if s.settled, s.prepaid = sent, 0; owed > 0 && !s.account.Charge(owed) {
		s.end()
	}
	if k := s.kept.Load(); k != nil {
		k.forward(nil)
	}
	if held > 0 {
		s.meterIn(busyGap)
	} else {
		s.meterIn(meterGap)
	}
}

func (s *tcpSocket) look() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.settle()
}

func (s *tcpSocket) meterIn(wait time.Duration) {
	if s.timer != nil && s.ctx.Err() == nil {
		s.timer.Reset(wait)
	}
}

// meter charges an account with what the kernel sends unasked beyond what has been paid, until the socket ends.
func (s *tcpSocket) meter(account tcpAccount, paid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.account != nil {
		return
	}
	release := account.KeepMargin()
	s.account, s.margin, s.settled, s.timer = account, account.Margin(), paid, time.AfterFunc(0, s.look)
	close(s.metered)
	context.AfterFunc(s.ctx, func() { time.AfterFunc(meterGap, release) })
}

func (s *tcpSocket) chargeTo(account *budget.Account) { s.meter(account, 0) }
func (s *tcpSocket) hangUp()                          { s.end() }

// room returns the most that a packet with data may cost, as far as the socket is concerned.
func (r route) room() int {
	if s, ok := r.socket.(tcpEnd); ok {
		return s.room()
	}
	return math.MaxInt32
}

// endTCP closes a route's connection, if it has one.
func (r route) endTCP() {
	if s, ok := r.socket.(tcpEnd); ok {
		s.hangUp()
	}
}
