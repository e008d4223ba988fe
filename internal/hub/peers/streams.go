package peers

import (
	"context"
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
}

// Streams returns the connections that Raft runs over.
func (n *Network) Streams() raft.StreamLayer { return streams{n.raft, n} }

func (s streams) Dial(id raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return s.network.dial(ctx, string(id), raftProtocol)
}
