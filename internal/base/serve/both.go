package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"
)

// Both is HTTP on a port that takes TLS as well.
func Both(ctx context.Context, addr string, config *tls.Config, handler http.Handler) error {
	listener, err := Listen(ctx, addr)
	if err != nil {
		return err
	}
	return run(ctx, listener, handler, func(server *http.Server, waiting *crowd) error {
		s := &sorter{crowd: waiting, config: config, sorted: make(chan accepted), done: ctx.Done()}
		go s.run()
		if err := server.Serve(s); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

// handshakeRecord begins TLS, and no request of HTTP.
const handshakeRecord = 0x16

// sorter is a listener that gives each connection once its first byte has come, with TLS if that begins a handshake.
type sorter struct {
	*crowd
	config *tls.Config
	sorted chan accepted
	done   <-chan struct{}
}

type accepted struct {
	conn net.Conn
	err  error
}

func (s *sorter) Accept() (net.Conn, error) {
	select {
	case a := <-s.sorted:
		return a.conn, a.err
	case <-s.done:
		return nil, net.ErrClosed
	}
}

func (s *sorter) run() {
	for {
		if conn, err := s.crowd.Accept(); err == nil {
			go s.sort(conn)
		} else if !s.give(accepted{err: err}) { // The server waits before it asks again.
			return
		}
	}
}

func (s *sorter) give(a accepted) bool {
	select {
	case s.sorted <- a:
		return true
	case <-s.done:
		return false
	}
}

func (s *sorter) sort(conn net.Conn) {
	s.follow(conn, http.StateNew)
	_ = conn.SetReadDeadline(time.Now().Add(headerTimeout)) // The read fails too.
	first, err := firstByte(conn)
	if first == handshakeRecord {
		conn = tls.Server(conn, s.config)
	}
	if err != nil || !s.give(accepted{conn: conn}) {
		s.follow(conn, http.StateClosed)
		conn.Close()
	}
}

// firstByte waits for a byte, and leaves it to be read.
func firstByte(conn net.Conn) (byte, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	first := []byte{0}
	err = raw.Read(func(fd uintptr) bool {
		_, _, failure := syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK)
		return !errors.Is(failure, syscall.EAGAIN) && !errors.Is(failure, syscall.EINTR)
	})
	return first[0], err
}
