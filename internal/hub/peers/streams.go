package peers

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// queue is a net.Listener for the authenticated connections of one protocol.
type queue struct {
	self   hubAddr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newQueue(self string) *queue {
	return &queue{self: hubAddr(self), conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *queue) offer(ctx context.Context, conn net.Conn) {
	select {
	case q.conns <- conn:
		return
	case <-q.closed:
	case <-ctx.Done():
	}
	conn.Close()
}

func (q *queue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *queue) Close() error {
	q.once.Do(func() { close(q.closed) })
	return nil
}

func (q *queue) Addr() net.Addr { return q.self }

// hubAddr is a hub's ID. Raft knows hubs by nothing else, so one can move to
// another address without a change of membership.
type hubAddr string

func (hubAddr) Network() string  { return "hub" }
func (a hubAddr) String() string { return string(a) }

type streams struct {
	*queue
	network *Network
	ctx     context.Context
}

// Streams returns the connections that Raft runs over. Those that it dials end with ctx.
func (n *Network) Streams(ctx context.Context) raft.StreamLayer {
	for i := range warmConns + bundleWidth {
		go n.ForEach(ctx, func(ctx context.Context, id string) { n.keepWarm(ctx, id, i >= warmConns) })
	}
	return streams{n.raft, n, ctx}
}

// open takes a connection that is ready, or else makes one.
func (s streams) open(ctx context.Context, id string) (net.Conn, error) {
	if conn := s.network.warmTo(id).take(); conn != nil {
		return conn, nil
	}
	return s.network.dial(ctx, id, raftProtocol)
}

func (s streams) Accept() (net.Conn, error) {
	conn, err := s.queue.Accept()
	if err != nil {
		return nil, err
	}
	return &servedConn{Conn: conn}, nil
}

func (s streams) Dial(id raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	conn, err := s.openBundle(ctx, string(id))
	if err != nil {
		return nil, err
	}
	return &patientConn{Conn: conn, spare: &s.network.Spare, release: context.AfterFunc(s.ctx, func() { conn.Close() })}, nil
}

const (
	// slowestRate, in bytes a second, is the least that a link between hubs must carry.
	slowestRate = 100_000
	// A stream to a far hub may get as little as one part in leastShare of this hub's line, which it shares with the others, and which rain may slow.
	leastShare = 16
	// idleTimeout ends a request of which no more is taken, or arrives.
	idleTimeout = 30 * time.Second
)

// patientConn moves its deadline on by the time that what is written may take.
// Raft allows a batch of entries one fixed time, whatever its size, and would
// try a large one on a slow link for ever.
type patientConn struct {
	net.Conn
	release func() bool
	// spare, if set, may allow more time.
	spare *Spare

	mu       sync.Mutex
	deadline time.Time
}

func (c *patientConn) SetDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = t
	return c.Conn.SetDeadline(t)
}

// SetWriteDeadline and SetReadDeadline are a pipeline's, for each request. They never shorten the time of those that are still under way.
func (c *patientConn) SetWriteDeadline(t time.Time) error { return c.SetReadDeadline(t) }

func (c *patientConn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if latest := t.Add(idleTimeout); c.deadline.After(latest) {
		c.deadline = latest
	} else if c.deadline.Before(t) {
		c.deadline = t
	}
	return c.Conn.SetReadDeadline(c.deadline)
}

func (c *patientConn) Write(data []byte) (int, error) {
	takes := time.Duration(len(data)) * time.Second / slowestRate
	if c.spare != nil && c.spare.IsScarce() {
		takes = max(takes, leastShare*c.spare.Airtime(len(data)))
	}
	if err := c.allowFor(takes); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *patientConn) allowFor(takes time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.deadline.IsZero() {
		return nil
	}
	c.deadline = c.deadline.Add(takes)
	// A large batch's deadline is for all of it, and may be far away.
	return errors.Join(c.Conn.SetReadDeadline(c.deadline), c.Conn.SetWriteDeadline(time.Now().Add(min(time.Until(c.deadline), takes+idleTimeout))))
}

func (c *patientConn) Close() error {
	if c.release != nil {
		c.release()
	}
	return c.Conn.Close()
}

// servedConn ends if a request stops arriving. It has no deadline between requests,
// since Raft keeps idle connections, and a vote that is asked on a closed one fails.
type servedConn struct {
	net.Conn
	midRequest bool
	failed     error
}

func (c *servedConn) Read(data []byte) (n int, _ error) {
	var deadline time.Time
	if c.midRequest {
		deadline = time.Now().Add(idleTimeout)
	}
	if c.failed == nil {
		c.failed = c.SetReadDeadline(deadline)
	}
	if c.failed == nil {
		n, c.failed = c.Conn.Read(data)
	}
	c.midRequest = true
	return n, c.failed
}

func (c *servedConn) Write(reply []byte) (int, error) {
	c.midRequest = false
	return c.Conn.Write(reply)
}
