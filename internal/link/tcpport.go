package link

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"crest/internal/base/sleep"
)

const (
	// maxStrangers bounds the TCP connections that have not proved a key.
	maxStrangers = 4096
	// firstBytePatience is how long a caller on a shared port may say nothing.
	firstBytePatience = 30 * time.Second
)

// listenTCP takes links by TCP until the Listener closes.
func (l *Listener) listenTCP(shared *SharedTCP) error {
	if shared != nil {
		shared.leader.Store(l)
		return nil
	}
	if l.port.addr == nil {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(l.ctx, "tcp", l.port.addr.String())
	if err != nil {
		return err
	}
	l.owned = append(l.owned, listener)
	go func() {
		for l.ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				go l.serveTCP(conn)
			} else {
				sleep.For(l.ctx, meterGap)
			}
		}
	}()
	return nil
}

// serveTCP returns once the caller has proved its key, or has been sent away.
func (l *Listener) serveTCP(conn net.Conn) {
	defer l.strangers.Add(-1)
	if l.strangers.Add(1) > maxStrangers {
		conn.Close()
		return
	}
	s := newTCPSocket(l.ctx, conn, l.receive)
	select {
	case <-s.metered:
	case <-s.ctx.Done():
	case <-time.After(tcpPatience):
		s.end()
	}
}

// SamePort reports whether two addresses to listen on have one port number.
func SamePort(a, b string) bool {
	_, portA, errA := net.SplitHostPort(a)
	_, portB, errB := net.SplitHostPort(b)
	return errA == nil && errB == nil && portA == portB && portA != "0"
}

// SharedTCP is a TCP port that serves both links and the API, whose connections it
// passes on as a net.Listener. A link begins with a zero, and neither HTTP nor TLS does.
type SharedTCP struct {
	net.Listener
	leader atomic.Pointer[Listener] // the latest, which may have closed
	others chan net.Conn
	closed chan struct{}
}

// ShareTCP takes over a listener.
func ShareTCP(listener net.Listener) *SharedTCP {
	s := &SharedTCP{Listener: listener, others: make(chan net.Conn), closed: make(chan struct{})}
	go func() {
		defer close(s.closed)
		for {
			switch conn, err := listener.Accept(); {
			case err == nil:
				go s.sort(conn.(*net.TCPConn))
			case errors.Is(err, net.ErrClosed):
				return
			default: // such as too many open files
				time.Sleep(meterGap)
			}
		}
	}()
	return s
}

func (s *SharedTCP) sort(conn *net.TCPConn) {
	first, err := peek(conn)
	switch leader := s.leader.Load(); {
	case err == nil && first != 0:
		select {
		case s.others <- conn:
		case <-s.closed:
			conn.Close()
		}
	case err == nil && leader != nil:
		leader.serveTCP(conn)
	default:
		conn.Close()
	}
}

// peek returns the first byte, and leaves it to be read.
func peek(conn *net.TCPConn) (byte, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var first [1]byte
	_ = conn.SetReadDeadline(time.Now().Add(firstBytePatience)) // fails only if the read will
	failure := raw.Read(func(fd uintptr) bool {
		_, _, err = unix.Recvfrom(int(fd), first[:], unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
	return first[0], errors.Join(failure, err, conn.SetReadDeadline(time.Time{}))
}

// Accept returns the next connection that is not a link.
func (s *SharedTCP) Accept() (net.Conn, error) {
	select {
	case conn := <-s.others:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}
