package peers

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"crest/internal/base/sleep"
)

// A new connection takes two round trips, and followers have none to each other when their leader dies.
// So each hub keeps some ready. journal/hubs-far-apart.md has the figures.
const (
	// warmConns is enough for the votes, the entries and the heartbeats of a new leader that is far from the others.
	warmConns = 5
	// warmFor bounds the age of one, since a hub that loses power closes nothing.
	warmFor = 2 * time.Minute
)

// keepWarm offers an open connection to a hub, and another once that is taken, until ctx ends.
func (n *Network) keepWarm(ctx context.Context, id string, ready chan<- warmConn) {
	for ctx.Err() == nil {
		conn, err := n.dial(ctx, id, raftProtocol)
		if err == nil && offer(ctx, conn, ready) {
			continue
		}
		sleep.For(ctx, time.Second)
	}
}

// warmConn is a connection that is being read from, only to see it end.
type warmConn struct {
	net.Conn
	// timedOut says how that read ended.
	timedOut chan bool
}

func offer(ctx context.Context, conn net.Conn, ready chan<- warmConn) (taken bool) {
	c := warmConn{conn, make(chan bool, 1)}
	go func() {
		_, err := conn.Read(make([]byte, 1))
		c.timedOut <- errors.Is(err, os.ErrDeadlineExceeded)
	}()
	select {
	case ready <- c:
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
