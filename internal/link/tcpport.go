package link

import (
	"errors"
	"log/slog"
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

// ListenTCP has the port take calls by TCP as well, from shared if that is not nil.
func (p *Port) ListenTCP(shared *SharedTCP) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if shared != nil {
		shared.port.Store(p)
		return
	}
	if p.addr == nil || p.tcp != nil {
		return
	}
	listener, err := new(net.ListenConfig).Listen(p.ctx, "tcp", p.addr.String())
	if err != nil {
		slog.Warn("cannot listen for links by TCP, so a cloudlet whose UDP is blocked cannot connect", "error", err)
		return
	}
	p.tcp = listener
	go func() {
		for p.ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				go p.serveTCP(conn)
			} else {
				sleep.For(p.ctx, meterGap)
			}
		}
	}()
}

// serveTCP returns once the caller has proved its key, or has been sent away.
func (p *Port) serveTCP(conn net.Conn) {
	defer p.strangers.Add(-1)
	if p.strangers.Add(1) > maxStrangers {
		conn.Close()
		return
	}
	ctx := p.ctx
	if l := p.listener.Load(); l != nil {
		ctx = l.ctx
	}
	s := newTCPSocket(ctx, conn, p.receive)
	select {
	case <-s.metered:
	case <-s.ctx.Done():
	case <-time.After(tcpPatience):
		s.end()
	}
}

// AskForVisits has the cloudlets whose links run over TCP call on the other hubs, as those on UDP do in each epoch.
func (l *Listener) AskForVisits() {
	for _, m := range l.fleet.all() {
		if conn := m.conn(); conn != nil && conn.currentRoute().overTCP() {
			_ = conn.queue(controlLane, []byte{controlVisit}, false) // one whose link has ended searches anyway
		}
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
	port   atomic.Pointer[Port] // the latest, which may have closed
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
	switch port := s.port.Load(); {
	case err == nil && first != 0:
		select {
		case s.others <- conn:
		case <-s.closed:
			conn.Close()
		}
	case err == nil && port != nil:
		port.serveTCP(conn)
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
