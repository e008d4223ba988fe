package serve

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

// What waiting connections may hold of a node's memory, by estimate. A header of
// short lines takes many times its bytes once it is parsed.
const (
	crowdBudget    = 48 << 20
	connectionCost = 16 << 10
	costPerByte    = 16
	// usualBytes covers any browser's header, a TLS handshake, and what is read ahead.
	usualBytes = 16 << 10
)

// crowd keeps the connections that wait for a request, or have an unusually long header, within
// crowdBudget. It closes the latter first, and then those that have waited longest.
type crowd struct {
	net.Listener
	mu             sync.Mutex
	cost           int
	usual, unusual list.List
}

type member struct {
	*net.TCPConn
	crowd *crowd
	// These need the crowd's lock. in is nil while the member costs nothing.
	waiting bool
	bytes   int
	in      *list.List
	place   *list.Element
}

func (c *crowd) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &member{TCPConn: tcp, crowd: c}, nil
	}
	return conn, err
}

// follow is an http.Server's ConnState. A connection is active once its header is read.
func (c *crowd) follow(conn net.Conn, state http.ConnState) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	m, ok := conn.(*member)
	if !ok {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	m.waiting = state == http.StateNew || state == http.StateIdle
	if state == http.StateActive && m.bytes > usualBytes {
		return
	}
	c.leave(m)
	if m.waiting {
		c.join(m, 0)
	}
}

func (m *member) Read(p []byte) (int, error) {
	n, err := m.TCPConn.Read(p)
	c := m.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.waiting && n > 0 {
		bytes := m.bytes + n
		c.leave(m)
		c.join(m, bytes)
	}
	return n, err
}

func (c *crowd) leave(m *member) {
	if m.in != nil {
		m.in.Remove(m.place)
		c.cost -= connectionCost + costPerByte*m.bytes
	}
	m.in, m.bytes = nil, 0
}

func (c *crowd) join(m *member, bytes int) {
	m.in, m.bytes = &c.usual, bytes
	if bytes > usualBytes {
		m.in = &c.unusual
	}
	m.place = m.in.PushBack(m)
	c.cost += connectionCost + costPerByte*bytes
	for c.cost > crowdBudget {
		first := c.unusual.Front()
		if first == nil {
			first = c.usual.Front()
		}
		victim := first.Value.(*member)
		victim.waiting = false
		c.leave(victim)
		go victim.Close() // Close waits for the connection's reader.
	}
}
