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

	"golang.org/x/sync/semaphore"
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
	meterGap     = 250 * time.Millisecond
	// maxStrangers bounds the connections that have not proved a key.
	maxStrangers = 1024
)

var errTCPClosed = errors.New("the TCP connection has ended")

// tcpSocket is one TCP connection.
type tcpSocket struct {
	conn  *net.TCPConn
	route route
	queue chan []byte
	ctx   context.Context
	end   context.CancelFunc
	// metered is closed once the socket has an account.
	metered chan struct{}
	once    sync.Once

	mu     sync.Mutex
	frames int // each was charged with one header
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
	_ = s.conn.SetLinger(0) // nothing is resent after the close
	context.AfterFunc(s.ctx, func() { conn.Close() })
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
			s.mu.Lock()
			s.frames++
			s.mu.Unlock()
			if _, err := s.conn.Write(frame); err != nil {
				return
			}
		}
	}
}

// unasked returns the IP bytes that the kernel has sent beyond the frames.
func (s *tcpSocket) unasked() (bytes int) {
	raw, err := s.conn.SyscallConn()
	if err != nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// The two more are the handshake's, and the reset at the end.
			bytes = int(info.Bytes_retrans) + (int(info.Segs_out)-s.frames+2)*(ipHeader(s.route.remote)+tcpHeader)
		}
	})
	return bytes
}

// meter charges an account with what the kernel sends unasked, and ends the socket before that could overspend it.
func (s *tcpSocket) meter(account *budget.Account) {
	s.once.Do(func() {
		close(s.metered)
		release := account.KeepMargin()
		go func() {
			defer release()
			defer s.end()
			for charged := 0; ; {
				owed := max(s.unasked()-charged, 0)
				if charged += owed; owed > 0 && !account.Charge(owed) || !sleep.For(s.ctx, meterGap) {
					return
				}
			}
		}()
	})
}

// endTCP closes a route's connection, if it has one.
func (r route) endTCP() {
	if s, ok := r.socket.(*tcpSocket); ok {
		s.end()
	}
}

// listenTCP takes connections at addr until ctx ends. The caller then closes the listener.
func listenTCP(ctx context.Context, addr string, handle handler) (io.Closer, error) {
	listener, err := (&net.ListenConfig{Control: tuneTCP, KeepAlive: -1}).Listen(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	go func() {
		for strangers := semaphore.NewWeighted(maxStrangers); strangers.Acquire(ctx, 1) == nil; {
			conn, err := listener.Accept()
			if err != nil {
				strangers.Release(1)
				sleep.For(ctx, meterGap)
				continue
			}
			go func() {
				defer strangers.Release(1)
				s := newTCPSocket(ctx, conn, handle)
				select {
				case <-s.metered:
				case <-s.ctx.Done():
				case <-time.After(tcpPatience):
					s.end()
				}
			}()
		}
	}()
	return listener, nil
}
