package peers

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
)

// A new connection takes two round trips, and followers have none to each other when their leader dies.
// So each hub keeps some ready. journal/hubs-far-apart.md has the figures.
const (
	// warmConns is enough for the votes, the entries and the heartbeats of a new leader that is far from the others.
	warmConns = 5
	// warmFor bounds the age of one. A hub that loses power closes nothing, and TCP's keep-alives show that only if no relay stands between.
	warmFor = 15 * time.Minute
)

// warmPool offers the connections to one hub that are ready.
type warmPool struct {
	ready chan warmConn
	count atomic.Int32
}

func (n *Network) warmTo(id string) *warmPool {
	pool, _ := n.warm.LoadOrStore(id, &warmPool{ready: make(chan warmConn)})
	return pool.(*warmPool)
}

// take returns nil if none is ready.
func (p *warmPool) take() net.Conn {
	for {
		select {
		case c := <-p.ready:
			if c.claim() {
				return c.Conn
			}
		default:
			return nil
		}
	}
}

// keepWarm offers an open connection to a hub, and another once that is taken, until ctx ends. One that is for a bundle is kept only while hubs are far apart.
func (n *Network) keepWarm(ctx context.Context, id string, forBundle bool) {
	const farCheck = 4 * time.Second
	for ctx.Err() == nil {
		if forBundle && (!n.Spare.IsScarce() || n.warmTo(id).count.Load() == 0) {
			sleep.Tick(ctx, farCheck)
			continue
		}
		conn, err := n.dial(ctx, id, raftProtocol)
		if err == nil && n.warmTo(id).offer(ctx, conn) {
			continue
		}
		sleep.Tick(ctx, time.Second)
	}
}

// warmConn is a connection that is being read from, only to see it end.
type warmConn struct {
	net.Conn
	// timedOut says how that read ended.
	timedOut chan bool
}

func (p *warmPool) offer(ctx context.Context, conn net.Conn) (taken bool) {
	p.count.Add(1)
	defer p.count.Add(-1)
	c := warmConn{conn, make(chan bool, 1)}
	go func() {
		_, err := conn.Read(make([]byte, 1))
		c.timedOut <- errors.Is(err, os.ErrDeadlineExceeded)
	}()
	select {
	case p.ready <- c:
		return true
	case <-c.timedOut:
	case <-ctx.Done():
	case <-time.After(warmFor - rand.N(warmFor/2)):
	}
	conn.Close()
	return false
}

// claim ends that read, and reports whether the connection is still open. It closes one that is not.
func (c warmConn) claim() bool {
	open := c.SetReadDeadline(time.Now()) == nil && <-c.timedOut && c.SetReadDeadline(time.Time{}) == nil
	if !open {
		c.Close()
	}
	return open
}
